//! Clients of release 0.1.0 that share a save.

use crate::rig::{Peer, Rig, WORLD, hello};
use worldkeep_protocol::*;
use worldkeep_schema::Offset;
use worldkeep_sessions::Config;

/// As the client of `peer` comes back if it has had no outcome.
fn come_back(rig: &mut Rig, peer: Peer) -> Peer {
    let heard = rig.heard(peer);
    let hash = heard
        .messages
        .iter()
        .rev()
        .find_map(|message| match message {
            ServerMessage::Schema { hash, .. } => Some(*hash),
            _ => None,
        });
    join(rig, peer, hash.unwrap(), Some(heard.offset))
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

/// Expected to fail. The node hears the same as from a lone client that is reloaded twice.
#[test]
#[should_panic(expected = "its twin's outcome")]
fn a_reloaded_tab_is_not_given_the_outcome_of_its_twins_call() {
    let mut rig = Rig::new(Config::default());
    let tab = rig.join(hello(1, &[]));
    let twin = load_save_of(&mut rig, tab);
    call(&mut rig, twin);
    let tab = load_save_of(&mut rig, tab);
    assert_eq!(rig.heard(tab).outcomes, [], "it got its twin's outcome");
}

#[test]
fn a_lone_client_that_is_reloaded_twice_gets_its_outcome() {
    let mut rig = Rig::new(Config::default());
    let first = rig.join(hello(1, &[]));
    let second = load_save_of(&mut rig, first);
    call(&mut rig, second);
    let third = load_save_of(&mut rig, second);
    assert_eq!(rig.heard(third).welcome().acknowledged, 0);
    assert_eq!(rig.heard(third).outcomes.len(), 1);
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
