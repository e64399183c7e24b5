//! Clients fall behind and catch up at random, and must never hear of an offset whose transactions they lack.

use crate::game::{self, Fill};
use crate::long_reads::{blocks, slow_machine};
use crate::rig::{Peer, Rig, hello};
use fastrand::Rng;
use std::time::Duration;
use worldkeep_logic::native_module;
use worldkeep_protocol::*;
use worldkeep_schema::{Codec, Offset};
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
    let delta_batch_bytes_max = 256 << 10;
    Rig::with_views(
        Config {
            delta_batch_bytes_max,
            ..config
        },
        views,
    )
}

/// As a node does with a backlog, it polls after each part.
fn apply_a_part(rig: &mut Rig) {
    let records = rig.unapplied.get_or_insert_default();
    let taken = rig.committed.apply_while_room(records).unwrap();
    records.drain(..taken.bytes);
    rig.turn();
}

/// It has had every transaction of `all` but those that a snapshot stood for.
fn assert_nothing_is_skipped(rig: &Rig, peer: Peer, all: &[Offset]) {
    let (heard, blocks) = (rig.heard(peer), blocks(rig, peer));
    let told = heard.messages.iter().filter_map(|it| match it {
        ServerMessage::Progress(offset) => Some(*offset),
        ServerMessage::Block(block, _) => Some(block.offset),
        _ => None,
    });
    let told = std::collections::BTreeSet::from_iter(told.chain(heard.transactions.clone()));
    for offset in all.iter().filter(|it| !heard.transactions.contains(it)) {
        let next = told.range(offset..).next().expect("it has caught up");
        let is_snapshot = blocks.iter().any(|it| it.reset && it.offset == *next);
        assert!(is_snapshot, "it was told of {next} without {offset}");
    }
}

fn play(seed: u64) {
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
    let mut calls = [0; 3];
    for step in 0..300 {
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
            1 => rig.clock.now = rig.clock.now + Duration::from_millis(300),
            2 => rig.run_ms(30),
            3 if step % 4 == 0 => {
                let publish = Publish::new(native_module(&game::MODULE).to_vec());
                rig.request(author, Action::Publish(publish));
            }
            4..22 => {
                rig.request(players[caller], rig.writing(0, vec![rng.u8(..2); bytes]));
                calls[caller] += 1;
            }
            _ => apply_a_part(&mut rig),
        }
    }
    rig.committed.apply(&rig.unapplied.take().unwrap()).unwrap();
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
}

#[test]
fn no_client_hears_of_an_offset_whose_transactions_it_lacks() {
    (0..8).for_each(play);
}
