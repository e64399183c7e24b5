//! One player must be sent the same bytes, and be charged the same, in two worlds that differ only in
//! rows hidden from her, while other players watch those rows.

use super::seeds;
use super::two_worlds::PLAYER;
use crate::row;
use crate::stage::{ADMIN, Stage, Writes, connection, identity};
use crate::tables::{numbers, schema, table};
use fastrand::Rng;
use std::collections::BTreeMap;
use worldkeep_protocol::{Query, QueryId};
use worldkeep_schema::{Schema, Type, Value};
use worldkeep_state::Migration;
use worldkeep_views::{Has, Limits};

const FACES: u32 = 12;
const LOTS: u32 = 12;
/// The lots below this are open for good, so a bid for one shows nothing.
const OPEN_LOTS: u32 = 6;
/// Each player has her own `:n`, which changes no row. So she shares groups with others, and only some topics.
const QUERIES: [&str; 16] = [
    "SELECT * FROM card",
    "SELECT * FROM lot",
    "SELECT * FROM face WHERE id < 5",
    "SELECT * FROM face WHERE id IN (SELECT face FROM card WHERE id <> :n)",
    "SELECT * FROM face WHERE id IN (SELECT face FROM token)",
    "SELECT * FROM face WHERE id NOT IN (SELECT face FROM token)",
    "SELECT * FROM face WHERE id IN (SELECT face FROM token) ORDER BY worth, id LIMIT 2",
    "SELECT * FROM face WHERE worth <> :n ORDER BY worth, id LIMIT 4",
    "SELECT * FROM face WHERE id IN (SELECT face FROM entry WHERE id <> :n)",
    "SELECT f.* FROM face f JOIN game g ON f.id < g.turn % 2 * 100 WHERE g.id = 1",
    "SELECT f.* FROM face f JOIN game g ON f.worth BETWEEN g.turn - 1 AND g.turn + 1 WHERE g.id = 1",
    "SELECT t.* FROM token t JOIN entry e ON e.face = t.face WHERE e.deck = 1 AND e.id <> :n",
    "SELECT t.* FROM token t JOIN entry e ON e.face = t.face WHERE e.id <> :n",
    "SELECT l.* FROM lot l JOIN game g ON l.id >= g.turn WHERE g.id = 1",
    "SELECT COUNT(*) FROM face WHERE worth < 3 AND id <> :n",
    "SELECT COUNT(*) FROM face WHERE id IN (SELECT face FROM token)",
];

/// How many hidden cards the two worlds write.
#[derive(Clone, Copy, Debug, PartialEq)]
enum HiddenWrites {
    AnyNumber,
    AsMany,
}

/// What ends the player's queries. With the second they have outlines of their own, so that she answers alone
/// for the topics to which her hidden rows lead.
const ENDINGS: [&str; 2] = ["", ";"];

type Play = (u64, HiddenWrites, &'static str);

fn game(rng: &mut Rng, hidden: HiddenWrites) -> Schema {
    let mut columns = vec![
        ("id", Type::U32),
        ("owner", Type::Identity),
        ("face", Type::U32),
        ("is_up", Type::Bool),
    ];
    columns.extend((hidden == HiddenWrites::AsMany).then_some(("stamp", Type::U32)));
    let held = |name| table(name, &columns).hashed("owner").hashed("face");
    let face = numbers("face", "id worth").hashed("worth");
    schema([
        if rng.bool() {
            face.ordered("worth")
        } else {
            face
        },
        numbers("game", "id turn"),
        numbers("entry", "id deck face")
            .hashed("deck")
            .hashed("face"),
        held("card").rule("owner = :viewer OR is_up"),
        held("token").rule("owner = :viewer"),
        numbers("lot", "id open price").rule("open = 1 OR id IN (SELECT lot FROM bid)"),
        numbers("bid", "id lot").hashed("lot").private(),
    ])
}

fn query(rng: &mut Rng, (client, ending): (u32, &str), id: u32) -> Query {
    let text = rng.choice(QUERIES).unwrap();
    let is_list = text.contains("COUNT") || rng.u8(..4) == 0;
    let text = [text, ending].concat();
    Query {
        list: is_list.then_some(id as u16),
        ..Query::new(text).bind("n", 1000 + client)
    }
}

fn write(
    writes: &mut Writes,
    [shared, own]: [&mut Rng; 2],
    (others, hidden): (&[u32], HiddenWrites),
) {
    let offset = writes.0.world().offset().0 as u32;
    let stamped = |row: Vec<Value>, stamp: u32| match hidden {
        HiddenWrites::AnyNumber => row,
        HiddenWrites::AsMany => [row, row![stamp]].concat(),
    };
    for turn in 0..shared.u8(1..8) {
        let (id, face) = (shared.u32(..4), shared.u32(..FACES));
        let held = shared.choice(["card", "token"]).unwrap();
        match shared.u8(..12) {
            0 => writes.put("face", row![face, shared.u32(..6)]),
            1 | 2 => writes.put("game", row![1, shared.u32(1..6)]),
            3 | 4 => writes.put("entry", row![id, shared.u32(..2), face]),
            5 => writes.put(
                held,
                stamped(row![id, identity(PLAYER), face, shared.bool()], 0),
            ),
            6 => writes.put("bid", row![id, shared.u32(OPEN_LOTS..LOTS)]),
            7 => writes.put("bid", row![10 + id, own.u32(..OPEN_LOTS)]),
            _ => {
                let owner = identity(*own.choice(others).unwrap());
                let id = match hidden {
                    HiddenWrites::AnyNumber => own.u32(10..30),
                    HiddenWrites::AsMany => 10 + 8 * own.u32(..3) + u32::from(turn),
                };
                writes.put(
                    held,
                    stamped(row![id, owner, own.u32(..FACES), false], offset),
                );
            }
        }
    }
    // Two lots are shown or hidden together. While they are hidden, either may have another price.
    if shared.u8(..4) == 0 {
        let is_shown = shared.bool();
        for lot in [LOTS, LOTS + 1] {
            writes.put("bid", row![100 + lot, if is_shown { lot } else { 99 }]);
            writes.put("lot", row![lot, 0, if is_shown { 0 } else { own.u32(..2) }]);
        }
    }
}

/// All that the player is sent, step by step, and what each commit charges her.
fn play((seed, hidden, ending): Play, hidden_seed: u64, first_other: u32) -> [Vec<String>; 2] {
    let mut shared = Rng::with_seed(seed);
    let limits = Limits {
        paced: false,
        brief_work: shared.choice([300, 20_000]).unwrap(),
        ..Limits::default()
    };
    let (shared, own) = (&mut shared, &mut Rng::with_seed(hidden_seed));
    let stage = &mut Stage::limited(game(shared, hidden), limits);
    let others = &Vec::from_iter(first_other..first_other + shared.choice([3, 60]).unwrap());
    stage.put("game", row![1, 1]);
    stage.fill("face", FACES, |n| row![n, n % 6]);
    stage.fill("lot", LOTS + 2, |n| row![n, u32::from(n < OPEN_LOTS), 0]);
    for (&client, id) in others.iter().flat_map(|it| (0..5).map(move |id| (it, id))) {
        stage
            .set(client, id, query(shared, (client, ""), id))
            .unwrap();
    }
    let (mut sent, mut charged, mut queries) = (Vec::new(), Vec::new(), BTreeMap::new());
    stage.connect(PLAYER, &[]);
    for _ in 0..60 {
        let work = stage.views.work_for_none_but(connection(PLAYER));
        let step = match shared.u8(..16) {
            0..3 => {
                let id = shared.u32(..3);
                let query = query(shared, (PLAYER, ending), id);
                queries.insert(QueryId(id), query.clone());
                format!("{:?}", stage.set(PLAYER, id, query))
            }
            3 => {
                stage.publish(Migration::new(&game(shared, hidden)), |it| {
                    write(it, [shared, own], (others, hidden))
                });
                // Another index on `worth` has the queries with a range on it planned again.
                let mut behind = Vec::from_iter(stage.evicted.iter().map(|it| it.0));
                behind.sort_unstable();
                stage.catch_up();
                format!("a publish that leaves {behind:?} behind")
            }
            4 if limits.brief_work > 300 => {
                let (cache, from) = (stage.disconnect(PLAYER), stage.world.offset());
                (0..3).for_each(|_| stage.commit(|it| write(it, [shared, own], (others, hidden))));
                let queries = Vec::from_iter(queries.clone());
                stage
                    .arrive(PLAYER, &queries, (Has::Cache(from), true))
                    .unwrap();
                stage.caches.insert(PLAYER, cache);
                format!("{:?}", stage.settle(PLAYER, |_| {}))
            }
            _ => {
                stage.commit(|it| write(it, [shared, own], (others, hidden)));
                // A rule's own join is work for all its viewers, and bids differ.
                if queries.values().all(|it| !it.text.contains("lot")) {
                    let work = stage
                        .views
                        .work_for_none_but(connection(PLAYER))
                        .abs_diff(work);
                    charged.push(format!("{work} for {queries:?}"));
                }
                "a commit".to_owned()
            }
        };
        assert_eq!(stage.evicted, []);
        let cache = &stage.caches[&PLAYER];
        sent.push(format!("{step} brings {:?} for {queries:?}", cache.ops));
        let mut alone = stage.afresh();
        alone.connect(PLAYER, &Vec::from_iter(queries.clone()));
        assert_eq!(cache.rows(), alone.caches[&PLAYER].rows(), "seed {seed}");
    }
    [sent, charged]
}

/// The first step at which the two worlds differ.
fn difference(which: Play, part: usize, first_other: u32) -> Option<(String, String)> {
    let [left, right] =
        [1, 2].map(|it| play(which, !which.0 ^ it << 32, first_other)[part].clone());
    assert_eq!(left.len(), right.len());
    left.into_iter()
        .zip(right)
        .find(|(left, right)| left != right)
}

fn plays() -> impl Iterator<Item = Play> {
    let workloads =
        seeds(100).flat_map(|it| [(it, HiddenWrites::AnyNumber), (it, HiddenWrites::AsMany)]);
    workloads.flat_map(|(seed, hidden)| ENDINGS.map(|ending| (seed, hidden, ending)))
}

#[test]
fn rows_that_others_watch_change_no_byte_that_a_player_is_sent() {
    for play in plays() {
        assert_eq!(difference(play, 0, ADMIN), None, "{play:?}");
    }
}

fn different_charges(play: Play) -> Option<[u32; 2]> {
    // The loads know no administrator, so they would take a topic that she shares with one for hers alone.
    let (left, right) = difference(play, 1, ADMIN + 1)?;
    println!("{left}");
    Some([left, right].map(|it| it.split(' ').next().unwrap().parse().unwrap()))
}

#[test]
fn rows_that_others_watch_change_nothing_that_a_player_is_charged() {
    for play in plays() {
        assert_eq!(different_charges(play), None, "{play:?}");
    }
}

/// In one world of each of these, another player comes to share one of her topics.
#[test]
fn sharing_a_topic_in_one_world_changes_no_charge() {
    for ending in ENDINGS {
        let found =
            [39, 1110, 1226, 1336].map(|it| different_charges((it, HiddenWrites::AsMany, ending)));
        assert_eq!(found, [None; 4]);
    }
}

/// What the player is sent each time that all come back, in turns and while a crowd waits.
fn play_crowds(seed: u64, hidden_seed: u64) -> Vec<String> {
    let (shared, own) = (&mut Rng::with_seed(seed), &mut Rng::with_seed(hidden_seed));
    let hidden = HiddenWrites::AnyNumber;
    let stage = &mut Stage::new(game(shared, hidden));
    let others = &Vec::from_iter(ADMIN..ADMIN + 20);
    stage.put("game", row![1, 1]);
    stage.fill("face", 40 * FACES, |n| row![n, n % 6]);
    stage.fill("lot", LOTS + 2, |n| row![n, u32::from(n < OPEN_LOTS), 0]);
    let mut clients = Vec::from_iter(others.iter().chain([&PLAYER]).map(|&client| {
        let queries = (0..5).map(|id| (QueryId(id), query(shared, (client, ""), id)));
        (client, Vec::from_iter(queries))
    }));
    (clients.iter()).for_each(|(client, queries)| _ = stage.connect(*client, queries));
    let mut sent = Vec::new();
    for _ in 0..8 {
        let mut away = BTreeMap::new();
        shared.shuffle(&mut clients);
        for (client, _) in &clients {
            away.insert(*client, (stage.world.offset(), stage.disconnect(*client)));
            stage.commit(|it| write(it, [shared, own], (others, hidden)));
            stage.catch_up();
        }
        shared.shuffle(&mut clients);
        stage.waiting = shared.choice([0, 500, 5000]).unwrap();
        for (client, queries) in &clients {
            let (from, cache) = away.remove(client).unwrap();
            stage
                .arrive(*client, queries, (Has::Cache(from), true))
                .unwrap();
            stage.caches.insert(*client, cache);
            let updates = stage.settle(*client, |_| {});
            sent.extend((*client == PLAYER).then(|| format!("{updates:?}")));
        }
    }
    sent
}

#[test]
fn what_a_crowd_is_sent_of_hidden_rows_changes_no_byte_of_a_players_return() {
    let mut counts = [0; 2];
    for seed in seeds(30) {
        let [left, right] = [1, 2].map(|it| play_crowds(seed, !seed ^ it << 32));
        assert_eq!(left, right, "seed {seed}");
        (left.iter()).for_each(|it| counts[usize::from(it.starts_with("[Resumed"))] += 1);
    }
    assert!(
        counts.iter().all(|&it| it >= seeds(30).count()),
        "{counts:?}"
    );
}
