//! A replay goes in slices, so what it costs decides only how long it takes.

use crate::hidden::with_remainder;
use crate::row;
use crate::stage::{ADMIN, Stage, connection, identity};
use crate::tables::{Table, numbers, schema, table};
use worldkeep_protocol::{Query, QueryError, QueryId};
use worldkeep_schema::{Offset, Type};
use worldkeep_state::Migration;
use worldkeep_views::{Has, Limits, Need, Update, Views};

/// The number of transactions that are replayed, or `None` for a snapshot.
pub type Replayed = Result<Option<usize>, QueryError>;

/// Player 1 misses `gap` on a node that has no other client, and has resumed nobody. A replay that
/// has taken about 5 seconds' work is given up, as a node would.
pub fn resume_after(
    stage: &mut Stage,
    queries: &[Query],
    gap: impl FnOnce(&mut Stage),
) -> Replayed {
    resume_within(stage, (queries, 100_000_000), gap)
}

pub fn resume_within(
    stage: &mut Stage,
    (queries, work): (&[Query], usize),
    gap: impl FnOnce(&mut Stage),
) -> Replayed {
    stage.disconnect(1);
    (stage.views, stage.longest_slice) = (Views::new(&stage.world, Limits::default()), 0);
    let from = stage.world.offset();
    gap(stage);
    let set = Vec::from_iter((0..).map(QueryId).zip(queries.iter().cloned()));
    stage.arrive(1, &set, (Has::Cache(from), false))?;
    let mut updates = Vec::new();
    while updates.is_empty() && stage.views.work() < work {
        updates = stage.slice(1).0;
    }
    stage.disconnect(1);
    match &updates[..] {
        [Update::Refused(error)] => Err(error.clone()),
        [Update::Resumed(_), missed @ ..] => Ok(Some(missed.len())),
        _ => Ok(None),
    }
}

#[test]
fn a_view_that_follows_a_busy_row_is_replayed_in_linear_work() {
    let columns = [
        ("id", Type::U32),
        ("owner", Type::Identity),
        ("zone", Type::U32),
    ];
    let avatar = table("avatar", &columns).rule("owner = :viewer");
    let mut stage = Stage::new(schema([avatar, numbers("orc", "id zone").hashed("zone")]));
    stage.fill("orc", 4000, |n| row![n, n]);
    let near = "SELECT o.* FROM orc o JOIN avatar me ON o.zone = me.zone WHERE me.id = 0";
    let resumed = resume_after(&mut stage, &[Query::new(near)], |stage| {
        (0..4000).for_each(|zone| stage.put("avatar", row![0, identity(1), zone]));
    });
    assert_eq!(resumed, Ok(Some(4000)));
    assert!(stage.longest_slice < Limits::default().brief_work);
    assert!(stage.views.work() < 4000 * 500, "{}", stage.views.work());
}

#[test]
fn a_players_events_are_replayed_however_many_others_have() {
    let columns = [("target", Type::Identity), ("damage", Type::U32)];
    let hit = table("hit", &columns).events().rule("target = :viewer");
    let mut stage = Stage::new(schema([hit]));
    let own = Query::new("SELECT * FROM hit WHERE damage > 0");
    let resumed = resume_after(&mut stage, &[own], |stage| {
        stage.put("hit", row![identity(1), 5]);
        stage.fill("hit", 300_000, |_| row![identity(2), 5]);
        stage.put("hit", row![identity(1), 5]);
    });
    assert_eq!(resumed, Ok(Some(2)));
}

#[test]
fn a_replay_that_does_not_catch_up_in_time_becomes_a_snapshot() {
    let mut stage = with_remainder(numbers("card", "id pin shown"), numbers("tree", "id"));
    stage.fill("card", 100_000, |n| row![n, n, 0]);
    let from = stage.world.offset();
    stage.put("card", row![0, 0, 1]);
    let top = Query::new("SELECT * FROM card ORDER BY pin LIMIT 3");
    let set = [(QueryId(0), top)];
    stage.arrive(1, &set, (Has::Cache(from), false)).unwrap();
    assert_eq!(stage.slice(1).1, Need::CatchingUp);
    assert!(stage.views.give_up(connection(1), false));
    stage.caches.insert(1, Default::default());
    assert!(matches!(
        stage.settle(1, |_| {})[..],
        [Update::Snapshot { .. }]
    ));
    assert_eq!(stage.told(1), "+card 0 0 1");
}

#[test]
fn the_history_waits_for_a_replay_that_is_between_its_slices() {
    let limits = Limits {
        history_bytes_max: 200_000,
        brief_work: 100,
        ..Limits::default()
    };
    let mut stage = Stage::limited(schema([numbers("orc", "id step")]), limits);
    let from = stage.world.offset();
    (0..100).for_each(|step| stage.put("orc", row![0, step]));
    let set = [(QueryId(0), Query::new("SELECT * FROM orc WHERE id = 0"))];
    let mut steps = 0..6000;
    let commit = |stage: &mut Stage| (&mut steps).for_each(|step| stage.put("orc", row![1, step]));
    let resumed = stage.resume_while(1, (&set, from), commit).unwrap();
    assert_eq!(resumed.map(|it| it.transactions.len()), Some(100));
}

#[test]
fn unfinished_resumes_hold_no_more_together_than_their_node_has_room_for() {
    let resumed = |clients: u32, subscription_bytes_max| {
        let limits = Limits {
            subscription_bytes_max,
            ..Limits::default()
        };
        let mut stage = Stage::limited(schema([numbers("orc", "id step")]), limits);
        let from = stage.world.offset();
        (0..3000).for_each(|step| stage.put("orc", row![0, step]));
        let set = [(QueryId(0), Query::new("SELECT * FROM orc"))];
        let (mut waiting, mut resumed) = (Vec::from_iter(1..=clients), 0);
        for &client in &waiting {
            (stage.arrive(client, &set, (Has::Cache(from), false))).unwrap();
        }
        while !waiting.is_empty() {
            waiting.retain(|&client| {
                let (updates, need) = stage.slice(client);
                resumed += u32::from(matches!(updates.first(), Some(Update::Resumed(_))));
                need != Need::Nothing
            });
        }
        resumed
    };
    assert_eq!([resumed(24, usize::MAX), resumed(1, 4 << 20)], [24, 1]);
    let in_a_crowd = resumed(24, 4 << 20);
    assert!((1..=6).contains(&in_a_crowd), "{in_a_crowd}");
}

#[test]
fn a_storm_of_resumes_that_cannot_finish_does_not_all_wait_for_slices() {
    for commits in [1500, 3000, 40_000] {
        let mut stage = Stage::new(schema([numbers("orc", "id step")]));
        let from = stage.world.offset();
        (0..commits).for_each(|step| stage.put("orc", row![0, step]));
        let set = [(QueryId(0), Query::new("SELECT * FROM orc"))];
        let mut is_lined_up = |client| {
            stage
                .arrive(client, &set, (Has::Cache(from), false))
                .unwrap();
            stage.slice(client).1 != Need::Nothing
        };
        assert_eq!(
            (10..2000).filter(|&it| is_lined_up(it)).count(),
            256,
            "{commits}"
        );
        (10..2000).for_each(|client| _ = stage.disconnect(client));
        let recent = Offset(stage.world.offset().0 - 3);
        assert!(
            stage.resume(1, &set, recent).unwrap().is_some(),
            "the storm is over"
        );
    }
}

#[test]
fn a_crowd_gets_snapshots_only_if_its_resumes_take_longer() {
    for (rows, waiting, resumes) in [(1, 5000, false), (1, 10, true), (10_000, 5000, true)] {
        let mut stage = Stage::new(schema([numbers("orc", "id step")]));
        stage.fill("orc", rows, |n| row![n, 0]);
        let set = [(QueryId(0), Query::new("SELECT * FROM orc"))];
        (10..30).for_each(|client| _ = stage.connect(client, &set));
        let from = stage.world.offset();
        (1..100).for_each(|step| stage.put("orc", row![0, step]));
        stage.waiting = waiting;
        (30..50).for_each(|client| _ = stage.resume(client, &set, from).unwrap());
        assert_eq!(stage.resume(50, &set, from).unwrap().is_some(), resumes);
        stage.waiting = 0;
        assert_eq!(stage.resume(51, &set, from).unwrap().is_some(), resumes);
        assert!(stage.resume(52, &set, from.next()).unwrap().is_some());
    }
}

/// Who of a crowd gets a snapshot, if each commit also has so many events that nobody may see.
fn preferred_snapshots(hidden: u32) -> Vec<bool> {
    let whisper = numbers("whisper", "pin n").events().rule("pin < 1");
    let mut stage = Stage::new(schema([numbers("orc", "id step"), whisper]));
    stage.fill("orc", 500, |n| row![n, 0]);
    let texts = ["SELECT * FROM orc", "SELECT * FROM whisper"];
    let set = Vec::from_iter((0..).map(QueryId).zip(texts.map(Query::new)));
    for client in 10..50 {
        stage.connect(client, &set);
        stage.disconnect(client);
    }
    for step in 1..=100 {
        stage.commit(|writes| {
            writes.put("orc", row![0, step]);
            writes.put("whisper", row![0, step]);
            (0..hidden).for_each(|n| writes.put("whisper", row![1, n]));
        });
    }
    stage.waiting = 1000;
    let gets_snapshot = |missed: u32| {
        let (client, from) = (100 + missed, stage.world.offset().0 - u64::from(missed));
        (stage.arrive(client, &set, (Has::Cache(Offset(from)), false))).unwrap();
        let updates = std::iter::repeat_with(|| stage.slice(client).0).find(|it| !it.is_empty());
        let (first, mut cache) = (updates.unwrap().remove(0), stage.disconnect(client));
        let Update::Snapshot { has_all_events, .. } = first else {
            assert!(matches!(first, Update::Resumed(_)));
            return false;
        };
        cache.update(&first);
        assert!(has_all_events && cache.events.len() == missed as usize);
        true
    };
    (1..=100).map(gets_snapshot).collect()
}

#[test]
fn a_preferred_snapshot_has_every_event_and_no_hidden_row_decides_who_gets_one() {
    let choices = preferred_snapshots(0);
    assert!(
        choices.is_sorted() && !choices[5] && choices[60],
        "{choices:?}"
    );
    assert_eq!(choices, preferred_snapshots(500));
}

#[test]
fn a_replay_pays_little_for_the_other_rows_of_a_large_commit() {
    for (written, most) in [("brain", 1), ("orc", 6)] {
        let orc = numbers("orc", "id step").rule("id < 5");
        let mut stage = Stage::new(schema([orc, numbers("brain", "id step").private()]));
        let own = Query::new("SELECT * FROM orc WHERE id = 0");
        let resumed = resume_after(&mut stage, &[own], |stage| {
            for step in 0..20 {
                stage.commit(|writes| {
                    writes.put("orc", row![0, step]);
                    (1..4000).for_each(|id| writes.put(written, row![id, step]));
                });
            }
        });
        assert_eq!(resumed, Ok(Some(20)));
        let work = stage.views.work();
        assert!(work < 20 * 4000 * most, "{work} beside {written}");
    }
}

#[test]
fn a_commit_is_replayed_to_the_same_operations_whether_it_is_followed_or_compared() {
    let texts = [
        "SELECT b.* FROM bid b JOIN desk d ON b.round = d.round WHERE d.id = 1 ORDER BY b.gold DESC LIMIT 5",
        "SELECT o.id, o.round FROM orc o JOIN desk d ON o.round = d.round WHERE d.id = 1",
        "SELECT * FROM desk",
        "SELECT * FROM bell",
        "SELECT * FROM horn",
    ];
    let set = Vec::from_iter((0..).map(QueryId).zip(texts.map(Query::new)));
    let [followed, compared] = [100_000, 1].map(|commit_work_max| {
        let tables = schema([
            numbers("bid", "id gold round")
                .ordered("gold")
                .rule("round < 5"),
            numbers("orc", "id gold round").hashed("round"),
            numbers("desk", "id round"),
            numbers("bell", "n").events(),
            numbers("horn", "n").events(),
        ]);
        let limits = Limits {
            commit_work_max,
            ..Limits::default()
        };
        let mut stage = Stage::limited(tables, limits);
        for table in ["bid", "orc"] {
            stage.fill(table, 40, |n| row![n * 7 % 40, n, 1 + n % 2]);
        }
        stage.put("desk", row![1, 1]);
        stage.connect(1, &set);
        let mut cache = stage.disconnect(1);
        let from = stage.world.offset();
        stage.commit(|writes| {
            writes.put("orc", row![50, 0, 2]);
            writes.put("desk", row![1, 2]);
            writes.put("orc", row![0, 0, 2]);
            (0..6).for_each(|n| writes.put(["horn", "bell"][n as usize % 2], row![9 - n]));
        });
        cache.apply(&stage.resume(1, &set, from).unwrap().unwrap().transactions[0].ops);
        (cache.told, cache.events)
    });
    assert_eq!(followed.1.len(), 6);
    assert_eq!(followed, compared);
}

#[test]
fn a_crowd_that_is_left_behind_sorts_a_shared_table_once() {
    let tables = schema([
        numbers("score", "id kills"),
        numbers("orc", "id zone").hashed("zone"),
        numbers("ship", "id zone"),
    ]);
    // Nobody would be left behind if the orcs could be copied.
    let limits = Limits {
        cell_table_bytes_max: 0,
        ..Limits::default()
    };
    let mut stage = Stage::limited(tables, limits);
    stage.fill("score", 100_000, |n| row![n, n * 7919 % 100_003]);
    stage.fill("orc", 20_000, |n| row![n, n % 16]);
    stage.put("ship", row![1, 0]);
    for client in 10..70 {
        let near = "SELECT o.* FROM orc o JOIN ship s ON s.zone = o.zone WHERE s.id = 1";
        stage.set(client, 0, near).unwrap();
        (stage.set(
            client,
            1,
            "SELECT * FROM score ORDER BY kills DESC LIMIT 10",
        ))
        .unwrap();
    }
    stage.put("ship", row![1, 1]);
    let behind = stage.evicted.len();
    assert!(behind >= 30, "{behind}");
    let work = stage.work(|stage| assert_eq!(stage.catch_up(), behind));
    assert!(work < 3_000_000 + behind * 100_000, "{work} for {behind}");
}

#[test]
fn a_publish_ends_only_the_replays_of_the_tables_that_it_alters() {
    let tables = |orc, more: &[&str]| {
        let own = [numbers("orc", orc), numbers("shout", "n").events()];
        schema(
            own.into_iter()
                .chain(more.iter().map(|it| numbers(it, "id"))),
        )
    };
    for (orc, expected) in [("id step", Some(100)), ("id stride", None)] {
        let limits = Limits {
            commit_work_max: 0,
            ..Limits::default()
        };
        let mut stage = Stage::limited(tables("id step", &[]), limits);
        let next = "SELECT o.* FROM orc o JOIN orc me ON o.id > me.step WHERE me.id = 0";
        stage.set(1, 0, next).unwrap();
        stage.set(1, 1, "SELECT * FROM shout").unwrap();
        stage.fill("orc", 11, |n| row![n, 0]);
        (1..11).for_each(|id| stage.commit(|writes| writes.delete("orc", id)));
        (0..89).for_each(|n| stage.put("shout", row![n]));
        stage.publish(Migration::new(&tables(orc, &["other"])), |_| {});
        let updates = stage.settle(1, |_| {});
        let is_replayed = matches!(updates[0], Update::Transaction(_));
        assert_eq!(is_replayed.then_some(updates.len()), expected);
    }
}

#[test]
fn a_former_order_of_unnamed_fields_reaches_those_who_hold_the_table() {
    let mut tables = schema([numbers("shop", "id offer")]);
    let mut stage = Stage::new(tables.clone());
    stage.set(1, 0, "SELECT * FROM shop").unwrap();
    tables.tables[0].gone = vec!["(game/ItemId, game/Gold)".into()];
    stage.publish(Migration::new(&tables), |_| {});
    let updates = stage.settle(1, |_| {});
    let Some(Update::Snapshot { rows, .. }) = updates.last() else {
        panic!("the client was not told");
    };
    assert_eq!(rows.shapes[0].gone, tables.tables[0].gone);
}

#[test]
fn a_client_with_thousands_of_keys_catches_up_although_commits_never_pause() {
    let mut stage = Stage::new(schema([numbers("unit", "id x")]));
    stage.fill("unit", 5000, |n| row![n, 0]);
    let ids = worldkeep_schema::Value::List((0..4000_u32).map(Into::into).collect());
    let query = Query::new("SELECT * FROM unit WHERE id IN (:ids)").bind("ids", ids);
    let mut slices = 0;
    let commit = |stage: &mut Stage| {
        slices += 1;
        assert!(slices < 1000, "it is still behind");
        stage.put("unit", row![slices * 97 % 5000, slices]);
    };
    stage.set_while(1, 0, query.clone(), commit).unwrap();
    stage.set(2, 0, query).unwrap();
    assert!(slices > 10 && stage.caches[&1].rows() == stage.caches[&2].rows());
}

/// Player 1 misses `gap`, of which so many `transactions` concern it.
pub fn work_of_resume(
    mut stage: Stage,
    (text, transactions): (&str, usize),
    gap: impl FnOnce(&mut Stage),
) -> usize {
    let from = stage.world.offset();
    gap(&mut stage);
    stage.work(|stage| {
        let resumed = stage.resume(1, &[(QueryId(0), text.into())], from);
        assert_eq!(resumed.unwrap().unwrap().transactions.len(), transactions);
    })
}

#[test]
fn thousands_of_ranges_are_not_sought_again_for_each_commit_elsewhere() {
    let list = Vec::from_iter((0..50).map(|n| n.to_string())).join(", ");
    let text = format!("SELECT * FROM unit WHERE x IN ({list}) AND y IN ({list}) AND score > 0");
    let [few, many] = [2, 200].map(|commits: u32| {
        let stage = Stage::new(schema([numbers("unit", "id x y score").ordered("x y")]));
        work_of_resume(stage, (&text, 1), |stage| {
            // Only the first is in its ranges.
            for n in 0..commits {
                stage.fill("unit", 10, |id| row![n * 10 + id, n * 100, 0, 1]);
            }
        })
    });
    assert!(many < 2 * few, "{many} against {few}");
}

/// For each of Eve's resumes after a crowd, whether she got a snapshot. Others have come and gone meanwhile,
/// who hold so many cards that she cannot see, and have missed so many changes to those.
fn snapshots_beside_others(text: &str, (other, cards, changes): (u32, u32, u32)) -> Vec<bool> {
    const EVE: u32 = 1;
    let columns = [
        ("id", Type::U32),
        ("owner", Type::Identity),
        ("turn", Type::U32),
    ];
    let card = table("card", &columns).hashed("owner");
    let mut stage = Stage::new(schema([
        numbers("orc", "id step"),
        numbers("face", "id"),
        card.rule("owner = :viewer"),
    ]));
    stage.fill("orc", 500, |n| row![n, 0]);
    stage.fill("face", 1000, |n| row![n]);
    stage.commit(|it| (0..cards).for_each(|n| it.put("card", row![n, identity(other), 0])));
    let texts = ["SELECT * FROM orc", text].map(Query::new);
    let set = Vec::from_iter((0..).map(QueryId).zip(texts));
    let from = stage.world.offset();
    for step in 1..=100 {
        stage.commit(|writes| {
            writes.put("orc", row![0, step]);
            (0..changes).for_each(|n| writes.put("card", row![n, identity(other), step]));
        });
    }
    for _ in 0..40 {
        stage.connect(other, &set);
        stage.disconnect(other);
        let resumed = stage.resume(other, &set, from).unwrap();
        assert!(resumed.is_some() || changes > 100);
        stage.disconnect(other);
    }
    stage.waiting = 1000;
    let gets_snapshot = |missed| {
        let from = Offset(stage.world.offset().0 - missed);
        let resumed = stage.resume(EVE, &set[..1], from).unwrap();
        stage.disconnect(EVE);
        resumed.is_none()
    };
    (1..=100).map(gets_snapshot).collect()
}

#[test]
fn what_others_were_sent_of_hidden_rows_decides_nobodys_snapshot() {
    for (other, text) in [
        (2, "SELECT * FROM card"),
        (2, "SELECT * FROM face WHERE id IN (SELECT id FROM card)"),
        (ADMIN, "SELECT * FROM card"),
    ] {
        let choices = snapshots_beside_others(text, (other, 0, 0));
        assert!(!choices[0] && choices[99], "{text}: {choices:?}");
        for (cards, changes) in [(900, 0), (20, 20)] {
            let beside_cards = snapshots_beside_others(text, (other, cards, changes));
            assert_eq!(choices, beside_cards, "{text}, with {cards} cards");
        }
    }
}

/// An open bug: see journal/bugs/own-crowd-counts-hidden-whispers.md.
#[test]
#[should_panic(expected = "another's hidden rows decide")]
fn a_resume_that_hidden_rows_have_ended_decides_nobodys_snapshot() {
    let [few, many] =
        [20, 2000].map(|it| snapshots_beside_others("SELECT * FROM card", (2, it, it)));
    assert!(few == many, "another's hidden rows decide");
}

#[test]
fn one_large_commit_does_not_shrink_the_history() {
    let note = table("note", &[("id", Type::U32), ("text", Type::String)]);
    let limits = Limits {
        history_bytes_max: 256 << 10,
        ..Limits::default()
    };
    for rows in [0, 100, 250, 480] {
        let mut stage = Stage::limited(schema([Table(note.0.clone())]), limits);
        stage.commit(|it| (0..rows).for_each(|id| it.put("note", row![id, "x".repeat(500)])));
        for step in 0..1000u64 {
            stage.put("note", row![0, format!("{step:0>500}")]);
            let kept = stage.world.offset().0 - stage.views.history_start().0;
            assert!(step < 500 || kept > 100, "{kept} commits after {rows} rows");
        }
    }
}
