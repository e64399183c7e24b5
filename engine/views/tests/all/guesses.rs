//! A right guess at a hidden value gets the same refusals and flags as a wrong one.

use crate::row;
use crate::stage::{SAME_PLAYER, Stage, connection, identity};
use crate::tables::{Table, encode, numbers, schema, table};
use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;
use worldkeep_protocol::{Query, QueryId};
use worldkeep_query::{Catalog, Filter, Guard};
use worldkeep_schema::{ColumnMask, Moment, Type};
use worldkeep_state::Migration;
use worldkeep_views::{Has, Limits, Update, time_of};

/// Hidden rows can decide whether a search is finished at once.
#[test]
fn followed_rows_count_alike_whether_or_not_they_are_found_at_once() {
    let [at_once, in_steps] = [1 << 30, 1000].map(|brief_work| {
        let note = table("note", &[("id", Type::U32), ("likes", Type::U32), ("text", Type::String)]);
        let limits = Limits { brief_work, commit_work_max: brief_work, ..Limits::default() };
        let mut stage = Stage::limited(schema([note, numbers("tile", "id place terrain").ordered("place")]), limits);
        stage.put("note", row![0, 0, "x".repeat(16_000)]);
        stage.fill("tile", 4000, |n| row![n, n, 1]);
        let text = "SELECT id FROM note WHERE id = 0 AND 0 NOT IN (SELECT terrain FROM tile WHERE place >= 0) \
            AND 1 NOT IN (SELECT n.likes FROM tile t JOIN note n ON n.id = t.place * 0 WHERE t.place < :repeats)";
        let is_answered = |&repeats: &u32| stage.ask(1, Query::new(text).bind("repeats", repeats)).is_ok();
        Vec::from_iter(0..4000).partition_point(is_answered)
    });
    assert!((1..4000).contains(&at_once), "{at_once}");
    assert_eq!(at_once, in_steps);
}

fn assert_her_own_card_costs_no_work(declare: fn(Table) -> Table) {
    let card = table(
        "card",
        &[
            ("id", Type::U32),
            ("holder", Type::Identity),
            ("face", Type::U32),
        ],
    );
    let mut stage = Stage::new(schema([declare(card)]));
    stage.put("card", row![1, identity(1), 7]);
    let guess = |face: u32| Query::new("SELECT * FROM card WHERE face = :face").bind("face", face);
    let [right, wrong] = [7, 8].map(|face| stage.real_work(1, guess(face)).unwrap());
    assert!(right == wrong, "a right guess costs {} more", right - wrong);
}

#[test]
fn a_guess_at_a_row_that_only_its_holder_cannot_see_steers_no_search() {
    assert_her_own_card_costs_no_work(|it| it.rule("holder <> :viewer"));
    assert_her_own_card_costs_no_work(|it| {
        it.hashed("face").rule("holder <> :viewer REVEALING id")
    });
}

#[test]
fn a_guess_at_an_indexed_value_that_only_its_holder_cannot_see_costs_no_work() {
    assert_her_own_card_costs_no_work(|it| it.hashed("face").rule("holder <> :viewer"));
}

#[test]
fn the_offers_of_others_are_found_by_their_indexes() {
    let columns = [
        ("id", Type::U32),
        ("seller", Type::Identity),
        ("item", Type::U32),
        ("price", Type::U32),
    ];
    let offer = table("offer", &columns).hashed("item").ordered("price");
    let mut stage = Stage::new(schema([offer.rule("seller <> :viewer")]));
    stage.fill("offer", 20_000, |n| row![n, identity(n % 4), n / 4, n]);
    for (id, text, rows) in [
        (0, "SELECT * FROM offer WHERE item = 70", 3),
        (1, "SELECT * FROM offer ORDER BY price LIMIT 10", 10),
    ] {
        let work = stage.work(|it| it.set(1, id, text).unwrap());
        assert_eq!(stage.caches[&1].told.len(), rows);
        assert!(work < 2000, "{work} for {text}");
    }
}

#[test]
fn a_players_own_row_that_another_branch_shows_joins_to_the_rows_of_others() {
    let columns = [
        ("id", Type::U32),
        ("holder", Type::Identity),
        ("face", Type::U32),
        ("is_up", Type::Bool),
    ];
    let text =
        "SELECT a.id FROM card a JOIN card b ON b.face = a.face WHERE a.id < 5 AND b.id >= 5";
    for (own, others) in [(1, 9), (9, 1)] {
        let card = table("card", &columns).hashed("face");
        let mut stage = Stage::new(schema([card.rule("holder <> :viewer OR is_up")]));
        stage.put("card", row![others, identity(2), 7, false]);
        stage.set(1, 0, text).unwrap();
        stage.put("card", row![own, identity(1), 7, true]);
        assert_eq!(stage.told(1), "+card 1", "{own}");
        stage.commit(|writes| writes.delete("card", own));
        assert_eq!(stage.told(1), "-card 1", "{own}");
    }
}

/// Each of the players watches the items that others offer in a band of prices of its own.
fn market_of_items(players: std::ops::Range<u32>) -> Stage {
    let columns = [
        ("id", Type::U32),
        ("seller", Type::Identity),
        ("item", Type::U32),
        ("price", Type::U32),
    ];
    let offer = table("offer", &columns).hashed("item").ordered("price");
    let mut stage = Stage::new(schema([
        offer.rule("seller <> :viewer"),
        numbers("item", "id stock"),
    ]));
    stage.put("item", row![1, 0]);
    let text =
        "SELECT i.* FROM item i JOIN offer o ON o.item = i.id WHERE o.price BETWEEN :n AND :n + 5";
    for player in players {
        stage
            .set(player, 0, Query::new(text).bind("n", 10 * player))
            .unwrap();
    }
    stage
}

#[test]
fn an_offer_is_not_tried_on_all_who_join_to_the_offers_of_others() {
    let mut stage = market_of_items(10..2010);
    let before = stage.commit_work();
    stage.put("offer", row![1, identity(10), 1, 702]);
    assert_eq!(stage.told(70), "+item 1 0");
    let work = stage.commit_work() - before;
    assert!(work < 1000, "{work}");
}

#[test]
fn a_join_that_others_have_too_does_not_meet_a_players_own_offer() {
    for (players, seller) in [(10..12, 10), (10..50, 30), (10..400, 399)] {
        let [right, wrong] = [5002, 9002].map(|price| {
            let mut stage = market_of_items(players.clone());
            for end in 5010..5050 {
                let text = format!("SELECT i.* FROM item i JOIN offer o ON o.item = i.id WHERE o.price BETWEEN 5000 AND {end}");
                stage.set(seller, end, &*text).unwrap();
            }
            stage.put("offer", row![1, identity(seller), 1, price]);
            let before = stage.commit_work();
            stage.put("item", row![1, 1]);
            stage.commit_work() - before
        });
        assert_eq!(right, wrong, "among {players:?}");
    }
}

#[test]
fn a_written_item_reaches_everybody_but_its_seller_while_players_come_and_go() {
    const ANY_PRICE: &str =
        "SELECT i.* FROM item i JOIN offer o ON o.item = i.id WHERE o.price BETWEEN 1 AND 9000";
    let (mut stage, mut rng) = (market_of_items(0..0), fastrand::Rng::with_seed(1));
    for stock in 1..1500 {
        let [player, seller] = [(); 2].map(|()| rng.u32(10..700));
        match stage.caches.contains_key(&player) {
            true => drop(stage.disconnect(player)),
            false => stage.set(player, 0, ANY_PRICE).unwrap(),
        }
        stage.pass(Duration::from_secs(1));
        stage.put("offer", row![1, identity(seller), 1, 50]);
        stage.put("item", row![1, stock]);
        let update = format!("~item 1 {stock}");
        for &client in stage.caches.keys() {
            assert_eq!(
                stage.told(client),
                if client == seller { "" } else { &update }
            );
        }
    }
}

#[test]
fn a_guess_picks_none_of_the_cells_that_a_remainder_scans() {
    let unit = numbers("unit", "id x y stealth").hashed("x y").rule(
        "EXISTS (SELECT 1 FROM me WHERE me.who = :viewer AND unit.x BETWEEN me.x - 2 AND me.x + 2 \
         AND unit.y BETWEEN me.x - 2 AND me.x + 2 AND unit.stealth <= me.x)",
    );
    let mut stage = Stage::new(schema([unit, crate::rule_indexes::me()]));
    stage.put("me", row![identity(1), 10]);
    stage.put("unit", row![1, 9, 9, 50]);
    let guess = |x: u32| Query::new("SELECT * FROM unit WHERE x = :x AND y = 9").bind("x", x);
    let [right, wrong] = [9, 8].map(|x| stage.real_work(1, guess(x)).unwrap());
    assert_eq!(right, wrong);
    stage.set(1, 0, guess(9)).unwrap();
    stage.fill("unit", 4, |n| row![n, 8 + n, 9, 0]);
    assert_eq!(stage.told(1), "+unit 1 9 9 0");
    assert_eq!(stage.ask(1, guess(8)).unwrap(), ["unit 0 8 9 0"]);
}

#[test]
fn missed_events_are_not_bound_to_rows_that_a_publish_erased() {
    let game = |bid| schema([bid, numbers("sold", "lot").events()]);
    let mut stage = Stage::new(game(numbers("bid", "id amount").private()));
    stage.put("bid", row![2, 500]);
    let before = stage.world.offset();
    stage.publish(
        Migration::new(&game(numbers("bid", "id amount"))),
        |writes| {
            writes.delete("bid", 2);
            writes.put("sold", row![1]);
        },
    );
    stage.put("sold", row![2]);
    for guess in [400, 600] {
        let text = "SELECT s.* FROM sold s JOIN bid b ON s.lot = b.id * :big * :big * :big \
            WHERE b.id = 2 AND b.amount >= :guess";
        let overflowing = Query::new(text)
            .bind("big", 1u64 << 62)
            .bind("guess", guess);
        let queries = [
            (QueryId(0), overflowing),
            (QueryId(1), Query::new("SELECT * FROM sold")),
        ];
        stage
            .arrive(1, &queries, (Has::Cache(before), true))
            .unwrap();
        stage.caches.entry(1).or_default();
        let updates = stage.settle(1, |_| {});
        assert!(
            matches!(
                updates[..],
                [Update::Snapshot {
                    has_all_events: true,
                    ..
                }]
            ),
            "{guess}: {updates:?}"
        );
        assert_eq!(stage.disconnect(1).told, ["!sold 1", "!sold 2"]);
    }
}

/// The shortest start of the row that does not make it panic shows how far it reads.
#[test]
fn a_hidden_row_is_read_as_far_for_every_guess() {
    let catalog = Catalog::new(&schema([numbers("unit", "id x y")]));
    let unit = catalog.tables().next().unwrap();
    let row_of = |values: [u32; 3]| encode(unit.definition(), &values.map(Into::into));
    let (row, keys) = (row_of([1, 7, 9]), ColumnMask(0b110));
    let [right, wrong] = [7, 8].map(|x| {
        let mut guard = Guard::default();
        guard.gate.keys = keys;
        let guess = Filter {
            equal: keys,
            key: unit.key_of(&row_of([1, x, 0]), keys),
            guard: Some(guard.into()),
            ..Filter::all(unit.id())
        };
        let decides =
            |length| catch_unwind(AssertUnwindSafe(|| guess.permits(unit, &row[..length]))).is_ok();
        (0..=row.len()).find(|&it| decides(it)).unwrap()
    });
    assert_eq!(right, wrong);
}

#[test]
fn a_transaction_has_one_order_whether_or_not_a_hidden_write_binds_the_view_again() {
    for brief_work in [60, 20_000] {
        let [right, wrong] = [7, 8].map(|lot| {
            let tables = [
                numbers("lot", "id open kind").hashed("kind").rule("open = 1 OR id IN (SELECT lot FROM bid)"),
                numbers("kind", "id"),
                numbers("bid", "id lot").hashed("lot").private(),
                numbers("tally", "id x").hashed("x"),
                numbers("bell", "bids").events(),
                numbers("camera", "id x"),
            ];
            let mut stage = Stage::limited(schema(tables), Limits { brief_work, ..Limits::default() });
            stage.fill("lot", 12, |n| row![n, 1, 0]);
            stage.fill("tally", 40, |n| row![1000 - n, n % 8]);
            stage.put("camera", row![0, 2]);
            let texts = [
                "SELECT t.* FROM tally t JOIN camera c ON t.x BETWEEN c.x - 1 AND c.x + 1 WHERE c.id = 0",
                "SELECT * FROM bell",
                "SELECT * FROM kind WHERE id IN (SELECT kind FROM lot WHERE id = 7)",
            ];
            let queries = Vec::from_iter((0..).map(QueryId).zip(texts.map(Query::new)));
            stage.connect(1, &queries);
            let from = stage.world.offset();
            let sent = [(0, 2), (1, 3)].map(|(round, x)| {
                stage.commit(|writes| {
                    writes.put("bid", row![0, lot + 2 * round]);
                    writes.put("bell", row![round]);
                    (0..40).for_each(|n| writes.put("tally", row![n * 7 % 40, 2 + round]));
                    writes.put("camera", row![0, x]);
                });
                stage.catch_up();
                stage.caches[&1].ops.clone()
            });
            let missed = stage.resume(2, &queries, from).unwrap().unwrap().transactions;
            assert!(missed.iter().map(|it| &it.ops).eq(&sent), "{brief_work}");
            sent
        });
        assert_eq!(right, wrong);
    }
}

#[test]
fn a_slide_has_one_order_whether_or_not_its_commit_writes_any_hidden_row() {
    let [with, without] = [true, false].map(|bids| {
        let mut stage = Stage::new(schema([
            (numbers("lot", "id kind").hashed("kind")).rule("id IN (SELECT lot FROM bid)"),
            numbers("kind", "id"),
            numbers("bid", "id lot").hashed("lot").private(),
            numbers("tally", "id x").hashed("x"),
            numbers("camera", "id x"),
        ]));
        stage.fill("tally", 40, |n| row![1000 - n, n % 8]);
        stage.put("camera", row![0, 2]);
        let texts = [
            "SELECT t.* FROM tally t JOIN camera c ON t.x BETWEEN c.x - 1 AND c.x + 1 \
             WHERE c.id = 0",
            "SELECT * FROM kind WHERE id IN (SELECT kind FROM lot WHERE id = 7)",
        ];
        let queries = Vec::from_iter((0..).map(QueryId).zip(texts.map(Query::new)));
        stage.connect(1, &queries);
        stage.commit(|writes| {
            if bids {
                writes.put("bid", row![0, 8]);
            }
            writes.put("camera", row![0, 3]);
        });
        stage.catch_up();
        stage.caches[&1].ops.clone()
    });
    assert!(!with.is_empty() && with.len() == without.len());
    assert_eq!(with, without);
}

#[test]
fn the_hidden_rows_that_a_rule_scans_do_not_decide_the_mark_on_missed_events() {
    let [near, far] = [1, 2].map(|zone| {
        let unit = numbers("unit", "id zone stealth").hashed("zone").rule(
            "EXISTS (SELECT 1 FROM me WHERE me.who = :viewer AND unit.zone = me.x AND unit.stealth <= me.x)",
        );
        let mut stage = Stage::new(schema([unit, crate::rule_indexes::me(), numbers("shout", "n").events()]));
        stage.put("me", row![identity(1), 1]);
        stage.fill("unit", 3000, |n| row![n, zone, 9]);
        let before = stage.world.offset();
        stage.put("shout", row![1]);
        let text = "SELECT * FROM shout WHERE EXISTS (SELECT 1 FROM unit)";
        let queries = Vec::from_iter((0..100).map(|id| (QueryId(id), Query::new(text))));
        stage.arrive(1, &queries, (Has::UnfitCache(before), true)).unwrap();
        stage.caches.entry(1).or_default();
        matches!(stage.settle(1, |_| {})[..], [Update::Snapshot { has_all_events: true, .. }])
    });
    assert_eq!([near, far], [true; 2]);
}

/// Whether a player who has missed so many commits, of so many hidden events each, is told that it has all events.
fn has_all_events_beside_hidden_ones(text: &str, commits: u32, events: u32) -> bool {
    let rule = "EXISTS (SELECT 1 FROM me WHERE me.who = :viewer AND unit.stealth <= me.x)";
    let mut stage = Stage::new(schema([
        numbers("unit", "id stealth").rule(rule),
        crate::rule_indexes::me(),
        table("whisper", &[("hearer", Type::Identity)])
            .events()
            .rule("hearer = :viewer"),
    ]));
    let has = Has::UnfitCache(stage.world.offset());
    (0..commits).for_each(|_| stage.fill("whisper", events, |_| row![identity(2)]));
    stage
        .arrive(1, &[(QueryId(0), Query::new(text))], (has, true))
        .unwrap();
    stage.caches.entry(1).or_default();
    matches!(
        stage.settle(1, |_| {})[..],
        [Update::Snapshot {
            has_all_events: true,
            ..
        }]
    )
}

#[test]
fn counting_writes_in_place_of_work_does_not_show_the_size_of_small_commits() {
    let text = "SELECT * FROM whisper WHERE NOT EXISTS (SELECT 1 FROM unit)";
    assert_eq!(
        [1, 60].map(|it| has_all_events_beside_hidden_ones(text, 4000, it)),
        [true; 2]
    );
}

#[test]
fn the_mark_on_missed_events_does_not_show_how_many_were_hidden() {
    let [few, many] =
        [1, 60].map(|it| has_all_events_beside_hidden_ones("SELECT * FROM whisper", 4000, it));
    assert!(few);
    assert!(many, "hidden events bring the mark");
}

#[test]
fn a_client_that_has_waited_cannot_tell_where_the_limit_on_its_search_lies() {
    let rule = "EXISTS (SELECT 1 FROM me WHERE me.who = :viewer AND shout.stealth <= me.x)";
    let found = BTreeSet::from_iter((0..10).map(|now| {
        let shout = numbers("shout", "stealth").events().rule(rule);
        let mut stage = Stage::new(schema([shout, crate::rule_indexes::me()]));
        stage.put("me", row![identity(1), 1]);
        let has = Has::UnfitCache(stage.world.offset());
        stage.fill("shout", 600_000, |n| row![n % 1000]);
        let queries = [(QueryId(0), Query::new("SELECT * FROM shout"))];
        stage.arrive(1, &queries, (has, true)).unwrap();
        stage.caches.entry(1).or_default();
        (stage.views).note_wait(connection(1), Moment(now), Duration::from_secs(1));
        let work = stage.work(|it| {
            let updates = it.settle(1, |_| {});
            assert!(matches!(
                updates[..],
                [Update::Snapshot {
                    has_all_events: false,
                    ..
                }]
            ));
        });
        // Their number would show how far it got, so only the mark is left to depend on the limit.
        assert_eq!(stage.disconnect(1).events.len(), 0);
        work
    }));
    assert!(found.len() > 2, "{found:?}");
    // The limit of 200,000, its margin and one more step. Filing the events that it passes takes as much again.
    assert!(found.last() < Some(&560_000), "{found:?}");
}

/// An open bug: see journal/bugs/mark-on-events-counts-hidden-writes.md.
#[test]
#[should_panic(expected = "hidden writes bring the snapshot")]
fn a_snapshot_does_not_show_that_hidden_writes_have_filled_the_history() {
    let [few, many] = [1, 1000].map(|rows| {
        let limits = Limits {
            history_bytes_max: 1 << 20,
            ..Limits::default()
        };
        let tables = [numbers("bid", "id round").rule("round > 1000")];
        let mut stage = Stage::limited(schema(tables), limits);
        let from = stage.world.offset();
        (0..300).for_each(|round| stage.fill("bid", rows, |id| row![id, round]));
        let queries = [(QueryId(0), Query::new("SELECT * FROM bid"))];
        stage.resume(1, &queries, from).unwrap().is_some()
    });
    assert!(few);
    assert!(many, "hidden writes bring the snapshot");
}

/// Whether the first of 16 clients, whose numbers are so far `apart`, resumes past few and many hidden events.
fn resumes_among_sixteen(apart: u32) -> [bool; 2] {
    [1, 2000].map(|whispers| {
        let whisper = table("whisper", &[("hearer", Type::Identity)]).events();
        let mut stage = Stage::new(schema([whisper.rule("hearer = :viewer")]));
        let has = Has::Cache(stage.world.offset());
        for _ in 0..400 {
            stage.commit(|it| (0..whispers).for_each(|_| it.put("whisper", row![identity(2)])));
        }
        let queries = [(QueryId(0), Query::new("SELECT * FROM whisper"))];
        (0..16).for_each(|n| stage.arrive(1 + n * apart, &queries, (has, true)).unwrap());
        stage.caches.entry(1).or_default();
        matches!(stage.settle(1, |_| {})[..], [Update::Resumed(_)])
    })
}

#[test]
fn a_players_own_connections_do_not_show_how_many_events_were_hidden() {
    assert_eq!(resumes_among_sixteen(SAME_PLAYER), [true, true]);
}

#[test]
fn a_crowd_of_players_does_not_show_how_many_events_were_hidden() {
    let [few, many] = resumes_among_sixteen(10);
    assert!(few);
    assert!(many, "hidden events bring the snapshot");
}

/// Each resume passes every event under a remainder.
#[test]
fn a_crowd_that_must_pass_hidden_events_does_not_show_how_many_they_were() {
    let [few, many] = [1, 2000].map(|shouts| {
        let rule = "EXISTS (SELECT 1 FROM me WHERE me.who = :viewer AND shout.stealth <= me.x)";
        let shout = numbers("shout", "stealth").events().rule(rule);
        let mut stage = Stage::new(schema([shout, crate::rule_indexes::me()]));
        stage.put("me", row![identity(1), 1]);
        let has = Has::Cache(stage.world.offset());
        for _ in 0..400 {
            stage.commit(|it| (0..shouts).for_each(|_| it.put("shout", row![9])));
        }
        let queries = [(QueryId(0), Query::new("SELECT * FROM shout"))];
        (0..16).for_each(|n| stage.arrive(1 + n * 10, &queries, (has, true)).unwrap());
        stage.caches.entry(1).or_default();
        matches!(stage.settle(1, |_| {})[..], [Update::Resumed(_)])
    });
    assert!(few);
    assert!(many, "hidden events bring the snapshot");
}

/// So many players come back after 100 ticks of units that they cannot see, and take turns. Returns the wait after
/// which each snapshot came, and the time until all were back.
fn snapshots_in_a_crowd(players: u32, units: u32) -> (Vec<Duration>, Duration) {
    let rule = "EXISTS (SELECT 1 FROM me WHERE me.who = :viewer AND unit.stealth <= me.x)";
    let unit = numbers("unit", "id stealth").rule(rule);
    let mut stage = Stage::new(schema([unit, crate::rule_indexes::me()]));
    stage.fill("me", players, |n| row![identity(10 + n), 1]);
    let has = Has::Cache(stage.world.offset());
    (0..100).for_each(|tick| stage.fill("unit", units, |id| row![id, 9 + tick]));
    let queries = [(QueryId(0), Query::new("SELECT * FROM unit"))];
    let (mut waiting, mut snapshots) = (Vec::from_iter(10..10 + players), Vec::new());
    (waiting.iter()).for_each(|&it| stage.arrive(it, &queries, (has, true)).unwrap());
    let before = stage.views.work();
    while !waiting.is_empty() {
        waiting.retain(|&client| {
            let waited = time_of(stage.views.work() - before);
            let now = Moment(waited.as_micros() as u64);
            stage.views.note_wait(connection(client), now, waited);
            let (updates, _) = stage.slice(client);
            snapshots.extend(matches!(updates[..], [Update::Snapshot { .. }]).then_some(waited));
            updates.is_empty()
        });
    }
    (snapshots, time_of(stage.views.work() - before))
}

#[test]
fn a_crowd_gets_snapshots_only_once_it_has_waited_and_then_soon() {
    for (players, units) in [(200, 10), (200, 150), (200, 2500), (16, 2500)] {
        let (snapshots, time) = snapshots_in_a_crowd(players, units);
        println!(
            "{players} and {units}: {} snapshots, {time:?}",
            snapshots.len()
        );
        let least = Duration::from_millis(250);
        assert!(snapshots.iter().all(|&it| it >= least), "{snapshots:?}");
        assert!(time < 2 * least, "{players} and {units}: {time:?}");
    }
}
