use super::*;

const CLIENTS: usize = 1000;

/// Every client always has news. Returns how many frames left in each millisecond.
fn play(first_ration: Option<u64>, is_heard: impl Fn(u64) -> bool) -> Vec<u64> {
    let mut pacer = Pacer::new(&Config {
        first_ration,
        frames_per_second: u64::MAX,
        frames_at_once_per_second: 1000,
        ..Config::default()
    });
    let mut frames = Vec::from_iter((0..CLIENTS).map(|_| OpenFrame::default()));
    let mut status = GroupStatus::default();
    let mut play_one = |ms: u64| {
        let (now, before) = (Moment(ms * 1000), status.frames);
        for _ in (0..4).filter(|_| is_heard(ms)) {
            let report = LinkReport {
                owner: crate::LinkOwner::new_player(),
                sent_at: now,
                delay: Duration::ZERO,
                loss: 0.0,
                span: Duration::from_millis(200),
            };
            pacer.hear_link(now, report, &status);
        }
        for (slot, frame) in (0..).zip(&mut frames).take(50 * ms as usize) {
            pacer.schedule(now, slot, frame);
        }
        pacer.begin_turn(now, &status);
        while pacer.next(now, &mut frames).is_some() {
            pacer.spend(now);
            status.frames += 1;
        }
        status.frames - before
    };
    (0..2000).map(&mut play_one).collect()
}

#[test]
fn rationed_frames_pause_while_no_client_is_heard_and_go_on_without_a_burst() {
    let sent = play(Some(50_000), |ms| !(1000..1030).contains(&ms));
    assert!(sent[900..1000].iter().all(|it| (45..=55).contains(it)));
    assert_eq!(sent[1003..1030].iter().sum::<u64>(), 0);
    let most = sent[1030..].iter().max().unwrap();
    assert!((50..300).contains(most), "{most}");
}

#[test]
fn frames_go_on_if_the_clients_stay_silent() {
    let sent = play(Some(50_000), |ms| ms < 1000);
    assert!(
        sent[1105..]
            .chunks_exact(25)
            .all(|it| it.iter().sum::<u64>() >= 1000)
    );
}

#[test]
fn frames_do_not_pause_without_a_ration_or_where_reports_are_rare() {
    let unrationed = play(None, |ms| !(1000..1030).contains(&ms));
    assert!(unrationed[1003..1030].iter().sum::<u64>() >= 2000);
    let rarely_heard = play(Some(50_000), |ms| ms % 10 == 0);
    assert!(rarely_heard[1500..].iter().all(|&it| it >= 45));
}

/// Every client always has news, and no budget binds. `each_ms` tells the pacer what else happens.
/// Returns each millisecond's hold, and the part of it that counts as the node's delay.
fn holds(frames_per_ms: usize, mut each_ms: impl FnMut(&mut Pacer, Moment)) -> Vec<[u128; 2]> {
    let mut pacer = Pacer::new(&Config {
        frames_per_second: u64::MAX,
        frames_at_once_per_second: u64::MAX,
        ..Config::default()
    });
    let mut frames = Vec::from_iter((0..CLIENTS).map(|_| OpenFrame::default()));
    let mut play_one = |ms: u64| {
        let now = Moment(ms * 1000);
        each_ms(&mut pacer, now);
        for (slot, frame) in (0..).zip(&mut frames) {
            pacer.schedule(now, slot, frame);
        }
        pacer.begin_turn(now, &GroupStatus::default());
        let held = [pacer.hold(now), pacer.delay(now)].map(|it| it.as_millis());
        (0..frames_per_ms).for_each(|_| _ = pacer.next(now, &mut frames));
        held
    };
    (0..20_000).map(&mut play_one).collect()
}

fn longest(holds: &[[u128; 2]]) -> [u128; 2] {
    [0, 1].map(|at| holds.iter().map(|it| it[at]).max().unwrap())
}

#[test]
fn only_a_busy_thread_holds_frames_for_a_crowd_and_only_while_it_comes() {
    let play = |frames_per_ms, every_ms: u64| {
        holds(frames_per_ms, |pacer, now| {
            if (10_000_000..11_000_000).contains(&now.0) && now.0 % (1000 * every_ms) == 0 {
                pacer.count_returning(now);
            }
        })
    };
    let busy = play(40, 1);
    assert_eq!(longest(&busy[10_500..11_000]), [60, 35]);
    assert_eq!(longest(&busy[11_500..]), longest(&busy[5000..10_000]));
    assert_eq!(longest(&play(40, 10)), [24, 24]);
    assert_eq!(longest(&play(CLIENTS, 1)), [0, 0]);
}
