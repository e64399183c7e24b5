//! Clients fall behind and catch up at random, and must never hear of an offset whose transactions they lack.

use crate::game::{self, Fill};
use crate::long_reads::{blocks, slow_machine};
use crate::rig::{Peer, Rig, hello};
use fastrand::Rng;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;
use worldkeep_logic::native_module;
use worldkeep_protocol::*;
use worldkeep_schema::{Codec, Offset, Outcome, RequestId};
use worldkeep_sessions::{Config, ViewsConfig};

const FIRST_NOTE: &str = "SELECT * FROM note WHERE id = 0";
const FOLLOWER: &str = "SELECT n.* FROM note n JOIN note me ON n.text = me.text WHERE me.id = 0";

fn random_rig(rng: &mut Rng) -> Rig {
    let views = ViewsConfig {
        commit_work_max: rng.choice([10, 100_000]).unwrap(),
        brief_work: rng.choice([400, 20_000]).unwrap(),
        history_bytes_max: rng.choice([2000, 32 << 20]).unwrap(),
        ..ViewsConfig::default()
    };
    let config = rng.choice([slow_machine(), Config::default()]).unwrap();
    Rig::with_views(config, views)
}

/// As a node does, it applies batches until the connection group has enough to read.
fn apply_a_part(rig: &mut Rig, backlog: &mut VecDeque<Vec<u8>>) {
    while let Some(records) = backlog.front_mut() {
        let taken = rig.committed.apply_while_room(records).unwrap();
        records.drain(..taken.bytes);
        if backlog.pop_front_if(|it| it.is_empty()).is_none() {
            return;
        }
    }
}

/// It has had every transaction of `all` but those that a snapshot stood for.
fn assert_nothing_is_skipped(rig: &Rig, peer: Peer, all: &[Offset]) {
    let (heard, blocks) = (rig.heard(peer), blocks(rig, peer));
    let told = heard.messages.iter().filter_map(|it| match it {
        ServerMessage::Progress(offset) => Some(*offset),
        ServerMessage::Block(block, _) => Some(block.offset),
        _ => None,
    });
    let told = BTreeSet::from_iter(told.chain(heard.transactions.clone()));
    for offset in all.iter().filter(|it| !heard.transactions.contains(it)) {
        let next = told.range(offset..).next().expect("it has caught up");
        let is_snapshot = blocks.iter().any(|it| it.reset && it.offset == *next);
        assert!(is_snapshot, "it was told of {next} without {offset}");
    }
}

/// Each look-up has one answer, which names no commit beyond the offset that was announced.
fn assert_look_ups_follow_their_offsets(rig: &Rig, peer: Peer, asked: usize) {
    let heard = rig.heard(peer);
    assert_eq!(heard.found.len(), asked);
    for (announced, found) in heard.found {
        if let Found::Outcome(Outcome::Committed { offset, .. }) = found {
            assert!(offset <= announced, "{offset} came at {announced}");
        }
    }
}

fn play(seed: u64, looks_up: bool) {
    let mut rng = Rng::with_seed(seed);
    let mut rig = random_rig(&mut rng);
    let author = rig.join(hello(0, &[FIRST_NOTE]));
    let call = rig.world().schema().call_named("fill").unwrap().id;
    let arguments = Fill {
        first: 0,
        count: 500,
    }
    .to_bytes();
    rig.request(author, Action::Call { call, arguments });
    let players = [1, 1, 2].map(|player| rig.join(hello(player, &[FIRST_NOTE, FOLLOWER])));
    rig.run_ms(200);
    let (mut calls, mut backlog) = ([0; 3], VecDeque::new());
    let mut asked = 0;
    for step in 0..300 {
        if looks_up && step % 3 == 0 {
            // The first two are one player's.
            let heard = rig.heard(players[0]);
            let (stream, sequence) = (heard.welcome().stream, heard.outcomes.len().max(1) as u64);
            rig.send(
                players[1],
                &ClientMessage::Lookup(RequestId { stream, sequence }),
            );
            asked += 1;
        }
        backlog.extend(rig.unapplied.replace(Vec::new()));
        let (caller, bytes) = (rng.usize(..3), if rng.u8(..8) == 0 { 40_000 } else { 1 });
        match rng.u8(..40) {
            0 => {
                let text = format!("{FOLLOWER} AND n.id <> {}", step + 1);
                let (drop, set) = (Vec::new(), vec![(QueryId(1), Query::new(text))]);
                rig.send(
                    players[caller],
                    &ClientMessage::Change(QueryChange { drop, set }),
                );
            }
            1 | 2 => rig.run_ms(30),
            3 if step % 4 == 0 => {
                let publish = Publish::new(native_module(&game::MODULE).to_vec());
                rig.request(author, Action::Publish(publish));
            }
            4..22 => {
                rig.request(players[caller], rig.writing(0, vec![rng.u8(..2); bytes]));
                calls[caller] += 1;
            }
            22..34 => rig.run_ms(1),
            _ => {
                apply_a_part(&mut rig, &mut backlog);
                rig.clock.now = rig.clock.now + Duration::from_millis(rng.u64(..300));
                rig.turn();
            }
        }
    }
    for records in backlog.into_iter().chain(rig.unapplied.take()) {
        rig.committed.apply(&records).unwrap();
    }
    rig.run_ms(8000);
    let heard = rig.heard(author);
    let mut all = heard.transactions;
    // Its publishes wrote no row.
    all.retain(|it| !heard.own_transactions.contains(it));
    for (peer, calls) in players.into_iter().zip(calls) {
        assert_eq!(rig.heard(peer).close_reason(), None);
        assert_nothing_is_skipped(&rig, peer, &all);
        assert_eq!(rig.heard(peer).outcomes.len(), calls);
    }
    assert_look_ups_follow_their_offsets(&rig, players[1], asked);
}

#[test]
fn no_client_hears_of_an_offset_whose_transactions_it_lacks() {
    (0..8).for_each(|seed| play(seed, false));
}

#[test]
fn no_look_up_tells_of_a_commit_beyond_its_clients_offset() {
    (0..8).for_each(|seed| play(seed, true));
}
