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
