//! A long read goes in slices, and is exact at its end whatever was committed between them.

use crate::row;
use crate::stage::{ADMIN, Stage, identity, principal, viewer};
use crate::tables::{numbers, schema, table};
use worldkeep_protocol::{Query, QueryChange, QueryId};
use worldkeep_schema::{Type, Value};
use worldkeep_views::{Deltas, Limits};

const ROWS: u32 = 60_000;

fn stage() -> Stage {
    stage_with(Limits::default())
}

fn stage_with(limits: Limits) -> Stage {
    let unit = numbers("unit", "id x zone").ordered("x").hashed("zone");
    let mut stage = Stage::limited(schema([unit, numbers("flag", "id")]), limits);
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
        (stage.in_slices(1, |stage| stage.set(1, 0, text.as_str()), delete_some)).unwrap();
        assert!(slices > 10, "{slices}");
        assert_eq!(stage.caches[&1].rows().len(), ROWS as usize / 3, "{text}");
        stage.put("unit", row![3, 4, 0]);
        assert!(stage.told(1).contains("unit 3"));
    }
}

#[test]
fn a_limit_is_read_again_if_its_rows_leave_before_the_end() {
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
        let rows = stage.in_slices(1, |stage| stage.ask(1, text.as_str()), delete_some);
        assert_eq!(rows, stage.ask(1, text.as_str()));
        assert_eq!((rows.unwrap().len(), first.len()), (20_000, 0));
    }
}

#[test]
fn a_query_that_has_outgrown_the_limit_is_found_and_left_out_in_slices() {
    let mut stage = stage();
    stage.set(1, 0, "SELECT * FROM flag").unwrap();
    stage.set(1, 1, "SELECT * FROM unit").unwrap();
    stage.fill("flag", 410_000, |n| row![n]);
    let longest = std::cell::Cell::new(0);
    let resnapshot = |stage: &mut Stage| {
        let held = |stage: &Stage| stage.views.work() - stage.views.sliced();
        let (before, left_out) = (held(stage), stage.resnapshot_what_fits(1));
        longest.set(longest.get().max(held(stage) - before));
        left_out
    };
    assert_eq!(stage.in_slices(1, resnapshot, |_| {}), [0]);
    assert_eq!(stage.caches[&1].rows().len(), ROWS as usize);
    assert!(longest.get() < 50_000, "{longest:?}");
}

#[test]
fn a_large_move_during_a_read_is_cheap_and_its_own_players_cost() {
    const AROUND: &str = "SELECT u.* FROM unit u JOIN unit me ON u.x > me.x WHERE me.id = 0";
    let (mut stage, mut steps) = (stage(), 1..=3);
    let step = |stage: &mut Stage| {
        if let Some(x) = steps.next() {
            let billed = stage.views.billed_to(identity(1));
            assert!(stage.work(|stage| stage.put("unit", row![0, x, 0])) < 26_000);
            assert!(stage.views.billed_to(identity(1)) > billed + 20_000);
        }
    };
    (stage.in_slices(1, |stage| stage.set(1, 0, AROUND), step)).unwrap();
    assert_eq!(stage.caches[&1].rows().len(), ROWS as usize - 4);
}

#[test]
fn a_one_off_query_that_makes_commits_too_costly_while_it_is_read_is_refused() {
    const JOIN: &str = "SELECT a.* FROM unit a JOIN flag f ON f.id = a.zone";
    let (mut stage, mut is_up) = (stage(), true);
    stage.put("flag", row![0]);
    let toggle = |stage: &mut Stage| {
        is_up = !is_up;
        stage.commit(|to| {
            if is_up {
                to.put("flag", row![0])
            } else {
                to.delete("flag", 0)
            }
        });
    };
    let error = stage
        .in_slices(1, |stage| stage.ask(1, JOIN), toggle)
        .unwrap_err();
    assert!(error.reason.contains("while they are read"), "{error}");
}

#[test]
fn commits_that_move_too_much_only_make_a_one_off_query_begin_again() {
    const JOIN: &str = "SELECT a.* FROM unit a JOIN flag f ON f.id = a.zone";
    let mut stage = stage_with(Limits {
        request_work_max: 4_000_000,
        commit_work_max: 100,
        ..Limits::default()
    });
    stage.put("flag", row![0]);
    let mut toggles = 0..20;
    let toggle = |stage: &mut Stage| {
        if toggles.next().is_some() {
            stage.commit(|to| to.delete("flag", 0));
            stage.put("flag", row![0]);
        }
    };
    let rows = stage.in_slices(1, |stage| stage.ask(1, JOIN), toggle);
    assert_eq!(rows.unwrap().len(), ROWS as usize);
}

#[test]
fn a_dollar_sign_that_names_no_table_leaves_a_read_in_slices() {
    let (mut stage, mut slices) = (stage(), 0);
    let text = "SELECT * FROM unit -- as in $timers";
    let rows = stage.in_slices(ADMIN, |stage| stage.ask(ADMIN, text), |_| slices += 1);
    assert_eq!(rows.unwrap().len(), ROWS as usize);
    assert!(slices > 10, "{slices}");
}

/// Cards of ten kinds, of which a player sees every fiftieth. It follows the first `pick`.
fn among_cards(hidden: u32) -> Stage {
    let card = numbers("card", "id kind shown pick").rule("shown = 1");
    let tables = [card, numbers("pick", "id kind")];
    let limits = Limits {
        request_work_max: 5000,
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
fn a_one_off_query_that_is_too_long_to_hurry_is_exact_at_an_offset_that_has_passed() {
    for text in [
        format!("SELECT c.* {OF_MY_KIND}"),
        format!("SELECT c.id, c.pick {OF_MY_KIND} LIMIT 7"),
        format!("SELECT c.* {OF_MY_KIND} ORDER BY c.pick DESC LIMIT 7"),
        format!("SELECT c.* {OF_MY_KIND} AND (c.pick < 9 OR c.id > 99) ORDER BY c.pick"),
        format!("SELECT c.* {OF_MY_KIND} AND c.pick IN (SELECT id FROM pick WHERE kind < 5)"),
        format!("SELECT * FROM pick WHERE id IN (SELECT c.pick {OF_MY_KIND}) ORDER BY kind"),
    ] {
        let (mut stage, mut commits) = (among_cards(30_000), 0..);
        let ask = |stage: &mut Stage| {
            (stage.views).query_once(&stage.world, principal(1), &text.as_str().into())
        };
        assert!(stage.in_turn(1, ask).is_none());
        assert!(!stage.views.hurry_read(&stage.world, viewer(1), 2));
        let (offset, mut calm) = (stage.world.offset(), among_cards(0));
        let expected = calm.in_slices(1, ask, |_| {}).unwrap();
        while !stage.read_slice(1) {
            let n = commits.next().unwrap();
            shuffle_cards(&mut stage, n);
            // As when its client is left behind.
            if n % 10 == 0 {
                stage.views.stop_reading(viewer(1));
                assert!(stage.in_turn(1, ask).is_none());
            }
        }
        let rows = stage.in_turn(1, ask).unwrap().unwrap();
        assert!(commits.start > 100 && expected.count > 0, "{text}");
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
        assert_eq!(
            stage.in_slices(1, ask, |_| {}).unwrap().offset,
            stage.world.offset()
        );
    }
}

#[test]
fn hidden_rows_change_nothing_that_a_one_off_answer_shows() {
    for text in [
        format!("SELECT c.* {OF_MY_KIND}"),
        format!("SELECT * FROM pick WHERE kind = 1 OR id IN (SELECT c.pick {OF_MY_KIND})"),
    ] {
        // It is brief, it goes in slices, and it is too long to hurry.
        let shown = [0, 3000, 30_000].map(|hidden| {
            let (mut stage, mut commits) = (among_cards(hidden), 0..);
            let ask = |stage: &mut Stage| {
                (stage.views).query_once(&stage.world, principal(1), &text.as_str().into())
            };
            let (asked_at, charged) = (stage.world.offset(), stage.views.charged());
            let shuffle = |stage: &mut Stage| shuffle_cards(stage, commits.next().unwrap());
            let rows = stage.in_slices(1, ask, shuffle).unwrap();
            assert_eq!(rows.offset, asked_at, "{hidden}: {text}");
            (rows.rows, stage.views.charged() - charged)
        });
        assert!(shown.iter().all(|it| *it == shown[0]), "{text}");
    }
}

#[test]
fn the_order_of_a_subscriptions_rows_does_not_show_whether_hidden_rows_made_it_long() {
    let told = [0, 30_000].map(|hidden| {
        let card = numbers("card", "id kind shown").rule("shown = 1");
        let mut stage = Stage::limited(schema([numbers("pick", "id"), card]), Limits::default());
        stage.fill("pick", 20, |n| row![n]);
        stage.fill("card", 600 + hidden, |n| {
            row![n, n % 10, u32::from(n < 600)]
        });
        let mut slices = 0;
        let told = [0, 1].map(|kind| {
            let picks = format!("SELECT * FROM pick WHERE id IN (:a, 7, 5, 3, {kind})");
            let set = [
                Query::new(format!("SELECT * FROM card WHERE kind = {kind}")),
                Query::new(picks).bind("a", 19 - kind),
            ];
            let (drop, set) = (Vec::new(), (0..).map(QueryId).zip(set).collect());
            let change = QueryChange { drop, set };
            let subscribe = |it: &mut Stage| {
                let deltas = &mut Deltas::default();
                (it.views).subscribe(&it.world, viewer(1), principal(1), &change, deltas)
            };
            (stage.in_slices(1, subscribe, |_| slices += 1))
                .unwrap()
                .ops
        });
        assert_eq!(slices > 0, hidden > 0);
        told
    });
    assert!(told[0] == told[1], "the operations differ");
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
        stage.in_slices(1, |it| it.ask(1, text), |_| {}).is_ok()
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
fn a_read_in_the_past_begins_again_if_its_history_is_gone() {
    let text = format!("SELECT c.* {OF_MY_KIND} ORDER BY c.id");
    let ask = |stage: &mut Stage| stage.ask(1, text.as_str());
    let mut stage = among_cards(30_000);
    for _ in 0..2 {
        assert!(stage.in_turn(1, ask).is_none());
        outlast_history(&mut stage);
        assert!(!stage.read_slice(1));
    }
    assert_eq!(stage.in_slices(1, ask, |_| {}), ask(&mut stage));
}

#[test]
fn a_read_that_always_outlasts_its_history_is_hurried_or_refused() {
    let ask = |stage: &mut Stage| stage.ask(1, format!("SELECT c.* {OF_MY_KIND}").as_str());
    assert!(among_cards(2000).in_slices(1, ask, outlast_history).is_ok());
    let error = (among_cards(30_000).in_slices(1, ask, outlast_history)).unwrap_err();
    assert!(error.reason.contains("keeps its history"), "{error}");
}

#[test]
fn hidden_rows_do_not_decide_whether_a_query_that_commits_outrun_is_refused() {
    let text = format!("SELECT * FROM pick WHERE id IN (SELECT c.pick {OF_MY_KIND})");
    for hidden in [0, 30_000] {
        let (mut stage, mut commits) = (among_cards(hidden), 0u32..);
        // It never comes back to a kind that has been searched for.
        let change = |stage: &mut Stage| stage.put("pick", row![0, commits.next().unwrap() + 1]);
        let rows = stage.in_slices(1, |stage| stage.ask(1, text.as_str()), change);
        assert!(rows.is_ok(), "{hidden}: {rows:?}");
    }
}

#[test]
fn a_read_in_the_past_is_refused_for_as_many_rows_as_any_other() {
    let is_answered = |hidden, count: u32| {
        let mut stage = among_cards(hidden);
        stage.fill("card", count, |n| row![1_000_000 + n, 0, 1, 0]);
        let ask = |stage: &mut Stage| stage.ask(1, format!("SELECT c.* {OF_MY_KIND}").as_str());
        stage.fill("card", hidden, |n| row![2_000_000 + n, 0, 0, 0]);
        assert!(stage.in_turn(1, ask).is_none());
        let mut is_ready = stage.views.hurry_read(&stage.world, viewer(1), 2);
        assert!(hidden == 0 || !is_ready);
        while !is_ready {
            is_ready = stage.read_slice(1);
        }
        stage.in_turn(1, ask).unwrap().is_ok()
    };
    let counts = Vec::from_iter(1000..5000);
    let refused = counts[counts.partition_point(|&count| is_answered(0, count))];
    assert!(is_answered(8000, refused - 1) && !is_answered(8000, refused));
}

#[test]
fn a_subscription_that_commits_outrun_is_lost_rather_than_refused() {
    let text = format!("SELECT * FROM pick WHERE id IN (SELECT c.pick {OF_MY_KIND})");
    let (mut stage, mut kinds) = (among_cards(30_000), 1u32..);
    assert!(stage.in_turn(1, |it| it.set(1, 0, text.as_str())).is_none());
    while !stage.read_slice(1) {
        stage.put("pick", row![0, kinds.next().unwrap()]);
    }
    assert!(stage.views.has_lost_read(viewer(1)));
}

#[test]
fn no_one_hidden_row_decides_whether_a_subscription_is_too_long_to_hurry() {
    let text = format!("SELECT c.* {OF_MY_KIND}");
    let mut stage = among_cards(0);
    let mut mixed = 0;
    for hundreds in 0..100 {
        stage.fill("card", 100, |n| row![1000 + 100 * hundreds + n, 0, 0, 0]);
        let tries = (0..10).filter(|_| {
            assert!(stage.in_turn(1, |it| it.set(1, 0, text.as_str())).is_none());
            let is_ready = stage.views.hurry_read(&stage.world, viewer(1), 2);
            stage.views.stop_reading(viewer(1));
            is_ready
        });
        mixed += usize::from((1..10).contains(&tries.count()));
    }
    assert!(mixed >= 3, "{mixed}");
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
    assert!(stage.in_turn(1, |it| it.ask(1, text)).is_none());
    (1..3000).for_each(|n| stage.put("zone", row![(n + 1) % 3, n]));
    let work = stage.work(|it| drop(it.in_slices(1, |it| it.ask(1, text), |_| {}).unwrap()));
    assert!(work < 20 * ROWS as usize, "{work}");
}
