//! A grid finds what a plain scan finds, also among a call's own writes and after those are undone.

use crate::rig::{Rig, WASM, native};
use fastrand::Rng;
use std::collections::BTreeMap;
use swarm::{Bee, Moth, Play, Step};
use worldkeep_logic::Compiler;
use worldkeep_schema::{Grid, IndexKind, TableDef, Type};

/// By id: a bee's hive, and the coordinates.
type Places<const AXES: usize> = BTreeMap<u32, (u8, [f64; AXES])>;

fn coordinate(random: &mut Rng, corner: f64) -> f64 {
    let odd = [
        f64::NAN,
        f64::INFINITY,
        f64::NEG_INFINITY,
        1e30,
        -1e30,
        -0.0,
    ];
    match random.u8(..30) {
        0 => random.choice(odd).unwrap(),
        _ => corner + f64::from(random.i16(-300..300)) / 2.0,
    }
}

fn ids<const AXES: usize>(
    places: &Places<AXES>,
    hive: u8,
    is_inside: impl Fn([f64; AXES]) -> bool,
) -> Vec<u32> {
    let found = places
        .iter()
        .filter(|(_, it)| it.0 == hive && is_inside(it.1));
    found.map(|it| *it.0).collect()
}

fn in_box<const AXES: usize>(low: [f64; AXES], high: [f64; AXES]) -> impl Fn([f64; AXES]) -> bool {
    move |at| (0..AXES).all(|n| low[n] <= at[n] && at[n] <= high[n])
}

/// Two points that are infinite alike have no distance along that axis.
fn within<const AXES: usize>(centre: [f64; AXES], radius: f64) -> impl Fn([f64; AXES]) -> bool {
    move |at| {
        let squares = (0..AXES)
            .filter(|&n| at[n] != centre[n])
            .map(|n| (at[n] - centre[n]).powi(2));
        radius >= 0.0 && squares.sum::<f64>() <= radius * radius
    }
}

fn play(rig: &mut Rig, seed: u64) {
    let random = &mut Rng::with_seed(seed);
    // The second lies where the bees' cells end.
    let corner = random.choice([0.0, 0.0, 64.0 * 32767.0, -1e5]).unwrap();
    let (mut bees, mut moths, mut found) = (Places::<2>::new(), Places::<3>::new(), 0);
    for turn in 0..300 {
        let (before, mut steps, mut expected) =
            ((bees.clone(), moths.clone()), Vec::new(), Vec::new());
        for _ in 0..random.u8(1..12) {
            let (id, hive) = (random.u32(..400), random.u8(..2));
            let [x, y, z] = [corner, corner, 100.0].map(|it| coordinate(random, it));
            let reach = random
                .choice([0.0, 2.5, 20.0, 64.0, 100.0, 1e40, -1.0, f64::NAN])
                .unwrap();
            let (step, ids) = match random.u8(..16) {
                0..4 => {
                    let near = bees.get(&id).filter(|_| random.bool());
                    let [x, y] = near
                        .map_or([x, y], |it| it.1.map(|at| at + 9.5))
                        .map(|it| it as f32);
                    bees.insert(id, (hive, [x.into(), y.into()]));
                    (Step::PutBee(Bee { id, hive, x, y }), Vec::new())
                }
                4..8 => {
                    let (x, z) = (x as i32, z as u16);
                    moths.insert(id, (0, [z.into(), x.into(), y]));
                    (Step::PutMoth(Moth { id, x, y, z }), Vec::new())
                }
                8 => {
                    _ = (bees.remove(&id), moths.remove(&id));
                    (Step::Delete(id), Vec::new())
                }
                // The writer leaves rows unfiled until an index is first read.
                _ if turn < 100 => continue,
                9 | 10 => (
                    Step::BeesWithin(hive, [x, y], reach),
                    ids(&bees, hive, within([x, y], reach)),
                ),
                11 => {
                    let (low, high) = ([x, y], [x + reach, coordinate(random, corner)]);
                    (
                        Step::BeesInBox(hive, low, high),
                        ids(&bees, hive, in_box(low, high)),
                    )
                }
                12 => (
                    Step::MothsWithin([z, x, y], reach),
                    ids(&moths, 0, within([z, x, y], reach)),
                ),
                13 => {
                    let (low, high) = ([z, x, y], [z, x, y].map(|it| it + reach));
                    (
                        Step::MothsInBox(low, high),
                        ids(&moths, 0, in_box(low, high)),
                    )
                }
                _ => (
                    Step::NearHome(hive),
                    ids(&bees, hive, within([0.0; 2], 100.0)),
                ),
            };
            found += ids.len();
            steps.push(step);
            expected.push(ids);
        }
        let (fails, said) = (random.u8(..5) == 0, format!("seed {seed}: {steps:?}"));
        let (Ok(answers) | Err(answers)) = rig.call(Play { steps, fails });
        assert_eq!(answers, expected, "{said}");
        if fails {
            (bees, moths) = before;
        }
    }
    assert!(found > 1000, "seed {seed} found only {found} rows");
}

#[test]
fn a_search_by_position_finds_the_rows_of_a_plain_scan() {
    (0..20).for_each(|seed| play(&mut Rig::new(native(&swarm::MODULE)), seed));
    let module = worldkeep_devtools::test_game(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/swarm"));
    (0..3).for_each(|seed| play(&mut Rig::new(WASM.compile(&module).unwrap()), seed));
}

#[test]
fn a_grid_that_cannot_work_is_refused_with_the_cause() {
    fn grid(bee: &mut TableDef, axes: u8, size: f64) {
        bee.indexes[0].grid = Some(Grid::new(axes, size));
    }
    type Spoil = fn(&mut TableDef);
    let cases: [(Spoil, &str); 9] = [
        (|it| grid(it, 1, 1.0), "two or three coordinates"),
        (|it| grid(it, 4, 1.0), "two or three coordinates"),
        (|it| grid(it, 2, 0.0), "a finite number above 0"),
        (|it| grid(it, 2, f64::NAN), "a finite number above 0"),
        (
            |it| it.indexes[0].kind = IndexKind::Ordered,
            "cannot be ordered",
        ),
        (|it| it.indexes[0].columns[2] = 9, "no column number 9"),
        (|it| it.columns[1].ty = Type::F32, "can hold a float"),
        (
            |it| it.columns[2].ty = Type::String,
            "`x`: a coordinate must be a number",
        ),
        (
            |it| {
                it.indexes.push(it.indexes[0].clone());
                it.indexes[1].name.push('2');
            },
            "2 grids, over the limit of 1",
        ),
    ];
    for (spoil, expected) in cases {
        let mut schema = swarm::MODULE.describe().schema;
        spoil(&mut schema.tables[0]);
        crate::rig::assert_mentions(&schema.validate().unwrap_err().0, expected);
    }
}
