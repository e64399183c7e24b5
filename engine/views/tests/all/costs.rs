//! The work that a commit takes, counted rather than timed. A look-up counts as 8 rows, and a row
//! that is sorted as 5.

use crate::row;
use crate::stage::Stage;
use crate::stories::around;
use crate::tables::game;
use worldkeep_protocol::{Query, QueryId};

#[test]
fn a_leaderboard_steps_past_few_rows_whatever_its_size_and_ties() {
    let mut stage = Stage::new(game());
    stage.fill("score", 50_000, |n| row![n, 1]);
    let top = "SELECT * FROM score ORDER BY points DESC LIMIT 100";
    let work = stage.work(|stage| stage.set(1, 0, top).unwrap());
    assert!(work < 1400, "{work}");
    assert!(stage.work(|stage| stage.put("score", row![5, 2])) < 25);
    assert_eq!(stage.told(1), "+score 5 2, -score 49900 1");
    assert!(stage.work(|stage| stage.put("score", row![5, 0])) < 22);
    assert_eq!(stage.told(1), "+score 49900 1, -score 5 2");
}

#[test]
fn only_a_change_of_cell_binds_a_view_again_and_reads_only_the_edges() {
    let mut stage = Stage::new(game());
    stage.fill("monster", 10_000, |n| row![n, n % 10, n / 10 % 10, 1]);
    stage.put("avatar", row![1, 5, 5, 10]);
    stage.set(1, 0, around("monster", 1)).unwrap();
    assert_eq!(stage.work(|stage| stage.put("avatar", row![1, 5, 5, 9])), 0);
    let work = stage.work(|stage| stage.put("avatar", row![1, 6, 5, 9]));
    // The cells that it leaves have tables.
    assert!((400..483).contains(&work), "{work}");
}

#[test]
fn a_resume_reads_only_the_commits_that_concern_it() {
    let mut stage = Stage::new(game());
    let since = stage.world.offset();
    (0..20_000).for_each(|n| stage.put("score", row![n % 5000, n]));
    let mut work = |id: u32| {
        let query = Query::new("SELECT * FROM score WHERE id = :id").bind("id", id);
        stage.work(|stage| {
            let resumed = stage.resume(id, &[(QueryId(0), query)], since).unwrap();
            assert_eq!(resumed.unwrap().transactions.len(), 4);
        })
    };
    assert!(work(1) > 20_000, "the first one builds the chains");
    assert!(work(2) < 200);
}
