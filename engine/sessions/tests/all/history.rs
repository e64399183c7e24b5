//! Two rigs do the same until their terms differ, like a world and the snapshot that it goes back to.

use crate::rig::{Heard, NOTES, Peer, Rig, WORLD, hello};
use worldkeep_protocol::*;
use worldkeep_schema::{Offset, Refusal, RequestId, StreamId};
use worldkeep_sessions::{Config, ViewsConfig};

/// Player 1 joins in term 1, and another player then makes commits in `term`.
fn history(term: u64, commits: u32) -> (Rig, StreamId) {
    let mut rig = Rig::new(Config::default());
    let player = rig.join(hello(1, &[NOTES]));
    let stream = rig.heard(player).welcome().stream;
    rig.begin_term(term);
    let writer = rig.join(hello(2, &[]));
    (0..commits).for_each(|note| rig.write(writer, note, 1));
    (rig, stream)
}

fn resuming(stream: StreamId, offset: Offset) -> Hello {
    let resume = Resume {
        world: WORLD,
        stream,
        acknowledged: 0,
        offset: Some(offset),
    };
    Hello {
        resume: Some(resume),
        ..hello(1, &[NOTES])
    }
}

pub fn join_with(rig: &mut Rig, hello: Hello, history: Option<HistoryMark>, settled: u64) -> Peer {
    rig.join(Hello {
        history,
        settled,
        has_new_queries: false,
        ..hello
    })
}

fn resume_from(rig: &mut Rig, stream: StreamId, mark: HistoryMark) -> Heard {
    let peer = join_with(rig, resuming(stream, mark.offset), Some(mark), 0);
    rig.heard(peer)
}

fn was_resumed(heard: &Heard) -> bool {
    (heard.messages.iter()).any(|message| matches!(message, ServerMessage::Resumed { .. }))
}

#[test]
fn a_client_resumes_only_into_the_history_that_it_has_seen() {
    let (mut erased, stream) = history(20, 2);
    let mark = erased.world().history_mark();
    erased.begin_term(30);
    assert!(was_resumed(&resume_from(&mut erased, stream, mark)));
    for commits in [0, 2, 5] {
        let heard = resume_from(&mut history(21, commits).0, stream, mark);
        assert_eq!(heard.close_reason(), Some(&CloseReason::OtherWorld));
    }
}

#[test]
fn a_resume_that_is_in_slices_goes_on_in_a_new_term() {
    let views = ViewsConfig {
        brief_work: 40,
        ..ViewsConfig::default()
    };
    let mut rig = Rig::with_views(Config::default(), views);
    let (player, writer) = (rig.join(hello(1, &[])), rig.join(hello(2, &[])));
    let hello = resuming(rig.heard(player).welcome().stream, rig.world().offset());
    (0..4000).for_each(|note| rig.write(writer, note, 1));
    let peer = rig.join(hello);
    assert!(rig.heard(peer).messages.is_empty(), "it was not in slices");
    rig.begin_term(20);
    rig.run_ms(6000);
    let heard = rig.heard(peer);
    assert!(was_resumed(&heard));
    assert_eq!(heard.transactions.len(), 4000);
}

#[test]
fn a_client_that_is_far_behind_is_soon_welcomed_by_a_node_that_has_few_turns() {
    let mut rig = Rig::new(Config::default());
    let (player, writer) = (rig.join(hello(1, &[])), rig.join(hello(0, &[])));
    let hello = resuming(rig.heard(player).welcome().stream, rig.world().offset());
    (0..30_000).for_each(|note| rig.write(writer, note % 100, 1));
    let (peer, began) = (rig.join(hello), rig.clock.now);
    while rig.heard(peer).messages.is_empty() {
        rig.clock.now = rig.clock.now + std::time::Duration::from_millis(50);
        rig.turn();
    }
    let waited = rig.clock.now.since(began);
    assert!(waited.as_millis() < 500, "{waited:?}");
    assert!(rig.heard(peer).has_block());
}

#[test]
fn a_stream_of_the_erased_history_is_told_of_the_history() {
    let (mut erased, _) = history(20, 2);
    let late = erased.join(hello(1, &[]));
    let (stream, mark) = (
        erased.heard(late).welcome().stream,
        erased.world().history_mark(),
    );
    let (mut rig, _) = history(21, 5);
    let new = rig.join(hello(1, &[]));
    assert_ne!(rig.heard(new).welcome().stream, stream);
    let heard = resume_from(&mut rig, stream, mark);
    assert_eq!(heard.close_reason(), Some(&CloseReason::OtherWorld));
}

#[test]
fn an_erased_outcome_counts_though_it_took_no_offset() {
    let (mut rig, stream) = history(21, 0);
    let mark = rig.world().history_mark();
    let peer = join_with(&mut rig, resuming(stream, mark.offset), Some(mark), 1);
    assert_eq!(
        rig.heard(peer).close_reason(),
        Some(&CloseReason::OtherWorld)
    );
}

#[test]
fn a_client_that_names_no_history_is_never_replayed_into_another() {
    let (erased, stream) = history(20, 2);
    let hello = resuming(stream, erased.world().offset());

    let (mut ahead, _) = history(21, 5);
    let peer = ahead.join(hello.clone());
    let heard = ahead.heard(peer);
    assert!(!was_resumed(&heard) && heard.has_block());

    let (mut behind, _) = history(21, 1);
    let peer = behind.join(hello);
    assert_eq!(
        behind.heard(peer).close_reason(),
        Some(&CloseReason::OtherWorld)
    );
}

#[test]
fn a_new_term_is_named() {
    let mut rig = Rig::new(Config::default());
    let peer = rig.join(hello(1, &[]));
    rig.begin_term(20);
    assert!(rig.heard(peer).messages.contains(&ServerMessage::Term(20)));
}

#[test]
fn nobody_resumes_from_before_its_stream_or_a_purge() {
    let (mut rig, old) = history(2, 3);
    let (early, before) = (Offset(rig.world().offset().0 - 1), rig.world().offset());
    let newcomer = rig.join(hello(1, &[NOTES]));
    let new = rig.heard(newcomer).welcome().stream;
    let admin = rig.join(hello(0, &[]));
    rig.write(admin, 9, 1);
    let resumes = |rig: &mut Rig, stream, offset| {
        let mark = HistoryMark {
            offset,
            ..rig.world().history_mark()
        };
        let heard = resume_from(rig, stream, mark);
        assert_ne!(was_resumed(&heard), heard.has_block());
        was_resumed(&heard)
    };
    assert!(resumes(&mut rig, old, early) && resumes(&mut rig, new, before));
    assert!(!resumes(&mut rig, new, early));
    let purged_at = rig.world().offset();
    rig.request(admin, Action::Purge);
    rig.run_ms(3);
    assert!(!resumes(&mut rig, old, early));
    assert!(resumes(&mut rig, old, purged_at));
}

#[test]
fn a_look_up_finds_that_an_erased_historys_stream_is_gone() {
    let mut rig = Rig::new(Default::default());
    let asker = rig.join(hello(1, &[]));
    // An erased term may have skipped more IDs than the one that took its place.
    let stream = StreamId(rig.world().next_stream().0 + (1 << 30));
    for _ in 0..2 {
        rig.send(
            asker,
            &ClientMessage::Lookup(RequestId {
                stream,
                sequence: 1,
            }),
        );
        rig.run_ms(20_000);
    }
    let answers = (rig.heard(asker).messages.into_iter()).filter_map(|it| match it {
        ServerMessage::Found { found, .. } => Some(found),
        _ => None,
    });
    // Before a commit, the node cannot know that it is not behind.
    assert_eq!(Vec::from_iter(answers), [Found::Pending, Found::Gone]);
}

#[test]
fn an_answer_brings_the_offset_that_it_was_read_at() {
    let mut rig = Rig::new(Config::default());
    let (asker, writer) = (rig.join(hello(1, &[])), rig.join(hello(2, &[])));
    let (stream, sequence) = (rig.heard(asker).welcome().stream, 1);
    let (ticket, query) = (1, Query::new(NOTES));
    let questions = [
        ClientMessage::Query { ticket, query },
        ClientMessage::Lookup(RequestId { stream, sequence }),
    ];
    for (note, question) in (0..).zip(questions) {
        rig.write(writer, note, 1);
        rig.send(asker, &question);
        rig.run_ms(50);
        assert_eq!(rig.heard(asker).offset, rig.world().offset());
    }
}

#[test]
fn frames_that_name_no_offset_do_not_keep_it_from_a_client() {
    let mut rig = Rig::new(Config::default());
    let (player, writer) = (rig.join(hello(1, &[])), rig.join(hello(2, &[])));
    rig.write(writer, 0, 1);
    for _ in 0..10 {
        rig.request(player, Action::Refuse(Refusal::Cancelled));
        rig.run_ms(200);
    }
    assert_eq!(rig.heard(player).outcomes.len(), 10);
    assert_eq!(rig.heard(player).offset, rig.world().offset());
}
