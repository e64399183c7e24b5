use super::*;

const CLIENTS: usize = 500;
const HOLD_MAX: Duration = Duration::from_millis(35);

/// A queue that passes `capacity` frames a second, and clients that get one every `period_ms` plus the hold.
#[derive(Clone, Copy)]
struct Network {
    capacity: f64,
    period_ms: f64,
    queue_max_ms: f64,
    /// What the clients' own links lose from the fifth second on.
    own_loss: f64,
    /// The share of the clients whose links do.
    lossy_share: f64,
    connection_groups: u16,
    first_ration: Option<u64>,
    /// Until this millisecond, the number of clients seems to change all the time.
    settles_at: u64,
    /// Whether nothing passes in this millisecond.
    is_stalled: fn(u64) -> bool,
    /// From the tenth second on, the capacity is this many times as much.
    later: f64,
}

const WIDE: Network = Network {
    capacity: 1e6,
    period_ms: 13.0,
    queue_max_ms: f64::MAX,
    own_loss: 0.0,
    lossy_share: 1.0,
    connection_groups: 1,
    first_ration: Some(1 << 30),
    settles_at: 0,
    is_stalled: |_| false,
    later: 1.0,
};

struct Millisecond {
    hold_ms: f64,
    queue_ms: f64,
    /// As a share of the frames.
    dropped: f64,
    is_full: bool,
}

impl Network {
    /// Plays a minute.
    fn play(self, own_delay_ms: impl Fn(u64) -> f64) -> Vec<Millisecond> {
        let mut congestion = Congestion::new(
            Ration::new(self.first_ration, HOLD_MAX),
            self.connection_groups,
        );
        let (mut answers, mut log) = (VecDeque::new(), Vec::<Millisecond>::new());
        let (mut frames, mut queue_ms, mut hold_ms) = (0.0, 0.0f64, 0.0);
        let [mut rng, mut loss_rng] = [16, 17].map(fastrand::Rng::with_seed);
        for ms in 1..=60_000 {
            let now = Moment(ms * 1000);
            let load = |frames: f64, hold_ms: f64| Load {
                frames: frames as u64,
                connections: CLIENTS - 50 * usize::from(ms < self.settles_at && ms % 1000 < 500),
                hold: Duration::from_secs_f64(hold_ms / 1000.0),
            };
            congestion.begin_turn(now, load(frames, hold_ms));
            // The first second is quiet.
            let period_ms = if ms < 1000 { 250.0 } else { self.period_ms };
            let ration = congestion.ration();
            let gap_ms = 1000.0 * CLIENTS as f64 / f64::from(ration.frames_per_second());
            let hold_max_ms = ration.hold_max().as_secs_f64() * 1000.0;
            hold_ms = (gap_ms - period_ms).clamp(0.0, hold_max_ms);
            let written = CLIENTS as f64 / (period_ms + hold_ms);
            frames += written;
            let capacity = self.capacity * if ms < 10_000 { 1.0 } else { self.later };
            let added_ms = written / capacity * 1000.0;
            let passed_ms = f64::from(!(self.is_stalled)(ms));
            let wanted_ms = (queue_ms + added_ms - passed_ms).max(0.0);
            queue_ms = wanted_ms.min(self.queue_max_ms);
            let dropped = (wanted_ms - queue_ms) / added_ms;
            // Each client times five packets a second, and answers with its next acknowledgement.
            for _ in 0..2 + ms % 2 {
                let delay_ms = queue_ms + own_delay_ms(ms) * rng.f64();
                let wait = delay_ms as usize + rng.usize(..200);
                answers.resize(answers.len().max(wait + 1), Vec::new());
                answers[wait].push((now, Duration::from_secs_f64(delay_ms / 1000.0)));
            }
            for (sent_at, delay) in answers.pop_front().expect("some were just added") {
                let is_lossy = ms >= 5000 && loss_rng.f64() < self.lossy_share;
                let own_loss = if is_lossy { self.own_loss } else { 0.0 };
                let packets = (log.iter().rev().take(200)).step_by((period_ms + hold_ms) as usize);
                let sent = packets.len().max(1);
                let lost = packets.filter(|it| loss_rng.f64() < it.dropped + own_loss);
                let loss = lost.count() as f32 / sent as f32;
                congestion.hear(now, report(sent_at, delay, loss), load(frames, hold_ms));
            }
            log.push(Millisecond {
                hold_ms,
                queue_ms,
                dropped,
                is_full: congestion.is_full(now),
            });
        }
        log
    }
}

fn report(sent_at: Moment, delay: Duration, loss: f32) -> LinkReport {
    LinkReport {
        owner: LinkOwner::new_player(),
        sent_at,
        delay,
        loss,
        span: Duration::from_millis(200),
    }
}

/// Returns each millisecond's hold and queue.
fn play(capacity: f64, period_ms: f64, own_delay_ms: impl Fn(u64) -> f64) -> Vec<(f64, f64)> {
    let network = Network {
        capacity,
        period_ms,
        ..WIDE
    };
    let log = network.play(own_delay_ms);
    log.iter().map(|it| (it.hold_ms, it.queue_ms)).collect()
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
fn late_answers_cut_the_ration_only_if_they_come_from_many_players() {
    let least_ration = |owner: fn() -> LinkOwner| {
        let mut congestion = Congestion::new(Ration::new(Some(1 << 20), HOLD_MAX), 1);
        let rations = (1000..10_000).map(|ms| {
            let (now, delay) = (
                Moment(ms * 1000),
                Duration::from_millis(ms / 5000 * ms / 50),
            );
            let load = || Load {
                frames: 40 * ms,
                connections: CLIENTS,
                hold: Duration::ZERO,
            };
            let report = LinkReport {
                owner: owner(),
                ..report(now - delay, delay, 0.0)
            };
            congestion.hear(now, report, load());
            congestion.begin_turn(now, load());
            congestion.ration().frames_per_second()
        });
        rations.fold(f32::MAX, f32::min)
    };
    assert!(least_ration(LinkOwner::new_player) < 40_000.0);
    assert!(least_ration(LinkOwner::default) >= 1e6);
}

#[test]
fn a_thread_that_loses_its_processor_now_and_then_holds_nothing() {
    let mut congestion = Congestion::new(Ration::new(Some(1 << 20), HOLD_MAX), 1);
    let mut unread = Vec::new();
    for ms in 1..10_000 {
        let now = Moment(ms * 1000);
        unread.extend([now; 5]);
        if ms > 1000 && ms % 200 < 60 {
            continue;
        }
        let load = || Load {
            frames: 40 * ms,
            connections: CLIENTS,
            hold: Duration::ZERO,
        };
        for sent_at in unread.drain(..) {
            congestion.hear(now, report(sent_at, now.since(sent_at), 0.0), load());
        }
        congestion.begin_turn(now, load());
        assert!(congestion.ration().frames_per_second() >= 1e6);
    }
}

#[test]
fn few_frames_are_not_held_whatever_the_delay() {
    let log = play(1000.0, 60.0, |_| 0.0);
    assert_eq!(p99(log.iter().map(|(hold, _)| *hold)), 0.0);
}

#[test]
fn frames_are_held_for_a_network_whose_queue_is_too_short_to_show() {
    for queue_max_ms in [0.0, 3.0, 10.0] {
        let network = Network {
            capacity: 15_000.0,
            queue_max_ms,
            ..WIDE
        };
        let log = network.play(|_| 2.0);
        let dropped = log[5000..].iter().map(|it| it.dropped).sum::<f64>() / 55_000.0;
        assert!(dropped < 0.03, "{dropped} with {queue_max_ms} ms");
        assert!(log.iter().any(|it| it.is_full));
    }
}

#[test]
fn loss_on_the_clients_own_links_is_answered_only_if_heavy_and_only_for_a_while() {
    let [light, heavy] = [0.05, 0.2].map(|own_loss| Network { own_loss, ..WIDE }.play(|_| 2.0));
    assert!(light.iter().all(|it| it.hold_ms == 0.0 && !it.is_full));
    assert!(heavy[9000..].iter().all(|it| !it.is_full));
    assert_eq!(heavy[30_000].hold_ms, 0.0);
}

#[test]
fn a_minority_of_very_bad_links_causes_no_hold() {
    for (lossy_share, own_loss) in [(0.1, 1.0), (0.15, 0.6)] {
        let network = Network {
            own_loss,
            lossy_share,
            ..WIDE
        };
        let log = network.play(|_| 2.0);
        assert!(log.iter().all(|it| it.hold_ms == 0.0 && !it.is_full));
    }
}

#[test]
fn a_hold_that_did_not_cure_a_sudden_loss_is_taken_back() {
    // With the second, the hold itself leaves too few frames to be judged.
    for (period_ms, connection_groups) in [(13.0, 1), (30.0, 1), (60.0, 2)] {
        for own_loss in [0.07, 0.08, 0.09, 0.1, 0.12, 0.2] {
            let network = Network {
                own_loss,
                period_ms,
                connection_groups,
                ..WIDE
            };
            let log = network.play(|_| 2.0);
            let slowed = log.iter().filter(|it| it.hold_ms > 0.0 || it.is_full);
            let slowed_ms = slowed.count();
            assert!(slowed_ms < 2500, "{slowed_ms} at {own_loss}, {period_ms}");
        }
    }
}

#[test]
fn many_threads_with_few_frames_each_answer_a_long_queue() {
    let network = Network {
        capacity: 6_500.0,
        period_ms: 60.0,
        connection_groups: 12,
        ..WIDE
    };
    let queue_ms = p99(network.play(|_| 2.0)[5000..].iter().map(|it| it.queue_ms));
    assert!(queue_ms < 80.0, "{queue_ms}");
}

#[test]
fn a_network_with_far_too_little_room_is_answered_before_its_queue_takes_seconds() {
    let log = play(14_000.0, 13.0, |_| 2.0);
    let longest = log.iter().map(|(_, queue)| *queue).fold(0.0, f64::max);
    let late = p99(log[10_000..].iter().map(|(_, queue)| *queue));
    assert!(longest < 1200.0 && late < 50.0, "{longest} {late}");
}

/// One of six threads of a node that is not on loopback.
fn fresh(capacity: f64) -> Network {
    Network {
        capacity,
        first_ration: Some(12_000),
        ..WIDE
    }
}

fn longest_queue(log: &[Millisecond]) -> f64 {
    log.iter().map(|it| it.queue_ms).fold(0.0, f64::max)
}

#[test]
fn a_network_that_begins_to_fill_is_answered_at_once() {
    for capacity in [11_500.0, 14_000.0, 17_000.0, 20_000.0] {
        let longest = longest_queue(&fresh(capacity).play(|_| 2.0));
        assert!(longest < 100.0, "{longest} ms at {capacity}");
    }
}

#[test]
fn a_network_that_is_too_slow_for_the_longest_hold_keeps_a_short_queue() {
    let log = fresh(8_000.0).play(|_| 2.0);
    let (longest, late) = (longest_queue(&log), longest_queue(&log[10_000..]));
    assert!(longest < 1000.0 && late < 60.0, "{longest} {late}");
}

#[test]
fn what_a_network_carried_is_remembered() {
    for capacity in [12_000.0, 13_000.0, 14_000.0, 15_000.0, 16_000.0, 17_000.0] {
        let log = fresh(capacity).play(|_| 2.0);
        let queued_ms = log[10_000..].iter().filter(|it| it.queue_ms > 5.0).count();
        let needed_ms = 1000.0 * CLIENTS as f64 / capacity - WIDE.period_ms;
        let hold_ms = log.last().unwrap().hold_ms;
        assert!(queued_ms < 4000, "{queued_ms} ms at {capacity}");
        assert!(hold_ms < 1.2 * needed_ms + 2.0, "{hold_ms} at {capacity}");
    }
}

#[test]
fn a_wide_network_earns_a_shorter_hold_and_its_stalls_do_not_lengthen_it() {
    let rules: [fn(u64) -> bool; 2] = [|_| false, |ms| ms % 7000 > 6700];
    for is_stalled in rules {
        let network = Network {
            is_stalled,
            ..fresh(30_000.0)
        };
        let log = network.play(|_| 2.0);
        assert!(log[2000].hold_ms <= 22.0);
        assert!(log[20_000].hold_ms < 15.0 && log[59_000].hold_ms < 15.0);
    }
}

#[test]
fn a_queue_is_not_remembered_on_loopback_or_while_many_clients_come() {
    for (first_ration, settles_at, hold_max_ms) in [(None, 0, 0.0), (Some(14_000), 9_000, 22.0)] {
        let network = Network {
            first_ration,
            settles_at,
            capacity: 12_500.0,
            later: 100.0,
            ..WIDE
        };
        let log = network.play(|_| 2.0);
        assert!(log[..10_000].iter().any(|it| it.hold_ms > 27.0));
        assert!(log[25_000].hold_ms <= hold_max_ms, "{first_ration:?}");
    }
}

#[test]
fn the_ration_follows_a_network_that_narrows_or_widens() {
    let [narrowed, widened] = [(20_000.0, 0.65), (11_500.0, 3.0)].map(|(capacity, later)| {
        let network = Network {
            later,
            ..fresh(capacity)
        };
        network.play(|_| 2.0)
    });
    assert!(longest_queue(&narrowed) < 100.0 && longest_queue(&narrowed[15_000..]) < 25.0);
    assert!(widened[59_000].hold_ms < widened[10_000].hold_ms - 6.0);
}

#[test]
fn a_bad_spell_is_soon_over_for_the_players_too() {
    for capacity in [8_000.0, 10_000.0] {
        let network = Network {
            later: 100.0,
            ..fresh(capacity)
        };
        let log = network.play(|_| 2.0);
        assert!(log[9_000].hold_ms > 35.0);
        let hold_ms = log[25_000].hold_ms;
        assert!(hold_ms <= 22.0, "{hold_ms} ms after {capacity}");
    }
}

/// A delay that wanders up to this much whatever is sent, as a busy host's does.
fn wandering(delay_max_ms: f64, step_ms: u64) -> impl Fn(u64) -> f64 {
    move |ms| {
        let at = |step| fastrand::Rng::with_seed(step).f64().powi(2) * delay_max_ms;
        let share = (ms % step_ms) as f64 / step_ms as f64;
        at(ms / step_ms) * (1.0 - share) + at(ms / step_ms + 1) * share
    }
}

#[test]
fn a_delay_that_no_cut_prevents_does_not_keep_frames_at_the_longest_hold() {
    for (delay_max_ms, step_ms) in [(30.0, 200), (30.0, 1000), (60.0, 200)] {
        let log = fresh(1e6).play(wandering(delay_max_ms, step_ms));
        let hold_ms = log.iter().map(|it| it.hold_ms).sum::<f64>() / 60_000.0;
        assert!(hold_ms < 23.0, "{hold_ms} at {delay_max_ms}, {step_ms}");
    }
    let mild = wandering(30.0, 300);
    let log = fresh(1e6).play(|ms| match ms {
        3000..5000 => (ms - 3000) as f64 / 3.0,
        _ => mild(ms),
    });
    assert!(log[6000].hold_ms > 35.0 && log[25_000].hold_ms < 22.0);
}

/// Expected to fail, as docs/known-issues.md says.
#[test]
#[should_panic(expected = "frames are held in vain")]
fn a_sudden_heavy_loss_on_the_clients_own_links_causes_no_hold() {
    let own_loss = 0.15;
    let log = Network { own_loss, ..WIDE }.play(|_| 2.0);
    let held_ms = log.iter().filter(|it| it.hold_ms > 0.0).count();
    assert!(held_ms == 0, "frames are held in vain for {held_ms} ms");
}

/// Expected to fail, as docs/known-issues.md says.
#[test]
#[should_panic(expected = "the first queue takes")]
fn a_network_that_is_too_slow_for_the_longest_hold_is_answered_at_once() {
    let longest = longest_queue(&fresh(8_000.0).play(|_| 2.0));
    assert!(longest < 100.0, "the first queue takes {longest} ms");
}

/// Expected to fail, as docs/known-issues.md says.
#[test]
#[should_panic(expected = "frames wait for seconds")]
fn a_network_that_passes_few_frames_for_each_client_keeps_a_short_queue() {
    let [fourteen, five] = [14.0, 5.0].map(|frames_per_second| {
        let log = fresh(frames_per_second * CLIENTS as f64).play(|_| 2.0);
        longest_queue(&log[30_000..])
    });
    assert!(fourteen < 100.0, "{fourteen} ms");
    assert!(five < 1000.0, "frames wait for seconds: {five} ms");
}
