//! Clients of release 0.1.0 that share a save.

use crate::rig::{Peer, Rig, WORLD, hello};
use worldkeep_protocol::*;
use worldkeep_schema::Offset;
use worldkeep_sessions::Config;

fn last_hash(rig: &Rig, peer: Peer) -> u64 {
    let heard = rig.heard(peer);
    let hash = heard
        .messages
        .iter()
        .rev()
        .find_map(|message| match message {
            ServerMessage::Schema { hash, .. } => Some(*hash),
            _ => None,
        });
    hash.unwrap()
}

/// As the client of `peer` comes back if it has had no outcome.
fn come_back(rig: &mut Rig, peer: Peer) -> Peer {
    let (hash, offset) = (last_hash(rig, peer), rig.heard(peer).offset);
    join(rig, peer, hash, Some(offset))
}

fn load_save_of(rig: &mut Rig, peer: Peer) -> Peer {
    join(rig, peer, 0, None)
}

fn join(rig: &mut Rig, earlier: Peer, schema_hash: u64, offset: Option<Offset>) -> Peer {
    let resume = Some(Resume {
        world: WORLD,
        stream: rig.heard(earlier).welcome().stream,
        acknowledged: 0,
        offset,
    });
    rig.join(Hello {
        resume,
        schema_hash,
        ..hello(1, &[])
    })
}

fn call(rig: &mut Rig, peer: Peer) {
    rig.request(peer, rig.writing(1, vec![1]));
    rig.run_ms(3);
}

#[test]
fn a_tab_is_not_given_the_outcome_of_its_twins_call() {
    for reconnects in 0..3 {
        let mut rig = Rig::new(Config::default());
        let first = rig.join(hello(1, &[]));
        let tab = (0..reconnects).fold(first, |tab, _| come_back(&mut rig, tab));
        let twin = load_save_of(&mut rig, tab);
        call(&mut rig, twin);
        let tab = come_back(&mut rig, tab);
        // The SDKs finish a call as unknown if the Welcome counts it as acknowledged.
        assert_eq!(rig.heard(tab).welcome().acknowledged, 1);
        assert_eq!(rig.heard(tab).outcomes, []);
    }
}

/// The node hears the same from a lone client that is reloaded twice, which therefore gets none either.
#[test]
fn a_reloaded_tab_is_not_given_the_outcome_of_its_twins_call() {
    for (tabs_reconnects, twins_reconnects) in [(0, 0), (2, 0), (0, 2), (2, 2)] {
        let mut rig = Rig::new(Config::default());
        let first = rig.join(hello(1, &[]));
        let tab = (0..tabs_reconnects).fold(first, |tab, _| come_back(&mut rig, tab));
        let twin = load_save_of(&mut rig, tab);
        let twin = (0..twins_reconnects).fold(twin, |twin, _| come_back(&mut rig, twin));
        call(&mut rig, twin);
        let tab = load_save_of(&mut rig, tab);
        assert_eq!(rig.heard(tab).welcome().acknowledged, 1);
        assert_eq!(rig.heard(tab).outcomes, []);
    }
}

#[test]
fn a_rust_client_is_not_given_the_outcome_of_a_twin_that_shares_its_config() {
    let mut rig = Rig::new(Config::default());
    let first = rig.join(hello(1, &[]));
    // A new client starts with the newest hash that any client of its `Config` was sent.
    let shared_hash = last_hash(&rig, first);
    let twin = join(&mut rig, first, shared_hash, None);
    call(&mut rig, twin);
    assert_eq!(rig.heard(twin).outcomes.len(), 1);
    let shared_hash = last_hash(&rig, twin);
    let reloaded = join(&mut rig, first, shared_hash, None);
    let outcomes = rig.heard(reloaded).outcomes;
    assert_eq!(outcomes, [], "it was given its twin's outcome");
}

#[test]
fn a_reloaded_twin_is_not_given_the_outcome_of_the_first_tabs_later_call() {
    for reconnects in 0..3 {
        let mut rig = Rig::new(Config::default());
        let first = rig.join(hello(1, &[]));
        let tab = (0..reconnects).fold(first, |tab, _| come_back(&mut rig, tab));
        let twin = load_save_of(&mut rig, tab);
        let tab = come_back(&mut rig, tab);
        let tab = come_back(&mut rig, tab);
        call(&mut rig, tab);
        let twin = load_save_of(&mut rig, twin);
        assert_eq!(rig.heard(twin).outcomes, []);
    }
}

#[test]
fn a_client_that_has_had_all_connections_gets_its_outcome_after_any_reloads() {
    for reconnects in 0..4 {
        let mut rig = Rig::new(Config::default());
        let first = rig.join(hello(1, &[]));
        let mut tab = (0..reconnects).fold(first, |tab, _| come_back(&mut rig, tab));
        call(&mut rig, tab);
        for _ in 0..3 {
            tab = load_save_of(&mut rig, tab);
            assert_eq!(rig.heard(tab).outcomes.len(), 1);
        }
    }
}

#[test]
fn a_reloaded_client_gets_its_outcome_after_reconnects() {
    let mut rig = Rig::new(Config::default());
    let first = rig.join(hello(1, &[]));
    let mut tab = load_save_of(&mut rig, first);
    call(&mut rig, tab);
    for _ in 0..3 {
        tab = come_back(&mut rig, tab);
        assert_eq!(rig.heard(tab).outcomes.len(), 1);
    }
}

#[test]
fn a_lone_client_gets_its_outcome_again_after_publishes_reconnects_and_a_reload() {
    let mut rig = Rig::new(Config::default());
    let first = rig.join(hello(1, &[]));
    let mut tab = come_back(&mut rig, first);
    call(&mut rig, tab);
    rig.publish(worldkeep_logic::native_module(&crate::armoury::first::MODULE).to_vec());
    for rejoin in [come_back, come_back, load_save_of, come_back] {
        tab = rejoin(&mut rig, tab);
        assert_eq!(rig.heard(tab).outcomes.len(), 1);
    }
}
