//! Derived data by key, with each way to read. Every build logs a line, so that tests can count them.

use std::hint::black_box;
use worldkeep_module::prelude::*;

#[table]
#[index(skyline = (chunk, height), ordered)]
pub struct Wall {
    #[key]
    pub id: u32,
    #[index]
    pub chunk: u32,
    pub height: u8,
    #[unique]
    pub gate: Option<u32>,
}

#[data]
#[derive(Copy, Eq, Hash)]
pub enum Way {
    Get(u32),
    Find(Option<u32>),
    Filter(u32),
    Ungated,
    Tallest(u32),
    Rank(u32),
    Count,
    All,
    /// Reads a wall, and then the chunk that its height names.
    Follow(u32),
    /// Is made from the data of a chunk and of the next.
    Pair(u32),
    /// Is made from data without a key, which is made from data by key.
    ThroughWhole,
    /// Takes so many KiB.
    Large(u32, u32),
    Slow(u32),
    /// Fails while the chunk is empty.
    Picky(u32),
    Circular(u32),
}

/// All that was read.
#[data]
#[derive(Default)]
pub struct Tile {
    pub walls: Vec<Wall>,
    pub numbers: Vec<Option<u64>>,
}

/// Serves both a build and a call, whose answers must agree.
macro_rules! read {
    ($from:expr, $way:expr, $inner:expr, $whole:expr) => {{
        let Tile {
            mut walls,
            mut numbers,
        } = Tile::default();
        match $way {
            Way::Get(id) => walls.extend($from.get::<Wall>(&id)),
            Way::Find(gate) => walls.extend($from.find(Wall::GATE, &gate)),
            Way::Filter(chunk) => walls.extend($from.filter(Wall::CHUNK, &chunk)),
            Way::Ungated => walls.extend($from.filter(Wall::GATE, &None)),
            Way::Tallest(chunk) => {
                let tallest = || $from.scan(Wall::SKYLINE).with(&chunk).descending();
                walls.extend(tallest().limit(2).into_iter().chain(tallest().nth(3)));
            }
            Way::Rank(id) => {
                let low = || $from.scan(Wall::SKYLINE).with(&(id % 4)).range(..3);
                numbers.extend([low().rank_of(&id), Some(low().count())]);
            }
            Way::Count => numbers.push(Some($from.count::<Wall>())),
            Way::All => walls.extend($from.all::<Wall>()),
            Way::Follow(id) => {
                walls.extend($from.get::<Wall>(&id));
                let chunk = walls.first().map(|it| u32::from(it.height));
                walls.extend(
                    chunk
                        .into_iter()
                        .flat_map(|it| $from.filter(Wall::CHUNK, &it)),
                );
            }
            Way::Pair(chunk) => {
                walls.extend(
                    [chunk, chunk + 1]
                        .into_iter()
                        .flat_map(|it| $inner(Way::Filter(it))),
                );
            }
            Way::ThroughWhole => walls = $whole,
            Way::Large(_, kib) => numbers = vec![None; kib as usize * 64],
            Way::Slow(_) => (0..2_000_000).for_each(|step| _ = black_box(step)),
            Way::Picky(chunk) => {
                walls.push($from.filter(Wall::CHUNK, &chunk).next().expect("a wall"))
            }
            Way::Circular(step) => walls = $inner(Way::Circular((step + 1) % 3)),
        }
        Tile { walls, numbers }
    }};
}

impl DerivedFor for Tile {
    type Key = Way;

    fn build(way: &Way, tables: &Tables) -> Self {
        info!(tables, "{way:?}");
        let inner = |way| tables.derived_for::<Tile>(&way).walls.clone();
        read!(tables, *way, inner, tables.derived::<Whole>().0.clone())
    }
}

pub struct Whole(Vec<Wall>);

impl Derived for Whole {
    fn build(tables: &Tables) -> Self {
        Whole(tables.derived_for::<Tile>(&Way::Filter(0)).walls.clone())
    }
}

fn read_directly(cx: &Context, way: Way) -> Tile {
    let inner = |way| read_directly(cx, way).walls;
    read!(cx, way, inner, inner(Way::Filter(0)))
}

#[data]
pub enum Step {
    Put(Wall),
    Remove(u32),
    /// Returns the data, and fails unless that is what the tables hold.
    Look(Way),
    /// Only has it built.
    Touch(Way),
    /// Takes so many MiB for a moment.
    Allocate(u32),
    Reject,
    Panic,
    /// Counts up to this.
    Work(u32),
}

#[call]
pub fn play(cx: &Context, steps: Vec<Step>) -> Result<Vec<Tile>> {
    let mut tiles = Vec::new();
    for step in steps {
        match step {
            Step::Put(wall) => _ = cx.try_insert(&wall).or_else(|_| cx.try_update(&wall)),
            Step::Remove(id) => _ = cx.delete::<Wall>(&id),
            Step::Look(way) => {
                let tile = Tile::clone(&cx.derived_for::<Tile>(&way));
                let sorted = |mut tile: Tile| {
                    tile.walls.sort_by_key(|it| it.id);
                    tile
                };
                assert_eq!(
                    sorted(tile.clone()),
                    sorted(read_directly(cx, way)),
                    "stale"
                );
                tiles.push(tile);
            }
            Step::Touch(way) => _ = cx.derived_for::<Tile>(&way),
            Step::Allocate(mib) => drop(black_box(Vec::<u8>::with_capacity((mib as usize) << 20))),
            Step::Work(count) => (0..count).for_each(|step| _ = black_box(step)),
            Step::Reject => reject!("as asked"),
            Step::Panic => panic!("as asked"),
        }
    }
    Ok(tiles)
}

module! {
    tables: [Wall],
    calls: [Play],
    derived: [Tile, Whole],
}
