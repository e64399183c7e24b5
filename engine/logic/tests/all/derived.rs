//! Derived data is built once, apart from the call that needs it, and is never stale.

use crate::rig::{Rig, assert_mentions, native, on_both_hosts, wasm_probe};
use probe::Ending::{self, Commit, Panic, Reject};
use probe::{Open, ReadDerived, Score};
use worldkeep_schema::Timestamp;

const POINTS: u8 = 0;
const DOUBLED: u8 = 1;
const HUGE: u8 = 2;
const CIRCULAR: u8 = 3;

fn score(player: u32, points: i32) -> Score {
    Score {
        board: 0,
        points,
        player,
    }
}

fn read(rig: &mut Rig, which: u8, scores: &[Score], ending: Ending) -> Result<i64, String> {
    rig.context.admin = true;
    let scores = scores.into();
    rig.attempt(ReadDerived {
        which,
        scores,
        ending,
    })?
}

fn builds(rig: &mut Rig) -> usize {
    let log = rig.logic.take_log();
    log.iter().filter(|line| line.text == "built").count()
}

#[test]
fn it_is_built_once_whatever_becomes_of_the_calls() {
    on_both_hosts(|rig| {
        rig.insert([score(1, 5)]);
        for ending in [Reject, Panic, Reject] {
            assert_mentions(&read(rig, POINTS, &[], ending).unwrap_err(), "as asked");
        }
        let (name, guild) = ("in another table".into(), None);
        rig.call(Open { name, guild }).unwrap();
        assert_eq!(read(rig, DOUBLED, &[], Commit), Ok(10));
        assert_eq!(builds(rig), 1);
    });
}

#[test]
fn it_follows_its_tables_even_through_other_data_and_within_a_call() {
    on_both_hosts(|rig| {
        assert_eq!(read(rig, DOUBLED, &[], Commit), Ok(0));
        let log = Vec::from_iter(rig.logic.take_log().into_iter().map(|line| line.text));
        assert_eq!(log, ["built", "reading"]);
        rig.insert([score(1, 5)]);
        assert_eq!(read(rig, DOUBLED, &[], Commit), Ok(10));
        assert_eq!(read(rig, DOUBLED, &[score(2, 1)], Commit), Ok(12));
        read(rig, DOUBLED, &[score(3, 100)], Reject).unwrap_err();
        assert_eq!(read(rig, DOUBLED, &[], Commit), Ok(12));
    });
}

#[test]
fn a_build_that_failed_is_not_tried_again_until_its_tables_change() {
    on_both_hosts(|rig| {
        rig.insert([score(1, 13)]);
        for _ in 0..3 {
            assert_mentions(&read(rig, POINTS, &[], Commit).unwrap_err(), "unlucky");
        }
        assert_eq!(builds(rig), 1);
        assert_eq!(read(rig, POINTS, &[score(2, 1)], Commit), Ok(14));
        let problem = read(rig, CIRCULAR, &[], Commit).unwrap_err();
        assert_mentions(&problem, "Circular` is built from itself");
    });
}

#[test]
fn a_build_has_limits_of_its_own() {
    let rig = &mut Rig::new(wasm_probe());
    rig.insert([score(1, 300_000_000)]);
    assert_eq!(read(rig, POINTS, &[], Commit), Ok(300_000_000));
    // Otherwise a player could have the world wait at each call, and be rejected.
    let own_change = read(rig, POINTS, &[score(2, 1)], Reject).unwrap_err();
    assert_mentions(&own_change, "deadline of 20ms");
    let problem = read(rig, HUGE, &[], Commit).unwrap_err();
    assert_mentions(
        &problem,
        "Huge` could not be built: the module asked for more",
    );
    builds(rig);
    assert_eq!(read(rig, POINTS, &[], Commit), Ok(300_000_000));
    assert_eq!(builds(rig), 0);
}

#[test]
fn a_failure_through_other_data_ends_when_that_datas_tables_change() {
    on_both_hosts(|rig| {
        rig.insert([score(1, 13)]);
        for which in [POINTS, DOUBLED] {
            assert_mentions(&read(rig, which, &[], Commit).unwrap_err(), "unlucky");
        }
        rig.insert([score(2, 1)]);
        assert_eq!(read(rig, DOUBLED, &[], Commit), Ok(28));
    });
}

#[test]
fn a_build_that_ran_out_of_memory_is_tried_again_after_a_while() {
    let rig = &mut Rig::new(wasm_probe());
    for (seconds, tries) in [(0, 1), (1, 0), (60, 1)] {
        rig.set_time(Timestamp(seconds * 1_000_000));
        read(rig, HUGE, &[], Commit).unwrap_err();
        assert_eq!(builds(rig), tries);
    }
}

mod bare {
    use worldkeep_module::prelude::*;

    #[table]
    pub struct Price {
        #[key]
        pub id: u32,
    }

    module! { tables: [Price], calls: [] }
}

mod priced {
    use worldkeep_module::prelude::*;

    #[table]
    pub struct Price {
        #[key]
        pub id: u32,
        #[default(0)]
        pub gold: u32,
        #[default(0)]
        pub gems: u32,
    }

    pub struct First(u32, u32);

    impl Derived for First {
        fn build(tables: &Tables) -> Self {
            let price = tables.get::<Price>(&0).unwrap();
            First(price.gold, price.gems)
        }
    }

    #[call]
    pub fn set(cx: &Context, gold: u32, gems: u32) -> Result<(u32, u32)> {
        cx.update(&Price { id: 0, gold, gems });
        let first = cx.derived::<First>();
        Ok((first.0, first.1))
    }

    module! { tables: [Price], calls: [Set], derived: [First] }
}

/// These two rows have the same checksum.
#[test]
fn it_follows_a_value_from_one_added_column_to_another() {
    let rig = &mut Rig::new(native(&bare::MODULE));
    rig.insert((0..300).map(|id| bare::Price { id }));
    rig.publish(native(&priced::MODULE)).unwrap();
    for (gold, gems) in [(50_000, 0), (0, 33_616)] {
        assert_eq!(rig.call(priced::Set { gold, gems }), Ok((gold, gems)));
    }
}
