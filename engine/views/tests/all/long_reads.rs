//! A long read goes in slices at one offset, whatever is committed between them.

use crate::row;
use crate::stage::{ADMIN, SLICE_WORK_MAX, Stage, connection, identity};
use crate::tables::{numbers, schema, table};
use worldkeep_protocol::{Query, QueryId};
use worldkeep_schema::{Type, Value};
use worldkeep_views::{Has, Limits, Need, Update};

const ROWS: u32 = 60_000;

fn stage() -> Stage {
    let unit = numbers("unit", "id x zone").ordered("x").hashed("zone");
    let mut stage = Stage::new(schema([unit, numbers("flag", "id")]));
    stage.fill("unit", ROWS, |n| row![n, n, 0]);
    stage
}

#[test]
fn no_row_is_missed_while_deletes_move_the_others_about() {
    for condition in ["", "WHERE zone = 0", "WHERE x >= 0"] {
        let (mut stage, mut slices) = (stage(), 0);
        let text = format!("SELECT * FROM unit {condition}");
        let mut doomed = (0..ROWS).rev().filter(|id| id % 3 > 0);
        let delete_some = |stage: &mut Stage| {
            stage.commit(|writes| {
                (doomed.by_ref().take(4000)).for_each(|id| writes.delete("unit", id))
            });
            slices += 1;
        };
        stage.set_while(1, 0, &*text, delete_some).unwrap();
        assert!(slices > 10, "{slices}");
        assert_eq!(stage.caches[&1].rows().len(), ROWS as usize / 3, "{text}");
        stage.put("unit", row![3, 4, 0]);
        assert!(stage.told(1).contains("unit 3"));
    }
}

#[test]
fn a_limit_has_the_rows_of_its_offset_though_they_leave_before_its_end() {
    for (order, is_descending) in [("x", false), ("zone DESC", true)] {
        let (mut stage, mut first) = (stage(), 0..9000);
        let text = format!("SELECT id FROM unit ORDER BY {order} LIMIT 20000");
        let id = |place| {
            if is_descending {
                ROWS - 1 - place
            } else {
                place
            }
        };
        let delete_some = |stage: &mut Stage| {
            stage.commit(|writes| {
                (first.by_ref().take(500)).for_each(|n| writes.delete("unit", id(n)))
            });
        };
        let expected = stage.rows(1, &Query::new(&text)).unwrap();
        assert_eq!(
            stage
                .rows_while(1, &Query::new(&text), delete_some)
                .unwrap(),
            expected
        );
        assert_eq!((expected.count, first.len()), (20_000, 0));
    }
}

#[test]
fn a_query_that_has_outgrown_the_limit_is_found_and_left_out_in_slices() {
    let mut stage = stage();
    stage.set(1, 0, "SELECT * FROM flag").unwrap();
    stage.set(1, 1, "SELECT * FROM unit").unwrap();
    stage.fill("flag", 410_000, |n| row![n]);
    assert_eq!(stage.resnapshot_what_fits(1), [0]);
    assert_eq!(stage.caches[&1].rows().len(), ROWS as usize);
    assert!(
        stage.longest_slice < SLICE_WORK_MAX,
        "{}",
        stage.longest_slice
    );
}

#[test]
fn large_moves_during_a_read_cost_their_commits_nothing() {
    const AROUND: &str = "SELECT u.* FROM unit u JOIN unit me ON u.x > me.x WHERE me.id = 0";
    let (mut stage, mut steps) = (stage(), 1..=3);
    let step = |stage: &mut Stage| {
        steps
            .by_ref()
            .take(1)
            .for_each(|x| stage.put("unit", row![0, x, 0]))
    };
    stage.set_while(1, 0, AROUND, step).unwrap();
    assert_eq!(stage.caches[&1].rows().len(), ROWS as usize - 4);
    assert_eq!(stage.commit_work(), 0);
}

#[test]
fn a_one_off_query_is_answered_though_every_commit_changes_all_its_rows() {
    let join = Query::new("SELECT a.* FROM unit a JOIN flag f ON f.id = a.zone");
    let (mut stage, mut is_up) = (stage(), true);
    stage.put("flag", row![0]);
    let toggle = |stage: &mut Stage| {
        is_up = !is_up;
        stage.commit(|to| match is_up {
            true => to.put("flag", row![0]),
            false => to.delete("flag", 0),
        });
    };
    assert_eq!(
        stage.rows_while(1, &join, toggle).unwrap().count,
        u64::from(ROWS)
    );
    assert_eq!(stage.commit_work(), 0);
}

#[test]
fn a_long_change_reads_only_the_queries_that_it_changes() {
    let mut stage = stage();
    stage.fill("flag", 200_000, |n| row![n]);
    stage.set(1, 0, "SELECT * FROM flag").unwrap();
    stage
        .set(1, 1, "SELECT * FROM unit WHERE x < 40000")
        .unwrap();
    let work = stage.work(|it| it.set(1, 2, "SELECT * FROM unit WHERE x >= 35000").unwrap());
    assert_eq!(stage.caches[&1].told.len(), 20_000);
    assert!(work < 25_000 * 20, "{work}");
}

#[test]
fn a_dollar_sign_that_names_no_table_leaves_a_read_in_slices() {
    let (mut stage, mut slices) = (stage(), 0);
    let text = "SELECT * FROM unit -- as in $timers";
    let rows = stage.rows_while(ADMIN, &text.into(), |_| slices += 1);
    assert_eq!(rows.unwrap().count, u64::from(ROWS));
    assert!(slices > 10, "{slices}");
}

/// Cards of ten kinds, of which a player sees every fiftieth. It follows the first `pick`.
fn among_cards(hidden: u32) -> Stage {
    let card = numbers("card", "id kind shown pick").rule("shown = 1");
    let tables = [card, numbers("pick", "id kind")];
    let limits = Limits {
        brief_work: 400,
        history_bytes_max: 1 << 20,
        ..Limits::default()
    };
    let mut stage = Stage::limited(schema(tables), limits);
    stage.fill("pick", 20, |n| row![n, n % 10]);
    stage.fill("card", 500, |n| row![n, n % 10, 1, n % 20]);
    stage.fill("card", hidden, |n| row![500 + n, n % 10, 0, n % 20]);
    stage
}

/// Changes the row that is followed, and some that are read.
fn shuffle_cards(stage: &mut Stage, n: u32) {
    stage.commit(|writes| {
        writes.put("pick", row![0, n % 10]);
        writes.put("pick", row![1 + n % 19, n / 3 % 10]);
        writes.put("card", row![n * 7 % 500, n / 2 % 10, n % 5 % 2, n % 19]);
        writes.put("card", row![n * 11 % 500 + 1_000_000, n % 10, 1, n % 17]);
    });
}

const OF_MY_KIND: &str = "FROM card c JOIN pick me ON c.kind = me.kind WHERE me.id = 0";

#[test]
fn a_one_off_query_is_exact_at_an_offset_that_has_passed() {
    for text in [
        format!("SELECT c.* {OF_MY_KIND}"),
        format!("SELECT c.id, c.pick {OF_MY_KIND} LIMIT 7"),
        format!("SELECT c.* {OF_MY_KIND} ORDER BY c.pick DESC LIMIT 7"),
        format!("SELECT c.* {OF_MY_KIND} AND (c.pick < 9 OR c.id > 99) ORDER BY c.pick"),
        format!("SELECT c.* {OF_MY_KIND} AND c.pick IN (SELECT id FROM pick WHERE kind < 5)"),
        format!("SELECT * FROM pick WHERE id IN (SELECT c.pick {OF_MY_KIND}) ORDER BY kind"),
    ] {
        let (mut stage, mut commits) = (among_cards(30_000), 0..);
        let (query, offset) = (Query::new(&text), stage.world.offset());
        let expected = among_cards(0).rows(1, &query).unwrap();
        let shuffle = |stage: &mut Stage| shuffle_cards(stage, commits.next().unwrap());
        let rows = stage.rows_while(1, &query, shuffle).unwrap();
        assert!(commits.start > 1 && expected.count > 0, "{text}");
        let sorted = |mut bytes: Vec<u8>| {
            if !text.contains("ORDER") {
                bytes.sort_unstable();
            }
            bytes
        };
        assert_eq!(
            (rows.offset, rows.count),
            (offset, expected.count),
            "{text}"
        );
        assert_eq!(sorted(rows.rows), sorted(expected.rows), "{text}");
        assert_eq!(stage.rows(1, &query).unwrap().offset, stage.world.offset());
    }
}

#[test]
fn hidden_rows_change_nothing_that_a_one_off_answer_shows() {
    for text in [
        format!("SELECT c.* {OF_MY_KIND}"),
        format!("SELECT * FROM pick WHERE kind = 1 OR id IN (SELECT c.pick {OF_MY_KIND})"),
    ] {
        let shown = [0, 3000, 30_000].map(|hidden| {
            let (mut stage, mut commits) = (among_cards(hidden), 0..);
            let asked_at = stage.world.offset();
            let shuffle = |stage: &mut Stage| shuffle_cards(stage, commits.next().unwrap());
            let rows = stage.rows_while(1, &Query::new(&text), shuffle).unwrap();
            assert_eq!(rows.offset, asked_at, "{hidden}: {text}");
            rows.rows
        });
        assert!(shown.iter().all(|it| *it == shown[0]), "{text}");
    }
}

#[test]
fn hidden_rows_do_not_decide_whether_a_query_follows_too_many_bytes() {
    let is_answered = |hidden, wide| {
        let columns = [
            ("id", Type::U32),
            ("shown", Type::U32),
            ("body", Type::Bytes),
        ];
        let page = table("page", &columns).rule("shown = 1");
        let mut stage = Stage::limited(schema([page, numbers("pick", "id")]), Limits::default());
        for n in 0..wide {
            stage.put("page", row![n, 1, Value::Bytes(vec![0; 60_000])]);
        }
        stage.fill("page", hidden, |n| row![wide + n, 0, Value::Bytes(vec![])]);
        let text = "SELECT * FROM pick WHERE id NOT IN (SELECT shown FROM page)";
        stage.ask(1, text).is_ok()
    };
    for hidden in [0, 30_000] {
        assert!(is_answered(hidden, 830) && !is_answered(hidden, 840));
    }
}

fn outlast_history(stage: &mut Stage) {
    let (offset, mut commits) = (stage.world.offset(), 0..);
    while stage.views.statistics().history_start <= offset {
        shuffle_cards(stage, commits.next().unwrap());
    }
}

#[test]
fn a_read_that_a_burst_of_commits_overtakes_begins_again() {
    let (mut stage, all) = (among_cards(0), Query::new("SELECT * FROM card"));
    // The first slice only tries it at once.
    let mut slices = 0..;
    let burst =
        move |stage: &mut Stage| _ = (slices.next() == Some(1)).then(|| outlast_history(stage));
    let rows = stage.rows_while(1, &all, burst.clone()).unwrap();
    assert_eq!(rows, stage.rows(1, &all).unwrap());
    stage.set_while(1, 0, all.clone(), burst).unwrap();
    assert_eq!(
        stage.caches[&1].rows().len(),
        stage.ask(1, all).unwrap().len()
    );
}

/// Its history lasts for a few of the commits that come with it.
fn with_short_history() -> (Stage, Query, impl FnMut(&mut Stage)) {
    let limits = Limits {
        brief_work: 400,
        history_bytes_max: 512,
        ..Limits::default()
    };
    let mut stage = Stage::limited(schema([numbers("unit", "id x")]), limits);
    stage.fill("unit", 2000, |n| row![n, 0]);
    let mut moves = 1u32..;
    let commit = move |stage: &mut Stage| stage.put("unit", row![0, moves.next().unwrap()]);
    (stage, Query::new("SELECT * FROM unit"), commit)
}

#[test]
fn steady_commits_starve_no_short_one_off_query() {
    let (mut stage, query, commit) = with_short_history();
    assert_eq!(stage.rows_while(1, &query, commit).unwrap().count, 2000);
}

/// The limits are those of the simulator's seed 2034000104.
#[test]
fn a_short_read_is_not_refused_before_its_slices_have_stopped_growing() {
    let limits = Limits {
        brief_work: 12,
        history_bytes_max: 512,
        ..Limits::default()
    };
    let mut stage = Stage::limited(schema([numbers("unit", "id x")]), limits);
    stage.fill("unit", 200, |n| row![n, 0]);
    let overtake = |stage: &mut Stage| {
        let offset = stage.world.offset();
        while stage.views.history_start() <= offset {
            stage.put("unit", row![0, stage.world.offset().0 as u32]);
        }
    };
    let query = Query::new("SELECT * FROM unit");
    assert_eq!(stage.rows_while(1, &query, overtake).unwrap().count, 200);
    let has = Has::NoCache {
        since: stage.world.offset(),
    };
    stage
        .arrive(1, &[(QueryId(0), query)], (has, false))
        .unwrap();
    let update = first_update(&mut stage, overtake);
    assert!(matches!(update, Update::Snapshot { .. }), "{update:?}");
}

/// Commits go on until there is one.
fn first_update(stage: &mut Stage, mut commit: impl FnMut(&mut Stage)) -> Update {
    loop {
        match stage.slice(1).0.into_iter().next() {
            Some(update) => return update,
            None => commit(stage),
        }
    }
}

#[test]
fn steady_commits_starve_no_short_snapshot() {
    let (mut stage, query, commit) = with_short_history();
    let has = Has::UnfitCache(stage.world.offset());
    stage
        .arrive(1, &[(QueryId(0), query)], (has, true))
        .unwrap();
    let Update::Snapshot { left_out, .. } = first_update(&mut stage, commit) else {
        panic!("no snapshot");
    };
    assert_eq!(left_out, []);
}

#[test]
fn steady_commits_starve_no_short_change_of_queries() {
    let (mut stage, query, mut commit) = with_short_history();
    stage.connect(1, &[]);
    let commit_until_answered = |stage: &mut Stage| {
        if !stage.views.has_queries(connection(1)) {
            commit(stage);
        }
    };
    stage.set_while(1, 0, query, commit_until_answered).unwrap();
    assert_eq!(stage.caches[&1].rows().len(), 2000);
}

#[test]
fn a_long_read_that_outlasts_its_history_is_refused_and_its_client_keeps_its_other_queries() {
    let mut stage = among_cards(0);
    let passes = Vec::from_iter((0..200).map(|n| format!("id <> {n}"))).join(" OR ");
    let long = Query::new(format!("SELECT * FROM card WHERE {passes}"));
    stage.set(1, 0, "SELECT * FROM pick").unwrap();
    let burst_after = |work: usize| {
        let mut due = Some(work + 500_000);
        move |stage: &mut Stage| {
            _ = due
                .take_if(|due| stage.views.work() > *due)
                .map(|_| outlast_history(stage))
        }
    };
    let asked = stage
        .rows_while(1, &long, burst_after(stage.views.work()))
        .map(drop);
    let changed = stage.set_while(1, 1, long, burst_after(stage.views.work()));
    for error in [asked, changed.map(drop)].map(Result::unwrap_err) {
        assert!(error.reason.contains("keeps its history"), "{error}");
    }
    assert_eq!(stage.caches[&1].rows().len(), 20);
    stage.put("pick", row![20, 0]);
    assert_eq!(stage.told(1), "+pick 20 0");
}

#[test]
fn hidden_rows_do_not_decide_whether_a_query_that_commits_outrun_is_refused() {
    let text = format!("SELECT * FROM pick WHERE id IN (SELECT c.pick {OF_MY_KIND})");
    for hidden in [0, 30_000] {
        let (mut stage, mut commits) = (among_cards(hidden), 0u32..);
        // It never comes back to a kind that has been searched for.
        let change = |stage: &mut Stage| stage.put("pick", row![0, commits.next().unwrap() + 1]);
        let rows = stage.rows_while(1, &Query::new(&text), change);
        assert!(rows.is_ok(), "{hidden}: {rows:?}");
    }
}

#[test]
fn a_read_in_the_past_passes_a_partners_later_changes_once() {
    let card = numbers("card", "id zone shown")
        .hashed("zone")
        .rule("shown = 1");
    let mut stage = Stage::limited(schema([card, numbers("zone", "id n")]), Limits::default());
    stage.fill("zone", 3, |n| row![n, 0]);
    stage.fill("card", ROWS, |n| row![n, n % 2, 1]);
    let text = "SELECT c.* FROM card c JOIN zone z ON z.id = c.zone";
    assert!(stage.answer_slice(1, &text.into()).is_none());
    (1..3000).for_each(|n| stage.put("zone", row![(n + 1) % 3, n]));
    let work = stage.work(|it| drop(it.ask(1, text).unwrap()));
    assert!(work < 22 * ROWS as usize, "{work}");
}

#[test]
fn a_client_that_stays_behind_for_longer_than_the_history_can_read_under_a_rule_again() {
    const BAG: &str = "SELECT i.* FROM item i JOIN bag b ON i.owner = b.hero WHERE b.id = 0";
    const AROUND: &str = "SELECT u.* FROM unit u JOIN unit me ON u.x > me.x WHERE me.id = 0";
    let columns = [("identity", Type::Identity), ("hero", Type::U32)];
    let rule = "owner IN (SELECT hero FROM player WHERE identity = :viewer)";
    let tables = [
        table("player", &columns).private(),
        numbers("item", "id owner").hashed("owner").rule(rule),
        numbers("unit", "id x").ordered("x"),
        numbers("bag", "id hero"),
        numbers("noise", "id value"),
    ];
    let limits = Limits {
        brief_work: 100,
        commit_work_max: 3,
        history_bytes_max: 128 << 10,
        ..Limits::default()
    };
    let mut stage = Stage::limited(schema(tables), limits);
    stage.fill("unit", 2_000, |n| row![n, n]);
    stage.put("item", row![0, 7]);
    stage.put("player", row![identity(1), 7]);
    stage.set(1, 0, AROUND).unwrap();
    stage.set(1, 1, BAG).unwrap();
    // Each move is long, and only an open bag makes the client look at its permissions.
    let mut numbers = 0..160_u32;
    let mut commit = |stage: &mut Stage| match numbers.next() {
        Some(n) if n % 150 == 1 => stage.put("bag", row![0, 7]),
        Some(n) if n % 150 == 2 => stage.commit(|writes| writes.delete("bag", 0)),
        Some(n) => stage.commit(|writes| {
            writes.put("unit", row![0, (n + 1) % 2 * 1_000]);
            (0..100).for_each(|id| writes.put("noise", row![id, n]));
        }),
        None => {}
    };
    (0..5).for_each(|_| commit(&mut stage));
    let (mut transactions, mut need) = (0, Need::CatchingUp);
    while need != Need::Nothing && need != Need::NextCommit {
        let updates;
        (updates, need) = stage.slice(1);
        for update in updates {
            assert!(
                matches!(update, Update::Transaction(_)),
                "after {transactions}"
            );
            transactions += 1;
            commit(&mut stage);
        }
    }
    assert_eq!(transactions, 160);
}
