//! A long read goes in slices, and is exact at its end whatever was committed between them.

use crate::row;
use crate::stage::{ADMIN, Stage, identity};
use crate::tables::{numbers, schema};
use worldkeep_views::Limits;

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
