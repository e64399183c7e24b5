//! A subscribed query that cannot be served is suspended, and comes back when it can.

use crate::rig::{NOTES, Peer, Rig, hello, standing};
use crate::{armoury, game};
use worldkeep_logic::native_module;
use worldkeep_protocol::*;
use worldkeep_schema::{Codec, Reader, Value};
use worldkeep_sessions::{Config, ViewsConfig};

const FIRST_NOTE: &str = "SELECT * FROM note WHERE id = 0";

fn join(rig: &mut Rig, queries: &[&str]) -> Peer {
    rig.join(standing(1, queries))
}

/// What a connection has heard of its queries.
fn story(rig: &Rig, peer: Peer) -> Vec<String> {
    let line = |message: ServerMessage| match message {
        ServerMessage::Block(block, _) => {
            Some(if block.reset { "snapshot" } else { "rows" }.into())
        }
        ServerMessage::QueriesSuspended(errors) => {
            let ids = errors.iter().map(|error| error.query.unwrap().0);
            Some(format!("without {:?}", Vec::from_iter(ids)))
        }
        ServerMessage::QueryRestored(id) => Some(format!("restored {}", id.0)),
        ServerMessage::ChangeRefused(_) => Some("refused".into()),
        ServerMessage::Close(_) => Some("closed".into()),
        _ => None,
    };
    (rig.heard(peer).messages.into_iter().filter_map(line)).collect()
}

fn fill(rig: &mut Rig, count: u32) {
    let writer = rig.join(hello(2, &[]));
    let call = rig.world().schema().call_named("fill").unwrap().id;
    let arguments = game::Fill { first: 0, count }.to_bytes();
    rig.request(writer, Action::Call { call, arguments });
    rig.run_ms(3);
}

fn change(rig: &mut Rig, peer: Peer, drop: &[u32]) {
    let (drop, set) = (drop.iter().copied().map(QueryId).collect(), Vec::new());
    rig.send(peer, &ClientMessage::Change(QueryChange { drop, set }));
    rig.run_ms(3);
}

#[test]
fn queries_that_do_not_fit_in_one_snapshot_follow_it() {
    let mut rig = Rig::new(Config::default());
    let writer = rig.join(hello(2, &[]));
    (0..600).for_each(|id| rig.write(writer, id, 30_000));
    let part = |from| format!("SELECT * FROM note WHERE id BETWEEN {from} AND {from} + 194");
    let parts = [0, 195, 390, 585].map(part);
    let peer = join(&mut rig, &parts.each_ref().map(String::as_str));
    rig.run_ms(2000);
    let expected = [
        "without [2, 3]",
        "snapshot",
        "restored 2",
        "rows",
        "restored 3",
        "rows",
    ];
    assert_eq!(story(&rig, peer), expected);
}

#[test]
fn a_query_that_outgrows_a_limit_is_suspended_alone() {
    let views = ViewsConfig {
        rows_max: 10,
        ..ViewsConfig::default()
    };
    let mut rig = Rig::with_views(Config::default(), views);
    let new = join(&mut rig, &[NOTES, FIRST_NOTE]);
    fill(&mut rig, 11);
    rig.run_ms(3000);
    assert_eq!(story(&rig, new), ["snapshot", "without [0]", "snapshot"]);
    let writer = rig.join(hello(4, &[]));
    rig.write(writer, 0, 2);
    assert_eq!(
        rig.heard(new).transactions.last(),
        Some(&rig.world().offset())
    );
}

#[test]
fn a_hello_is_refused_whole_only_if_it_has_new_queries() {
    let mut rig = Rig::new(Config::default());
    let queries = ["SELECT * FROM nowhere", NOTES, "nonsense"];
    let standing = join(&mut rig, &queries);
    assert_eq!(story(&rig, standing), ["without [0, 2]", "snapshot"]);
    let fresh = rig.join(hello(1, &queries));
    assert_eq!(story(&rig, fresh), ["closed"]);
}

#[test]
fn a_query_that_another_node_suspended_is_tried_at_once() {
    let mut rig = Rig::new(Config::default());
    let peer = rig.join(Hello {
        suspended: vec![QueryId(1)],
        ..standing(1, &[FIRST_NOTE, NOTES])
    });
    assert_eq!(story(&rig, peer), ["snapshot", "restored 1", "rows"]);
}

#[test]
fn a_query_can_be_dropped_however_large_it_has_grown_and_never_comes_back() {
    let views = ViewsConfig {
        brief_work: 1000,
        ..ViewsConfig::default()
    };
    let mut rig = Rig::with_views(Config::default(), views);
    let peer = join(&mut rig, &[NOTES, FIRST_NOTE]);
    let writer = rig.join(hello(2, &[]));
    (0..1700).for_each(|id| rig.write(writer, id, 30_000));
    assert_eq!(rig.rows("note"), 1700);
    change(&mut rig, peer, &[0]);
    rig.run_ms(1100);
    assert_eq!(
        story(&rig, peer),
        ["snapshot", "without [0]", "snapshot", "rows"]
    );
}

const SHOUTS: &str = "SELECT * FROM shout";

fn shouting() -> Rig {
    let views = ViewsConfig {
        rows_max: 10,
        ..ViewsConfig::default()
    };
    let mut rig = Rig::with_views(Config::default(), views);
    rig.publish(native_module(&armoury::shouting::MODULE).to_vec());
    rig
}

fn shout(rig: &mut Rig, loudness: u64, notes: u32) {
    let writer = rig.join(hello(2, &[]));
    let call = rig
        .world()
        .schema()
        .call_named("shout_and_fill")
        .unwrap()
        .id;
    let arguments = (loudness, notes).to_bytes();
    rig.request(writer, Action::Call { call, arguments });
    rig.run_ms(3);
}

/// The snapshots must hold no rows.
fn shouts_in_snapshots(rig: &Rig, peer: Peer) -> Vec<u64> {
    let mut shouts = Vec::new();
    for message in rig.heard(peer).messages {
        if let ServerMessage::Block(_, operations) = message {
            let mut reader = Reader::new(&operations);
            while !reader.is_empty() {
                assert!(matches!(
                    ops::read_item(&mut reader),
                    Ok(ops::Item::Event(_))
                ));
                shouts.push(u64::decode(&mut reader).unwrap());
            }
        }
    }
    shouts
}

#[test]
fn a_login_gets_the_events_of_its_connect_hook_and_all_since() {
    let mut rig = shouting();
    let greetings = "SELECT * FROM greeting";
    let peers = [(); 3].map(|()| rig.connect());
    (1..)
        .zip(peers)
        .for_each(|(n, it)| rig.send(it, &ClientMessage::Hello(hello(n, &[greetings]))));
    rig.run_ms(3);
    assert_eq!(
        peers.map(|it| shouts_in_snapshots(&rig, it)),
        [&[1, 2, 3][..], &[2, 3], &[3]]
    );
}

/// A client that has left its stream, as a twin does, greets like one that never had a cache.
#[test]
fn a_snapshot_on_a_new_stream_does_not_claim_to_have_all_events() {
    let mut rig = shouting();
    let first = rig.join(hello(1, &[SHOUTS]));
    rig.hang_up(first);
    shout(&mut rig, 7, 0);
    let second = rig.join(hello(1, &[SHOUTS]));
    assert!(shouts_in_snapshots(&rig, second).is_empty());
    let claims = (rig.heard(second).messages.into_iter()).filter_map(|it| match it {
        ServerMessage::Block(block, _) => Some(block.has_all_events),
        _ => None,
    });
    assert_eq!(Vec::from_iter(claims), [false]);
}

#[test]
fn the_commit_that_suspends_a_query_still_brings_the_others_their_events_once() {
    let mut rig = shouting();
    let loud = "SELECT * FROM shout WHERE loudness > 5";
    let both = join(&mut rig, &[NOTES, SHOUTS, loud]);
    let quiet = "SELECT * FROM shout WHERE loudness < 5";
    let other = join(&mut rig, &[NOTES, quiet]);
    shout(&mut rig, 7, 11);
    assert_eq!(story(&rig, both), ["snapshot", "without [0]", "snapshot"]);
    assert_eq!(shouts_in_snapshots(&rig, both), [7]);
    assert!(shouts_in_snapshots(&rig, other).is_empty());
}

/// Its player hears one shout, misses three, of which the second writes `notes`, and comes back.
fn resume_after_shouts(hello: Hello, notes: u32) -> (Rig, Peer) {
    let mut rig = shouting();
    let first = rig.join(hello.clone());
    shout(&mut rig, 1, 0);
    rig.run_ms(100);
    let heard = rig.heard(first);
    rig.hang_up(first);
    for (loudness, notes) in [(2, 0), (3, notes), (4, 0)] {
        shout(&mut rig, loudness, notes);
    }
    let resume = Some(Resume {
        world: heard.welcome().world,
        stream: heard.welcome().stream,
        acknowledged: 0,
        offset: Some(heard.offset),
    });
    let peer = rig.join(Hello { resume, ..hello });
    (rig, peer)
}

#[test]
fn a_cache_from_another_build_is_replaced_without_losing_events() {
    let hello = Hello {
        build: 7,
        ..standing(1, &[SHOUTS])
    };
    let (rig, peer) = resume_after_shouts(hello, 0);
    assert_eq!(story(&rig, peer), ["snapshot"]);
    assert_eq!(shouts_in_snapshots(&rig, peer), [2, 3, 4]);
}

#[test]
fn a_resume_that_one_query_spoils_still_brings_the_others_their_events() {
    // It overflows once there is a tenth note.
    let spoilt = "SELECT n.* FROM note n JOIN note me ON n.id > me.id * 1e308 WHERE me.id = 10";
    let (rig, peer) = resume_after_shouts(standing(1, &[spoilt, SHOUTS]), 11);
    assert_eq!(story(&rig, peer), ["without [0]", "snapshot"]);
    assert_eq!(shouts_in_snapshots(&rig, peer), [2, 3, 4]);
}

#[test]
fn a_variant_may_be_given_only_by_name() {
    let mut rig = Rig::new(Config::default());
    rig.publish(native_module(&armoury::first::MODULE).to_vec());
    let sword = Value::Enum(0, Box::new(Value::Struct(Vec::new())));
    let asking = |kind: &Value| {
        Query::new("SELECT * FROM item WHERE kind = :kind").bind("kind", kind.clone())
    };
    let greeting = |kind| Hello {
        queries: vec![(QueryId(0), asking(kind))],
        ..hello(1, &[])
    };
    let name = Value::from("Sword");
    for (kind, expected) in [(&name, "snapshot"), (&sword, "closed")] {
        let peer = rig.join(greeting(kind));
        assert_eq!(story(&rig, peer), [expected]);
    }
}
