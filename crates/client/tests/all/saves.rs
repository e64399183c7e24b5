//! Whatever happens to a pending call or a save, the call's outcome is its own, or is unknown.

use crate::frames::{Frame, welcome};
use crate::harness::{Harness, Pay, config, schema};
use std::time::Duration;
use worldkeep_client::protocol::{Action, ClientMessage, Found, Origin, Request, ServerMessage};
use worldkeep_client::schema::{
    Call, Codec, Identity, Offset, Outcome, Refusal, StreamId, Type, Typed, WorldId,
};
use worldkeep_client::{CallError, Client, CloseReason, Effect, Event, Saved};

const CANCEL: Action = Action::Refuse(Refusal::Cancelled);

/// What a node says at the start of a connection.
struct Greeting {
    stream: u64,
    epoch: u64,
    identity: u8,
    /// The marks and outcomes of requests 1, 2 and so on.
    kept: Vec<(u64, Outcome)>,
}

fn epoch(epoch: u64) -> Greeting {
    Greeting {
        stream: 1,
        epoch,
        identity: 2,
        kept: Vec::new(),
    }
}

impl Greeting {
    fn keeping(mut self, mark: u64, value: &[u8]) -> Self {
        let (offset, value) = (Offset(5), value.to_vec());
        self.kept.push((mark, Outcome::Committed { offset, value }));
        self
    }

    /// Returns the stream that the client asked for.
    fn meet(self, harness: &mut Harness) -> Option<StreamId> {
        let resume = harness.greet().resume;
        let mut message = welcome(self.stream, self.kept.len() as u64 + 1, 0);
        if let ServerMessage::Welcome(welcome) = &mut message {
            welcome.identity = Identity([self.identity; 16]);
            welcome.mark = self.epoch;
            welcome.marks = self.kept.iter().map(|kept| kept.0).collect();
        }
        let from = resume.as_ref().and_then(|resume| resume.offset);
        let mut frame = (Frame::from(from.unwrap_or_default().0).message(message))
            .message(schema(7, Type::U32))
            .block(10, true, &[], Frame::default());
        for ((_, outcome), sequence) in self.kept.into_iter().zip(1..) {
            frame = frame.outcome(sequence, outcome);
        }
        harness.receive(frame);
        resume.map(|resume| resume.stream)
    }
}

/// Live at epoch 1, with one call that has not been sent.
fn paying() -> Harness {
    let mut harness = Harness::new(config());
    epoch(1).meet(&mut harness);
    harness.client.call(&Pay { amount: 1 }).unwrap();
    harness
}

fn restored(bytes: &[u8]) -> Harness {
    let mut config = config();
    config.saved = Some(Saved::from_bytes(bytes).unwrap());
    Harness::new(config)
}

fn restarted(harness: &Harness) -> Harness {
    restored(&harness.client.save().unwrap().to_bytes())
}

fn only_result(harness: &Harness) -> Result<(), CallError<String>> {
    assert_eq!(harness.seen.finished.len(), 1);
    harness.seen.finished[0].result::<Pay>()
}

fn actions(harness: &mut Harness) -> Vec<Action> {
    let action = |message| match message {
        ClientMessage::Request(request) => request.action,
        other => panic!("unexpected {other:?}"),
    };
    harness.sent().into_iter().map(action).collect()
}

/// Answers the cancellations with these numbers.
fn cancelled(sequences: &[u64]) -> Frame {
    (sequences.iter()).fold(Frame::from(10), |frame, &sequence| {
        frame.outcome(sequence, Outcome::Refused(Refusal::Cancelled))
    })
}

fn check_doubt(harness: &mut Harness, is_in_doubt: bool) {
    let sent = actions(harness);
    if is_in_doubt {
        assert_eq!(sent, [CANCEL]);
        harness.receive(cancelled(&[1]));
        assert!(matches!(only_result(harness), Err(CallError::Unknown(_))));
    } else {
        assert!(matches!(sent[..], [Action::Call { .. }]));
        assert_eq!(harness.seen.finished, []);
    }
}

fn close_with(harness: &mut Harness, reason: CloseReason) {
    harness.receive(Frame::from(10).message(ServerMessage::Close(reason)));
}

#[test]
fn a_call_takes_only_the_outcome_that_has_its_mark() {
    let mut same = restarted(&paying());
    epoch(3).keeping(1, &[]).meet(&mut same);
    only_result(&same).unwrap();

    let mut other = restarted(&paying());
    epoch(3).keeping(2, &[]).meet(&mut other);
    assert!(matches!(only_result(&other), Err(CallError::IdTaken(_))));
    assert_eq!(other.seen.finished[0].offset(), None);
}

#[test]
fn a_call_keeps_its_mark_on_a_later_connection() {
    let mut harness = restarted(&paying());
    epoch(2).meet(&mut harness);
    harness.client.call(&Pay { amount: 2 }).unwrap();
    assert!(matches!(
        harness.sent()[..],
        [
            ClientMessage::Request(Request { mark: Some(1), .. }),
            ClientMessage::Request(Request { mark: None, .. })
        ]
    ));
}

#[test]
fn a_client_that_is_evicted_twice_settles_its_calls_and_takes_a_new_stream() {
    let mut harness = paying();
    close_with(&mut harness, CloseReason::Superseded);
    assert_eq!(epoch(3).meet(&mut harness), Some(StreamId(1)));
    close_with(&mut harness, CloseReason::Superseded);
    let later = harness.client.call(&Pay { amount: 2 }).unwrap();

    assert_eq!(epoch(5).meet(&mut harness), Some(StreamId(1)));
    assert_eq!(actions(&mut harness).len(), 1);
    harness.receive(Frame::from(10).outcome(1, Outcome::Failed("no".into())));
    assert_eq!(
        Greeting {
            stream: 2,
            ..epoch(1)
        }
        .meet(&mut harness),
        None
    );
    assert_eq!(harness.client.request_id(later).unwrap().to_string(), "2-1");
    assert!(matches!(only_result(&harness), Err(CallError::Failed(_))));
}

#[test]
fn a_client_that_is_shut_out_looks_its_call_up_and_takes_only_its_own_outcome() {
    for mark in [1, 2] {
        let mut harness = restarted(&paying());
        for _ in 0..16 {
            harness.greet();
            harness.receive(Frame::from(0).message(ServerMessage::Close(CloseReason::Superseded)));
        }
        let stream = 2;
        assert_eq!(Greeting { stream, ..epoch(1) }.meet(&mut harness), None);
        let [ClientMessage::Lookup(request)] = harness.sent()[..] else {
            panic!("it did not wait for a look-up");
        };
        harness.receive(Frame::from(10).message(ServerMessage::Found {
            request,
            found: Found::Outcome(Outcome::Failed("no".into())),
            origin: Origin { call: None, mark },
        }));
        assert_eq!(actions(&mut harness), [CANCEL]);
        harness.receive(Frame::from(10).outcome(1, Outcome::Refused(Refusal::Cancelled)));
        assert_eq!(harness.seen.finished[0].request.to_string(), "1-1");
        assert!(matches!(
            (mark, only_result(&harness)),
            (1, Err(CallError::Failed(_))) | (2, Err(CallError::Unknown(_)))
        ));
    }
}

#[test]
fn outcomes_that_are_newer_than_the_save_get_no_calls_refused() {
    let mut harness = Harness::new(config());
    epoch(1).meet(&mut harness);
    let mut config = config();
    (config.saved, config.manual_acknowledge) = (harness.client.save(), true);
    let mut harness = Harness::new(config);
    let earlier = (0..120).fold(epoch(2), |it, _| it.keeping(1, &[0; 2000]));
    earlier.meet(&mut harness);
    let mut sizes = vec![2000; 120];
    for _ in 0..24 {
        harness.client.call(&Pay { amount: 1 }).unwrap();
    }
    while sizes.len() < 144 {
        let sent = harness.sent();
        assert_ne!(sent, []);
        let reported = sizes.len() as u64;
        for message in sent {
            let ClientMessage::Request(request) = message else {
                let ClientMessage::Discard(discard) = message else {
                    panic!("unexpected {message:?}");
                };
                // Only its own outcomes may go, and only those that it has reported.
                assert_eq!(discard.except, Vec::from_iter(1..=120));
                assert!((121..=reported).contains(&discard.through));
                let discarded = sizes.iter_mut().zip(1..).filter(|it| discard.covers(it.1));
                discarded.for_each(|(size, _)| *size = 0);
                continue;
            };
            assert_eq!(request.acknowledged, 0);
            assert!(sizes.iter().sum::<usize>() <= 512 << 10);
            sizes.push(16_000);
            let outcome = Outcome::Failed("x".repeat(16_000));
            harness.receive(Frame::from(10).outcome(request.sequence, outcome));
        }
    }
    assert_eq!(harness.seen.finished.len(), 24);
}

#[test]
fn a_result_is_not_read_by_types_that_it_was_not_made_with() {
    #[derive(Codec, Typed)]
    struct NextPay {}
    impl Call for NextPay {
        const NAME: &'static str = "pay";
        type Value = ();
        type Error = Vec<i8>;
    }
    let (mut harness, mut greeting) = (restarted(&paying()), epoch(2));
    greeting
        .kept
        .push((1, Outcome::Rejected("poor".to_owned().to_bytes())));
    greeting.meet(&mut harness);
    assert!(matches!(only_result(&harness), Err(CallError::Rejected(why)) if why == "poor"));
    let result = harness.seen.finished[0].result::<NextPay>();
    assert!(matches!(result, Err(CallError::Undecodable(_))));
}

#[test]
fn an_outcome_is_not_read_as_another_calls_with_the_same_types() {
    #[derive(Codec, Typed)]
    struct Refund {
        amount: u32,
    }
    impl Call for Refund {
        const NAME: &'static str = "refund";
        type Value = ();
        type Error = String;
    }
    let mut harness = Harness::live(config());
    harness.client.call(&Pay { amount: 1 }).unwrap();
    harness.sent();
    harness.receive(Frame::from(10).transaction(1, &[]).committed());
    assert!(only_result(&harness).is_ok());
    let result = harness.seen.finished[0].result::<Refund>();
    assert!(matches!(result, Err(CallError::Undecodable(_))));
}

#[test]
fn a_call_that_was_cancelled_too_late_has_its_value_after_a_restart() {
    let mut first = paying();
    first.sent();
    assert!(first.client.cancel(worldkeep_client::Ticket(1)));
    let (mut ran, mut lost) = (restarted(&first), restarted(&first));
    epoch(2).keeping(1, &[]).meet(&mut ran);
    only_result(&ran).unwrap();
    epoch(2).meet(&mut lost);
    assert_eq!(actions(&mut lost), [CANCEL]);
}

#[test]
fn a_call_that_was_pending_at_the_close_never_runs() {
    let mut harness = paying();
    harness.cut();
    harness.client.close();
    harness.effects();
    let next_process = restarted(&harness);
    harness.client.reconnect();
    for mut harness in [harness, next_process] {
        epoch(2).meet(&mut harness);
        assert_eq!(actions(&mut harness), [CANCEL]);
    }
}

#[test]
fn a_call_never_runs_under_another_identity() {
    let mut harness = paying();
    harness.cut();
    harness.client.set_token("another's");
    harness.client.call(&Pay { amount: 2 }).unwrap();
    harness.greet();
    close_with(&mut harness, CloseReason::StreamGone);
    Greeting {
        stream: 2,
        identity: 3,
        ..epoch(1)
    }
    .meet(&mut harness);
    assert!(matches!(
        actions(&mut harness)[..],
        [CANCEL, Action::Call { .. }]
    ));
}

#[test]
fn a_stream_that_was_left_with_a_call_on_its_way_is_fenced_when_its_player_returns() {
    let mut harness = Harness::new(config().token("ann's"));
    epoch(1).meet(&mut harness);
    harness.client.call(&Pay { amount: 1 }).unwrap();
    harness.sent();
    let switch = |harness: &mut Harness, token: &str, stream, identity| {
        harness.client.set_token(token);
        harness.client.reconnect();
        harness.greet();
        close_with(harness, CloseReason::StreamGone);
        let mut greeting = epoch(2);
        (greeting.stream, greeting.identity) = (stream, identity);
        greeting.meet(harness)
    };
    assert_eq!(switch(&mut harness, "bob's", 2, 3), None);
    assert_eq!(switch(&mut harness, "ann's", 1, 2), Some(StreamId(1)));
    let later = harness.client.call(&Pay { amount: 2 }).unwrap();
    assert_eq!(harness.client.request_id(later), None);
    assert_eq!(harness.greet().resume, None);
}

#[test]
fn a_save_before_the_welcome_keeps_the_old_calls_and_leaves_a_new_one_unknown() {
    let mut second = restarted(&paying());
    second.client.call_labelled(&Pay { amount: 2 }, 9).unwrap();
    let mut third = restarted(&second);
    epoch(3).keeping(1, &[]).meet(&mut third);
    only_result(&third).unwrap();
    assert_eq!(actions(&mut third), [CANCEL]);
    third.receive(Frame::from(10).outcome(2, Outcome::Refused(Refusal::Cancelled)));
    let last = &third.seen.finished[1];
    assert_eq!(last.label, 9);
    assert!(matches!(last.result::<Pay>(), Err(CallError::Unknown(_))));
}

#[test]
fn a_save_of_the_first_release_still_settles_its_call() {
    let signature = (Pay::ty(), Type::unit(), Type::String);
    let call = Some((Pay::NAME.to_owned(), signature, vec![1_u8]));
    let saved = (
        WorldId([1; 16]),
        StreamId(1),
        0_u64,
        vec![(1_u64, 9_u64, call)],
    );
    let mut harness = restored(&saved.to_bytes());
    epoch(2).keeping(1, &[]).meet(&mut harness);
    only_result(&harness).unwrap();
    assert_eq!(harness.seen.finished[0].label, 9);

    // Only the stream's first connection is surely no twin's.
    for (now, mark, is_own) in [(2, 0, true), (3, 1, true), (3, 0, false), (3, 2, false)] {
        let mut harness = restored(&saved.to_bytes());
        epoch(now).keeping(mark, &[]).meet(&mut harness);
        match only_result(&harness) {
            Ok(()) => assert!(is_own),
            Err(error) => assert!(!is_own && matches!(error, CallError::Unknown(_))),
        }
    }
}

#[test]
fn a_call_that_a_restore_put_in_doubt_keeps_its_id_through_a_save() {
    let mut first = paying();
    first.client.save();
    close_with(&mut first, CloseReason::OtherWorld);
    let mut second = restarted(&first);
    let mut greeting = epoch(1);
    greeting.stream = 2;
    greeting.meet(&mut second);
    assert_eq!(actions(&mut second), [CANCEL]);
    second.receive(Frame::from(10).outcome(1, Outcome::Refused(Refusal::Cancelled)));
    assert!(matches!(only_result(&second), Err(CallError::Unknown(_))));
    assert_eq!(second.seen.finished[0].request.to_string(), "1-1");
}

#[test]
fn a_saved_call_is_not_made_again_in_a_restored_world() {
    let mut harness = paying();
    harness.client.save();
    close_with(&mut harness, CloseReason::OtherWorld);
    epoch(1).meet(&mut harness);
    assert_eq!(actions(&mut harness), [CANCEL]);
    harness.receive(Frame::from(10).outcome(1, Outcome::Refused(Refusal::Cancelled)));
    assert!(matches!(only_result(&harness), Err(CallError::Unknown(_))));
}

#[test]
fn a_call_after_a_long_sleep_is_not_written_into_the_dead_connection() {
    let mut harness = paying();
    harness.now = harness.now + Duration::from_hours(2);
    harness.receive(Frame::from(10).message(ServerMessage::Progress(Offset(10))));
    assert_eq!(harness.effects()[0], Effect::Disconnect);
}

#[test]
fn a_call_under_a_token_that_was_never_welcomed_does_not_run_under_the_next() {
    let mut harness = Harness::new(config());
    harness.client.call(&Pay { amount: 1 }).unwrap();
    harness.client.set_token("perhaps another's");
    epoch(1).meet(&mut harness);
    assert_eq!(actions(&mut harness), [CANCEL]);
}

#[test]
fn a_call_is_not_sent_on_a_connection_that_an_earlier_token_opened() {
    let mut harness = Harness::new(config());
    harness.greet();
    harness.client.set_token("another's");
    let ticket = harness.client.call(&Pay { amount: 1 }).unwrap();
    let greeting = Frame::from(0).message(welcome(1, 1, 0));
    harness.receive(greeting.block(10, true, &[], Frame::default()));
    assert_eq!(harness.client.request_id(ticket), None);
    assert_eq!(harness.effects()[0], Effect::Disconnect);
}

#[test]
fn the_refusal_of_a_token_that_has_been_replaced_asks_for_no_other() {
    let config = config().fresh_token(|request| request.answer("ann's next"));
    let mut harness = Harness::new(config.token("ann's"));
    harness.greet();
    harness.client.set_token("bob's");
    close_with(&mut harness, CloseReason::Unauthenticated("expired".into()));
    assert_eq!(harness.greet().token, "bob's");
}

#[test]
fn a_save_on_hearing_of_one_lost_call_still_holds_the_next() {
    let mut harness = paying();
    harness.client.call(&Pay { amount: 2 }).unwrap();
    harness.sent();
    close_with(&mut harness, CloseReason::StreamGone);
    epoch(1).meet(&mut harness);
    assert_eq!(actions(&mut harness), [CANCEL, CANCEL]);
    let mut saved = Vec::new();
    let mut save = |client: &mut Client, event: Event<'_>| {
        if let Event::Finished(_) = event {
            saved.push(client.save().unwrap().requests.len());
        }
    };
    harness
        .client
        .received(harness.now, &cancelled(&[1, 2]).0, &mut save);
    assert_eq!(saved, [1, 0]);
}

#[test]
fn a_saved_call_that_a_twin_had_time_to_run_is_not_made_again() {
    for (minutes, is_in_doubt) in [(1, false), (61, true)] {
        let mut harness = paying();
        harness.client.save();
        harness.cut();
        harness.now = harness.now + Duration::from_mins(minutes);
        harness.greet();
        close_with(&mut harness, CloseReason::StreamGone);
        let mut greeting = epoch(1);
        greeting.stream = 2;
        greeting.meet(&mut harness);
        check_doubt(&mut harness, is_in_doubt);
    }
}

#[test]
fn a_guests_renewal_does_not_replace_a_token_that_was_set_meanwhile() {
    let mut harness = Harness::new(config());
    harness.greet();
    harness.client.set_token("an account's");
    let mut message = welcome(1, 1, 0);
    if let ServerMessage::Welcome(welcome) = &mut message {
        welcome.token = Some("the guest's".into());
    }
    harness.receive(Frame::from(0).message(message));
    assert_eq!(harness.client.token(), "an account's");
}

#[test]
fn a_save_is_as_old_as_its_making_however_long_the_process_was_frozen() {
    for saves_first in [true, false] {
        let mut harness = paying();
        let save = |harness: &mut Harness, now: bool| {
            harness.client.note_time(harness.now);
            now.then(|| harness.client.save())
        };
        save(&mut harness, saves_first);
        harness.now = harness.now + Duration::from_hours(2);
        save(&mut harness, !saves_first);
        harness.cut();
        harness.greet();
        close_with(&mut harness, CloseReason::StreamGone);
        let mut greeting = epoch(1);
        greeting.stream = 2;
        greeting.meet(&mut harness);
        check_doubt(&mut harness, saves_first);
    }
}

fn paused() -> Harness {
    let mut harness = Harness::new(config());
    epoch(1).meet(&mut harness);
    harness.receive(Frame::from(10).message(ServerMessage::CallLimit(Some(0))));
    harness
}

#[test]
fn a_call_that_is_saved_in_a_pause_never_runs_and_the_save_says_so() {
    let mut first = paused();
    first.client.call(&Pay { amount: 1 }).unwrap();
    let mut second = restarted(&first);
    first.receive(Frame::from(10).message(ServerMessage::CallLimit(None)));
    epoch(2).meet(&mut second);
    for harness in [&mut first, &mut second] {
        assert_eq!(actions(harness), [CANCEL]);
        harness.receive(Frame::from(10).outcome(1, Outcome::Refused(Refusal::Cancelled)));
        let outcome = &harness.seen.finished[0].outcome;
        assert_eq!(*outcome, Some(Outcome::Refused(Refusal::Overloaded)));
        assert_eq!(harness.seen.finished[0].request.to_string(), "0-0");
    }
}

#[test]
fn a_call_that_is_saved_in_a_pause_and_then_refused_by_it_does_not_run_after_a_restart() {
    let mut first = paused();
    first.client.call(&Pay { amount: 1 }).unwrap();
    let mut second = restarted(&first);
    assert_eq!(actions(&mut first), []);
    first.now = first.now + Duration::from_millis(20);
    assert_eq!(actions(&mut first), []);
    let call = &first.seen.finished[0];
    assert_eq!(call.outcome, Some(Outcome::Refused(Refusal::Overloaded)));
    assert_eq!(call.request.to_string(), "0-0");
    assert!(first.client.save().unwrap().requests.is_empty());

    epoch(2).meet(&mut second);
    assert_eq!(actions(&mut second), [CANCEL]);
}

#[test]
fn a_pause_that_is_over_or_whose_connection_is_lost_keeps_no_call_from_its_id() {
    let (mut idle, mut cut) = (paused(), paused());
    idle.receive(Frame::from(10).message(ServerMessage::CallLimit(None)));
    cut.cut();
    for harness in [&mut idle, &mut cut] {
        let ticket = harness.client.call(&Pay { amount: 1 }).unwrap();
        assert!(harness.client.request_id(ticket).is_some());
    }
}

fn by_hand() -> Harness {
    let mut config = config();
    config.manual_acknowledge = true;
    Harness::new(config)
}

#[test]
fn another_clients_outcome_is_spared_for_an_hour() {
    let mut harness = by_hand();
    epoch(2).keeping(1, &[]).meet(&mut harness);
    for (minutes, settled) in [(0, 0), (59, 0), (61, 1)] {
        (harness.client).note_time(harness.now + Duration::from_mins(minutes));
        harness.client.acknowledge();
        assert_eq!(harness.client.save().unwrap().settled, settled);
    }
}

#[test]
fn a_queued_outcome_stays_in_saves_until_it_is_taken() {
    let mut harness = by_hand();
    epoch(1).meet(&mut harness);
    for label in [1, 2, 0, 4] {
        (harness.client.call_labelled(&Pay { amount: 1 }, label)).unwrap();
    }
    harness.sent();
    let (client, mut queue) = (&mut harness.client, Vec::new());
    let mut pass_on = |client: &mut Client, event: Event<'_>| {
        if let Event::Finished(call) = event {
            queue.push(client.queue_outcome(call));
        }
    };
    client.received(harness.now, &cancelled(&[1, 2, 3, 4]).0, &mut pass_on);
    let saved = |client: &Client| {
        let saved = client.save().unwrap();
        (
            saved.settled,
            Vec::from_iter(saved.requests.iter().map(|it| it.label)),
        )
    };
    client.acknowledge();
    assert_eq!(saved(client), (0, vec![1, 2, 0, 4]));
    assert_eq!(
        (queue[1].peek().label, saved(client)),
        (2, (0, vec![1, 2, 0, 4]))
    );
    assert_eq!(
        (queue[1].take().label, saved(client)),
        (2, (0, vec![1, 0, 4]))
    );
    assert_eq!((queue[0].take().label, saved(client)), (1, (2, vec![0, 4])));
    drop(queue);
    client.acknowledge();
    assert_eq!(saved(client), (3, vec![4]));
}

#[test]
fn a_reader_on_another_thread_changes_no_save_of_the_one_that_records() {
    let mut harness = by_hand();
    epoch(1).meet(&mut harness);
    for label in 1..=3 {
        (harness.client.call_labelled(&Pay { amount: 1 }, label)).unwrap();
    }
    harness.sent();
    let (client, mut queue) = (&mut harness.client, Vec::new());
    let mut pass_on = |client: &mut Client, event: Event<'_>| {
        if let Event::Finished(call) = event {
            queue.push(client.queue_outcome(call));
        }
    };
    client.received(harness.now, &cancelled(&[1, 2, 3]).0, &mut pass_on);
    for recorded in queue.iter().map(|it| it.take().label) {
        for shown in &queue {
            std::thread::scope(|scope| _ = scope.spawn(|| shown.peek().label));
            let saved = client.save().unwrap();
            let labels = Vec::from_iter(saved.requests.iter().map(|it| it.label));
            assert_eq!(
                (saved.settled, labels),
                (recorded, Vec::from_iter(recorded + 1..=3))
            );
        }
        client.acknowledge();
    }
}
