//! A game records a purchase once, wherever it dies between receiving, reading, saving and acknowledging.

use crate::frames::{Frame, welcome};
use crate::harness::{Harness, Pay, config, schema};
use crate::sockets::paying_node_with;
use std::time::Duration;
use worldkeep_client::protocol::ServerMessage;
use worldkeep_client::schema::limits::REQUESTS_IN_FLIGHT_MAX;
use worldkeep_client::schema::{Offset, Outcome, Type};
use worldkeep_client::{Client, Config, Event, Saved};

#[derive(Clone, Copy, Debug)]
enum Step {
    Receive,
    Read,
    Save,
    Acknowledge,
}

const STEPS: [Step; 4] = [Step::Receive, Step::Read, Step::Save, Step::Acknowledge];
const LABEL: u64 = 9;
const BOUGHT: Outcome = Outcome::Committed {
    offset: Offset(5),
    value: Vec::new(),
};

fn by_hand(saved: Option<Saved>) -> Config {
    let mut config = config();
    (config.saved, config.manual_acknowledge) = (saved, true);
    config
}

/// What outlasts the game's process.
struct Remains {
    saved: Option<Saved>,
    /// The labels and outcomes that the game stored with that save.
    recorded: Vec<(u64, Option<Outcome>)>,
    /// The most that the world may have been told.
    acknowledged: u64,
}

fn die_after(steps: &[Step]) -> Remains {
    let mut harness = Harness::live(by_hand(None));
    (harness.client.call_labelled(&Pay { amount: 1 }, LABEL)).unwrap();
    let (mut saved, mut recorded) = (harness.client.save(), Vec::new());
    harness.sent();
    let mut frame = Some(Frame::from(10).outcome(1, BOUGHT));
    let (mut queue, mut read) = (Vec::new(), Vec::new());
    for step in steps {
        match step {
            Step::Receive if let Some(frame) = frame.take() => {
                let mut pass_on = |client: &mut Client, event: Event<'_>| {
                    if let Event::Finished(call) = event {
                        queue.push(client.queue_outcome(call));
                    }
                };
                harness.client.received(harness.now, &frame.0, &mut pass_on);
                assert_eq!(queue[0].peek().label, LABEL);
            }
            Step::Read => read.extend(
                queue
                    .drain(..)
                    .map(|it| (it.take().label, it.peek().outcome.clone())),
            ),
            Step::Save => {
                saved = harness.client.save();
                recorded.append(&mut read);
            }
            // The manual has a game store what it has read before it acknowledges.
            Step::Acknowledge if read.is_empty() => harness.client.acknowledge(),
            Step::Receive | Step::Acknowledge => {}
        }
    }
    harness.cut();
    let acknowledged = harness.greet().resume.unwrap().acknowledged;
    Remains {
        saved,
        recorded,
        acknowledged,
    }
}

fn recorded_after_restart(remains: &Remains, acknowledged: u64) -> Vec<(u64, Option<Outcome>)> {
    let mut harness = Harness::new(by_hand(remains.saved.clone()));
    let acknowledged = acknowledged.max(harness.greet().resume.unwrap().acknowledged);
    let mut message = welcome(1, 2, acknowledged);
    if let (ServerMessage::Welcome(welcome), 0) = (&mut message, acknowledged) {
        (welcome.marks, welcome.mark) = (vec![welcome.mark], welcome.mark + 1);
    }
    let greeting = Frame::from(0)
        .message(message)
        .message(schema(7, Type::U32));
    harness.receive(greeting.block(10, true, &[], Frame::default()));
    if acknowledged == 0 {
        harness.receive(Frame::from(10).outcome(1, BOUGHT));
    }
    assert_eq!(
        (harness.sent(), harness.client.pending_calls()),
        (vec![], 0)
    );
    let reported = harness
        .seen
        .finished
        .into_iter()
        .map(|it| (it.label, it.outcome));
    remains.recorded.iter().cloned().chain(reported).collect()
}

#[test]
fn a_purchase_is_recorded_once_after_a_crash_at_any_step() {
    // A step that does nothing stands for an earlier crash.
    for number in 0..4_usize.pow(6) {
        let steps = [0, 2, 4, 6, 8, 10].map(|shift| STEPS[number >> shift & 3]);
        let remains = die_after(&steps);
        for acknowledged in 0..=remains.acknowledged {
            let recorded = recorded_after_restart(&remains, acknowledged);
            assert_eq!(recorded, [(LABEL, Some(BOUGHT))], "{steps:?}");
        }
    }
}

/// More than a stream has room for.
const BURST: u64 = REQUESTS_IN_FLIGHT_MAX + 44;

/// The game's listener only logs. It receives in blocking requests, and reads one outcome at a time.
fn die_in_a_burst_after(steps: &[Step]) -> Remains {
    let (mut game, _answers) = paying_node_with(1, |it| it.manual_acknowledge = true);
    game.on_event(|_, _| {});
    game.expect_polls();
    game.wait_until(Client::is_synced).unwrap();
    for label in 1..=BURST {
        (game.client_mut().call_labelled(&Pay { amount: 1 }, label)).unwrap();
    }
    let (mut saved, mut recorded, mut read) = (game.client().save(), Vec::new(), Vec::new());
    let mut without_room = (BURST - REQUESTS_IN_FLIGHT_MAX) as usize;
    for step in [Step::Receive].iter().chain(steps) {
        match step {
            Step::Receive => {
                (game.wait_until(|it| it.pending_calls() <= without_room)).unwrap();
                game.flush(|_, event| panic!("{event:?}")).unwrap();
            }
            Step::Read => {
                let before = read.len();
                while read.len() == before {
                    let note = |_: &mut Client, event: Event<'_>| {
                        if let Event::Finished(call) = event {
                            read.push((call.label, call.outcome.clone()));
                        }
                    };
                    assert!(game.poll_within(Duration::ZERO, note).unwrap());
                }
            }
            Step::Save => {
                saved = game.client().save();
                recorded.append(&mut read);
            }
            Step::Acknowledge if read.is_empty() => {
                game.client_mut().acknowledge();
                without_room = (BURST - REQUESTS_IN_FLIGHT_MAX) as usize - recorded.len();
            }
            Step::Acknowledge => {}
        }
    }
    let mut harness = Harness::new(config());
    std::mem::swap(&mut harness.client, game.client_mut());
    harness.cut();
    Remains {
        saved,
        recorded,
        acknowledged: harness.greet().resume.unwrap().acknowledged,
    }
}

#[test]
fn each_purchase_of_a_burst_is_recorded_or_can_be_asked_for_after_a_crash_at_any_step() {
    for number in 0..4_usize.pow(4) {
        let steps = [0, 2, 4, 6].map(|shift| STEPS[number >> shift & 3]);
        let remains = die_in_a_burst_after(&steps);
        let saved = remains.saved.unwrap();
        let recorded = remains.recorded.iter().map(|it| it.0);
        let labels = recorded.chain(saved.requests.iter().map(|it| it.label));
        assert!(labels.eq(1..=BURST), "{steps:?}");
        let released = remains.acknowledged.max(saved.settled);
        assert!(released <= remains.recorded.len() as u64, "{steps:?}");
    }
}
