//! Clients that share a save tell their outcomes apart by their connections' marks.

use crate::history::join_with;
use crate::rig::{Peer, Rig, WORLD, hello};
use std::collections::BTreeSet;
use worldkeep_protocol::*;
use worldkeep_sessions::Config;

/// As a client that has loaded a save of `earlier`. Returns what its Welcome says.
fn load_save_of(rig: &mut Rig, earlier: Peer) -> (Peer, Welcome) {
    let resume = Some(Resume {
        world: WORLD,
        stream: rig.heard(earlier).welcome().stream,
        acknowledged: 0,
        offset: None,
    });
    let hello = Hello {
        resume,
        ..hello(1, &[])
    };
    let peer = join_with(rig, hello, None, 0);
    (peer, rig.heard(peer).welcome().clone())
}

fn with_a_player() -> (Rig, Peer) {
    let mut rig = Rig::new(Config::default());
    let first = join_with(&mut rig, hello(1, &[]), None, 0);
    (rig, first)
}

#[test]
fn no_mark_of_an_erased_connection_is_given_out_again() {
    let mut marks = BTreeSet::new();
    // The first history goes on in its term, and each rollback begins another.
    for term in [None, Some(20), Some(21)] {
        let (mut rig, first) = with_a_player();
        term.into_iter().for_each(|term| rig.begin_term(term));
        for _ in 0..4 {
            let mark = load_save_of(&mut rig, first).1.mark;
            assert!((2..1 << 32).contains(&mark), "{mark} is no mark of an SDK");
            assert!(marks.insert(mark), "{mark} was given out twice");
        }
    }
}

#[test]
fn an_outcome_keeps_its_connections_mark_through_a_failover() {
    let (mut rig, first) = with_a_player();
    let (second, own) = load_save_of(&mut rig, first);
    rig.request(second, rig.writing(1, vec![1]));
    rig.run_ms(3);
    rig.begin_term(20);
    assert_eq!(load_save_of(&mut rig, first).1.marks, [own.mark]);
}
