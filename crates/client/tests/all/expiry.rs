//! A call neither outlives its patience nor is cut short, whatever holds up the clock's messages.

use crate::frames::{Frame, welcome};
use crate::harness::{Harness, Pay, config, schema};
use std::time::Duration;
use worldkeep_client::protocol::{Action, ClientMessage, Features, ServerMessage};
use worldkeep_client::schema::{Moment, Outcome, Refusal, Timestamp, Type};

const MS: Duration = Duration::from_millis(1);

fn world_time(now: Moment) -> Timestamp {
    Timestamp(1 << 50) + now.since(Moment(0))
}

/// Makes a call just before or after its Welcome. `ways` has the milliseconds that each exchange takes
/// up and down, the Hello's first. Returns by how many milliseconds the call's expiry was late, whether
/// the call was sent before its deadline, and after how many exchanges.
fn play(ways: &[[u32; 2]], patience: Duration, is_before_welcome: bool) -> (i64, bool, usize) {
    let mut harness = Harness::new(config());
    let call = |harness: &mut Harness| {
        harness.client.note_time(harness.now);
        (harness.client.call_within(&Pay { amount: 1 }, patience)).unwrap();
        harness.now + patience
    };
    harness.greet();
    let mut deadline = is_before_welcome.then(|| call(&mut harness));
    for (done, &[up, down]) in (1..).zip(ways) {
        let (time, mut greeting) = (world_time(harness.now + up * MS), welcome(1, 1, 0));
        if let ServerMessage::Welcome(welcome) = &mut greeting {
            (welcome.features, welcome.time) = (Features::CLOCK, time);
        }
        let greeting = Frame::from(0)
            .message(greeting)
            .message(schema(7, Type::U32));
        harness.now = harness.now + (up + down) * MS;
        harness.receive(match done {
            1 => greeting.block(10, true, &[], Frame::default()),
            _ => Frame::from(10).message(ServerMessage::Pong(time)),
        });
        let deadline = *deadline.get_or_insert_with(|| call(&mut harness));
        match harness.sent().remove(0) {
            ClientMessage::Request(request)
                if let Action::ExpiringCall { expires, .. } = request.action =>
            {
                let lateness = (expires.0 - world_time(deadline).0) / 1000;
                return (lateness, harness.now < deadline, done);
            }
            other => assert_eq!(other, ClientMessage::Ping),
        }
    }
    panic!("the call was never sent");
}

#[test]
fn an_expiry_is_never_late_and_early_only_if_every_answer_was_slow() {
    for seed in 0..3000 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut delay = || {
            let longest = [20, 20, 120, 3000][rng.usize(..4)];
            rng.u32(..longest)
        };
        let ways: [_; 4] = std::array::from_fn(|_| [delay(), delay()]);
        let (lateness, is_in_time, _) = play(&ways, rng.u32(20..5000) * MS, rng.bool());
        let quickest_answer = i64::from(ways.iter().map(|it| it[1]).min().unwrap());
        let earliness_max = 150.max(quickest_answer - 95);
        assert!(lateness <= 100, "seed {seed}: {lateness} ms late");
        assert!(
            !is_in_time || -lateness <= earliness_max,
            "seed {seed}: {lateness} ms"
        );
    }
}

#[test]
fn a_call_waits_for_a_pong_only_after_a_slow_exchange() {
    let quick = [10, 10];
    for (ways, lateness, exchanges) in [
        (&[quick][..], 10, 1),
        (&[[2000, 10], quick], 10, 2),
        (&[[10, 350], quick], 10, 2),
        (&[[10, 350], [10, 800], quick], 10, 3),
        (&[[900, 10], [10, 900]], 10, 2),
        (&[[300, 300]; 4], -200, 4),
    ] {
        assert_eq!(play(ways, 5000 * MS, false), (lateness, true, exchanges));
    }
}

#[test]
fn a_call_names_the_reading_that_gave_its_lower_bound_even_after_a_restart() {
    // Returns the Welcome's time. The world has lost so much against the client's clock by then.
    let log_in = |harness: &mut Harness, wait: u32, lost: u32| {
        let from = harness.greet().resume.and_then(|it| it.offset);
        harness.now = harness.now + wait * MS;
        let (time, mut greeting) = (world_time(harness.now) - lost * MS, welcome(1, 1, 0));
        if let ServerMessage::Welcome(welcome) = &mut greeting {
            welcome.time = time;
        }
        let greeting = Frame::from(from.unwrap_or_default().0)
            .message(greeting)
            .message(schema(7, Type::U32));
        harness.receive(greeting.block(10, true, &[], Frame::default()));
        time
    };
    let reading = |harness: &mut Harness| match harness.sent().remove(0) {
        ClientMessage::Request(request)
            if let Action::ExpiringCall { expires, .. } = request.action =>
        {
            expires - Duration::from_millis(request.counted_ms)
        }
        other => panic!("{other:?}"),
    };
    for (wait, keeps_first) in [(900, true), (10, false)] {
        let mut harness = Harness::new(config());
        let first = log_in(&mut harness, 10, 0);
        harness.cut();
        let second = log_in(&mut harness, wait, 700);
        harness.client.note_time(harness.now);
        (harness.client.call_within(&Pay { amount: 1 }, 200 * MS)).unwrap();
        let mut config = config();
        config.saved = harness.client.save();
        let mut restored = Harness::new(config);
        log_in(&mut restored, 10, 700);
        let expected = if keeps_first { first } else { second };
        for named in [reading(&mut harness), reading(&mut restored)] {
            assert!((named..named + MS).contains(&expected), "{wait}");
        }
    }
}

/// Has the client log in, and returns once it has sent its first `Ping`. The world has `lost` so much.
fn log_in_with_clock(harness: &mut Harness, wait: Duration, lost: Duration) {
    let from = harness.greet().resume.and_then(|it| it.offset);
    harness.now = harness.now + wait;
    let mut greeting = welcome(1, 1, 0);
    if let ServerMessage::Welcome(welcome) = &mut greeting {
        (welcome.features, welcome.time) = (Features::CLOCK, world_time(harness.now) - lost);
    }
    let greeting = Frame::from(from.unwrap_or_default().0)
        .message(greeting)
        .message(schema(7, Type::U32));
    harness.receive(greeting.block(10, true, &[], Frame::default()));
    assert_eq!(harness.sent(), [ClientMessage::Ping]);
}

fn pong(harness: &mut Harness, time: Timestamp) {
    harness.receive(Frame::from(10).message(ServerMessage::Pong(time)));
}

/// Makes a call, and returns how late its expiry is against `time`, if it is sent at once.
fn lateness_ms(harness: &mut Harness, time: Timestamp) -> Option<i64> {
    harness.client.note_time(harness.now);
    (harness.client.call_within(&Pay { amount: 1 }, 500 * MS)).unwrap();
    harness.sent().into_iter().find_map(|sent| match sent {
        ClientMessage::Request(request)
            if let Action::ExpiringCall { expires, .. } = request.action =>
        {
            Some((expires.0 - time.0) / 1000 - 500)
        }
        _ => None,
    })
}

#[test]
fn a_call_waits_for_a_pong_if_the_world_may_have_lost_time_while_the_hello_was_held() {
    for (lost, lateness) in [(0, Some(0)), (700, None)] {
        let mut harness = Harness::new(config());
        log_in_with_clock(&mut harness, Duration::ZERO, Duration::ZERO);
        harness.cut();
        log_in_with_clock(&mut harness, 900 * MS, lost * MS);
        let time = world_time(harness.now) - lost * MS;
        assert_eq!(lateness_ms(&mut harness, time), lateness);
    }
}

#[test]
fn a_client_reads_the_clock_again_once_a_call_has_expired() {
    let mut harness = Harness::new(config());
    log_in_with_clock(&mut harness, Duration::ZERO, Duration::ZERO);
    let time = world_time(harness.now);
    pong(&mut harness, time);
    assert_eq!(lateness_ms(&mut harness, time), Some(0));
    harness.now = harness.now + 1100 * MS;
    harness.receive(Frame::from(10).outcome(1, Outcome::Refused(Refusal::expired())));
    assert!(harness.sent().contains(&ClientMessage::Ping));
    let time = world_time(harness.now) + 3000 * MS;
    pong(&mut harness, time);
    assert_eq!(lateness_ms(&mut harness, time), Some(0));
}
