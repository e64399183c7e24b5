//! Random writes and publishes near the limit of a voter or of a small edge, on tables with skewed
//! rows. Each is first made in a world with no limit, which shows what it really takes.

use crate::edge_memory::publish_fully;
use crate::memory::{is_committed, set_limit};
use crate::rig::{ADMIN, Client, Rig, publish};
use fastrand::Rng;
use worldkeep_module::Module;
use worldkeep_protocol::{Action, Publish};
use worldkeep_schema::{Outcome, Reader};
use worldkeep_state::{Applied, Input, World};
use worldkeep_writer::WriterConfig;

const EDGE: &str = "small:7400";
const BATCH: u32 = 1000;
const HOOK_ROWS: u32 = 5000;

/// `text` is the name of the column of text, and `extra` are the values of added columns.
macro_rules! market {
    ($name:ident, ($($access:tt)*), $text:ident, $score:ty, { $($columns:tt)* }, { $($extra:tt)* }, { $($entries:tt)* }) => {
        pub mod $name {
            use worldkeep_module::prelude::*;

            #[table($($access)*)]
            #[index(by_text = ($text, price), ordered)]
            pub struct Offer {
                #[key] pub id: u32,
                pub seller: Identity,
                pub buyer: Identity,
                pub price: u32,
                pub is_open: bool,
                pub scores: Vec<$score>,
                $($columns)*
            }

            #[call(admin, deadline_ms = 1000, writes_mib = 8)]
            pub fn add(cx: &Context, first: u32, count: u32, length: u32, scores: u32) {
                for id in first..first + count {
                    cx.insert(&Offer {
                        id,
                        seller: cx.caller(),
                        buyer: cx.caller(),
                        price: id,
                        is_open: true,
                        scores: vec![1u8.into(); scores as usize],
                        $text: format!("{:a<1$}", id % 2000, length as usize),
                        $($extra)*
                    });
                }
            }

            #[call(admin, deadline_ms = 1000, writes_mib = 8)]
            pub fn close(cx: &Context, count: u32) {
                for offer in (0..count).filter_map(|id| cx.get::<Offer>(&id)) {
                    cx.update(&Offer { is_open: false, ..offer });
                }
            }

            #[allow(dead_code)]
            fn restock(cx: &Context) -> Result<()> {
                add(cx, 1 << 30, super::HOOK_ROWS, 200, 0);
                Ok(())
            }

            module! { tables: [Offer], calls: [Add, Close], $($entries)* }
        }
    };
}

market!(open, (public), text, u8, { pub text: String }, {}, {});
market!(indexed, (public), text, u8, { #[index] pub text: String }, {}, {});
market!(widened, (public), text, f64, { pub text: String }, {}, {});
market!(noted, (public), text, u8, { pub text: String, #[default(vec![0u8; 250])] pub note: Vec<u8> }, { note: vec![] }, {});
market!(starred, (public), text, u8, { pub text: String, #[default(7)] #[index] pub stars: u8 }, { stars: 1 }, {});
market!(ruled, (rule = "is_open OR seller = :viewer OR buyer = :viewer"), text, u8, { pub text: String }, {}, {});
market!(renamed, (rule = "is_open OR seller = :viewer OR buyer = :viewer"), title, u8, { #[was("text")] pub title: String }, {}, {});
market!(restocked, (rule = "is_open OR seller = :viewer OR buyer = :viewer"), text, u8, { pub text: String }, {}, { migrate: restock });

/// The first two are those that a world starts with.
pub static MODULES: [&Module; 8] = [
    &open::MODULE,
    &ruled::MODULE,
    &indexed::MODULE,
    &widened::MODULE,
    &noted::MODULE,
    &starred::MODULE,
    &renamed::MODULE,
    &restocked::MODULE,
];

#[derive(Clone, Copy, Debug)]
enum Write {
    /// By its position in [`MODULES`].
    Publish(usize),
    /// So many rows in one call.
    Add(u32),
}

impl Write {
    fn make(self, rig: &mut Rig, admin: &mut Client) -> Outcome {
        match self {
            Write::Publish(module) => publish_fully(rig, admin, MODULES[module]),
            Write::Add(count) => rig.ask(admin, rig.call("add", (1u32 << 29, count, 200u32, 0u32))),
        }
    }
}

/// Some rows, or all in a stretch, are far longer or shorter than the others.
fn skewed_world(seed: u64, module: &Module) -> (Rig, Client) {
    let mut rng = Rng::with_seed(seed);
    let (usual, odd) = (rng.u32(..200), rng.u32(..1500) >> rng.u32(..8));
    let mut stretches = vec![(1, usual, 7000 * u32::from(rng.bool()))];
    stretches.push((rng.u32(..1200), odd, 0));
    stretches.extend((0..rng.u32(8..20)).map(|_| (BATCH, usual, 0)));
    with_rows(module, &stretches)
}

/// Each stretch is a number of rows, the length of their texts, and how many scores they have.
fn with_rows(module: &Module, stretches: &[(u32, u32, u32)]) -> (Rig, Client) {
    let (mut rig, mut first) = (Rig::without_module(WriterConfig::default()), 0);
    let mut admin = rig.open(ADMIN, false);
    rig.ask(&mut admin, Action::Publish(publish(module)));
    for &(count, length, scores) in stretches {
        let added = rig.ask(&mut admin, rig.call("add", (first, count, length, scores)));
        assert!(is_committed(&added), "{added:?}");
        first += count;
    }
    (rig, admin)
}

/// The outcome, and the most that a node holds after any of the write's records.
fn make_and_measure(
    rig: &mut Rig,
    admin: &mut Client,
    write: Write,
    size_of: fn(&World) -> usize,
) -> (Outcome, usize) {
    let (mut node, logged) = (rig.committed.clone(), rig.log.len());
    let outcome = write.make(rig, admin);
    let (mut records, mut peak) = (Reader::new(&rig.log[logged..]), size_of(&node));
    while !records.is_empty() {
        (node.apply_next(&mut records, &mut Applied::default())).unwrap();
        peak = peak.max(size_of(&node));
    }
    (outcome, peak)
}

fn limit_edge(rig: &mut Rig, bytes: usize) {
    set_limit(rig, 1, 1 << 30, &[]);
    let (name, bytes_max) = (EDGE.into(), bytes as u64);
    rig.send_and_settle(&Input::EdgeLimit { name, bytes_max });
}

/// Returns whether the write was accepted.
fn play(seed: u64) -> bool {
    let mut rng = Rng::with_seed(!seed);
    let is_edge = rng.bool();
    let size_of = [World::memory_bytes, World::edge_bytes][usize::from(is_edge)];
    let (first, write) = match seed % 10 {
        0 | 1 => (seed as usize % 2, Write::Add(rng.u32(1000..6000))),
        2 => (1, Write::Publish(7)),
        other => (0, Write::Publish(other as usize - 2)),
    };
    let (rig, admin) = &mut skewed_world(seed, MODULES[first]);
    let before = size_of(&rig.committed);
    let (outcome, needed) = make_and_measure(rig, admin, write, size_of);
    assert!(is_committed(&outcome), "seed {seed}: {outcome:?}");

    // Large tables may take 7/8 of it, which is from half to twice what the write needs.
    let room = (needed - before) * rng.usize(50..200) / 100;
    let limit = (before + room) / 7 * 8;
    let (rig, admin) = &mut skewed_world(seed, MODULES[first]);
    match is_edge {
        true => limit_edge(rig, limit),
        false => set_limit(rig, 1, limit, &[]),
    }
    let (outcome, peak) = make_and_measure(rig, admin, write, size_of);
    let case =
        format!("seed {seed}: {write:?} takes {before} to {needed}, under {limit}: {outcome:?}");
    // One transaction or step may pass the mark, and a small publish may always take a sixteenth.
    assert!(peak <= limit / 16 * 15, "it held {peak}; {case}");
    if !is_committed(&outcome) {
        // What is written in one go is also held for a while as a record, an undo and a change.
        let at_once = match write {
            Write::Add(rows) => rows,
            Write::Publish(module) => HOOK_ROWS * u32::from(module == 7),
        };
        let work = at_once as usize * if is_edge { 2000 } else { 4000 };
        assert!(
            needed + work + (64 << 10) > before + room,
            "it fitted; {case}"
        );
        if let Write::Publish(_) = write {
            assert_eq!(case.contains(EDGE), is_edge, "{case}");
        }
    }
    is_committed(&outcome)
}

/// In parts, so that they run side by side.
mod what_is_accepted_fits_and_what_is_refused_does_not {
    fn play_fifty(first: u64) {
        let accepted = (first..first + 50)
            .filter(|&seed| super::play(seed))
            .count();
        assert!((13..43).contains(&accepted), "{accepted}");
    }

    #[test]
    fn from_seed_0() {
        play_fifty(0);
    }

    #[test]
    fn from_seed_50() {
        play_fifty(50);
    }

    #[test]
    fn from_seed_100() {
        play_fifty(100);
    }

    #[test]
    fn from_seed_150() {
        play_fifty(150);
    }
}

#[test]
fn a_dry_run_is_not_misled_by_one_long_row_by_short_first_rows_or_by_a_new_name() {
    let dry_run = |module: &Module, stretches: [(u32, u32, u32); 2], percent: usize| {
        let (rig, admin) = &mut with_rows(&open::MODULE, &stretches);
        let size = rig.committed.edge_bytes();
        limit_edge(rig, size * percent / 100);
        let dry_run = Publish {
            dry_run: true,
            ..publish(module)
        };
        format!("{:?}", rig.ask(admin, Action::Publish(dry_run)))
    };
    let one_long = dry_run(&widened::MODULE, [(1, 1, 7000), (50_000, 1, 0)], 120);
    assert!(one_long.contains("DryRun"), "{one_long}");
    for (module, first_length) in [(&ruled::MODULE, 1), (&renamed::MODULE, 300)] {
        let outcome = dry_run(module, [(1100, first_length, 0), (10_000, 300, 0)], 200);
        assert!(
            outcome.contains("BadModule") && outcome.contains(EDGE),
            "{outcome}"
        );
    }
}

/// It is past its limit, and half of its voters' reserve holds so many copies of its module.
fn full_world(copies: usize) -> (Rig, Client) {
    let (mut rig, admin) = with_rows(&open::MODULE, &[(100, 100, 0)]);
    let limit = 2 * copies * publish(&open::MODULE).module.len();
    set_limit(&mut rig, 1, limit, &[]);
    assert!(rig.committed.memory_bytes() > limit);
    (rig, admin)
}

fn try_a_patch(rig: &mut Rig, admin: &mut Client) -> String {
    let dry_run = Publish {
        dry_run: true,
        ..publish(&open::MODULE)
    };
    format!("{:?}", rig.ask(admin, Action::Publish(dry_run)))
}

#[test]
fn a_full_world_takes_a_patch_of_its_module_but_not_many_in_a_row() {
    let (rig, admin) = &mut full_world(20);
    for _ in 0..2 {
        rig.run_seconds(10);
        for expected in ["DryRun", "DryRun", "try again in 10 seconds"] {
            let outcome = try_a_patch(rig, admin);
            assert!(outcome.contains(expected), "{outcome}");
        }
    }
}

/// Expected to fail, as docs/known-issues.md says.
#[test]
#[should_panic(expected = "passing on a module")]
fn a_full_world_takes_a_patch_of_a_very_large_module() {
    let (rig, admin) = &mut full_world(12);
    rig.run_seconds(10);
    let outcome = try_a_patch(rig, admin);
    assert!(outcome.contains("DryRun"), "{outcome}");
}

#[test]
fn a_change_of_many_rows_runs_once_every_edge_has_room_to_apply_it() {
    let (rig, admin) = &mut with_rows(&open::MODULE, &[(6000, 1000, 0)]);
    let size = rig.committed.edge_bytes();
    limit_edge(rig, size * 3 / 2);
    let refused = format!("{:?}", rig.ask(admin, rig.call("close", 6000u32)));
    assert!(
        refused.contains("MemoryFull") && refused.contains(EDGE),
        "{refused}"
    );
    assert!(is_committed(&rig.ask(admin, rig.call("close", 200u32))));
    rig.run_seconds(4);
    limit_edge(rig, size * 4);
    assert!(is_committed(&rig.ask(admin, rig.call("close", 6000u32))));
}
