
use super::*;

const CLIENTS: usize = 500;

/// Plays a minute in which clients get a frame every `period_ms` plus the hold, through a queue
/// that passes `capacity` a second. Returns each millisecond's hold and queue, in ms.
fn play(capacity: f64, period_ms: f64, own_delay_ms: impl Fn(u64) -> f64) -> Vec<(f64, f64)> {
    let (mut congestion, mut answers) = (
        Congestion::new(Duration::from_millis(35), 1),
        VecDeque::new(),
    );
    let (mut frames, mut queue_ms, mut log) = (0.0, 0.0f64, Vec::new());
    let mut rng = fastrand::Rng::with_seed(16);
    for ms in 1..=60_000 {
        let now = Moment(ms * 1000);
        congestion.begin_turn(now);
        let hold_ms = congestion.hold().as_secs_f64() * 1000.0;
        // The first second is quiet.
        let period_ms = if ms < 1000 { 250.0 } else { period_ms };
        let written = CLIENTS as f64 / (period_ms + hold_ms);
        frames += written;
        queue_ms = (queue_ms + written / capacity * 1000.0 - 1.0).max(0.0);
        // Each client times five packets a second, and answers with its next acknowledgement.
        for _ in 0..2 + ms % 2 {
            let delay_ms = queue_ms + own_delay_ms(ms) * rng.f64();
            let wait = delay_ms as usize + rng.usize(..200);
            answers.resize(answers.len().max(wait + 1), Vec::new());
            answers[wait].push((now, Duration::from_secs_f64(delay_ms / 1000.0)));
        }
        for (sent_at, delay) in answers.pop_front().expect("some were just added") {
            let load = Load {
                frames: frames as u64,
                connections: CLIENTS,
                hold: congestion.hold(),
            };
            congestion.hear(now, sent_at, delay, load);
        }
        log.push((hold_ms, queue_ms));
    }
    log
}

fn p99(values: impl Iterator<Item = f64>) -> f64 {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    values[values.len() * 99 / 100]
}

#[test]
fn frames_are_held_until_a_narrow_network_keeps_up() {
    // Unheld, these clients get 38,500 frames a second.
    for (capacity, needed_ms) in [(36_000.0, 0.9), (30_000.0, 3.7), (20_000.0, 12.0)] {
        let log = play(capacity, 13.0, |_| 2.0);
        let wait = p99(log[5000..].iter().map(|(hold, queue)| hold + queue));
        assert!(wait < 2.0 * needed_ms + 16.0, "{wait} ms at {capacity}");
    }
}

#[test]
fn clients_that_poll_once_a_frame_cause_no_hold() {
    let log = play(1e6, 13.0, |_| 17.0);
    assert_eq!(p99(log.iter().map(|(hold, _)| *hold)), 0.0);
}

#[test]
fn a_delay_that_holding_does_not_cure_is_answered_only_for_a_while() {
    let log = play(1e6, 13.0, |ms| if ms < 5000 { 0.0 } else { 20.0 });
    let longest = log.iter().map(|(hold, _)| *hold).fold(0.0, f64::max);
    assert!((1.0..22.0).contains(&longest), "{longest}");
    assert!(log.last().unwrap().0 < longest / 4.0);
}

#[test]
fn a_thread_that_loses_its_processor_now_and_then_holds_nothing() {
    let mut congestion = Congestion::new(Duration::from_millis(35), 1);
    let mut unread = Vec::new();
    for ms in 1..10_000 {
        let now = Moment(ms * 1000);
        unread.extend([now; 5]);
        if ms > 1000 && ms % 200 < 60 {
            continue;
        }
        for sent_at in unread.drain(..) {
            let load = Load {
                frames: 40 * ms,
                connections: CLIENTS,
                hold: Duration::ZERO,
            };
            congestion.hear(now, sent_at, now.since(sent_at), load);
        }
        congestion.begin_turn(now);
        assert_eq!(congestion.hold(), Duration::ZERO);
    }
}

#[test]
fn few_frames_are_not_held_whatever_the_delay() {
    let log = play(1000.0, 60.0, |_| 0.0);
    assert_eq!(p99(log.iter().map(|(hold, _)| *hold)), 0.0);
}
