//! Rows that are found by position: through grids, and for comparison through cells that are kept by hand.

use worldkeep_module::prelude::*;

pub const CELL_SIZE: f32 = 64.0;

#[table]
#[grid(x, y, size = CELL_SIZE, per = hive)]
pub struct Bee {
    #[key]
    pub id: u32,
    pub hive: u8,
    pub x: f32,
    pub y: f32,
}

#[table]
#[grid(z, x, y, size = 10.5)]
pub struct Moth {
    #[key]
    pub id: u32,
    #[index(ordered)]
    pub x: i32,
    pub y: f64,
    pub z: u16,
}

#[table]
#[index(cell = (hive, cell_x, cell_y))]
pub struct Ant {
    #[key]
    pub id: u32,
    pub hive: u8,
    pub cell_x: i16,
    pub cell_y: i16,
    pub x: f32,
    pub y: f32,
}

#[data]
pub enum Step {
    PutBee(Bee),
    PutMoth(Moth),
    Delete(u32),
    BeesWithin(u8, [f64; 2], f64),
    BeesInBox(u8, [f64; 2], [f64; 2]),
    MothsWithin([f64; 3], f64),
    MothsInBox([f64; 3], [f64; 3]),
    NearHome(u8),
}

/// The bees of a hive that are within 100 of the origin.
pub struct NearHome(Vec<u32>);

impl DerivedFor for NearHome {
    type Key = u8;

    fn build(hive: &u8, tables: &Tables) -> Self {
        let bees = tables.within(Bee::GRID.per(hive), [0, 0], 100);
        NearHome(bees.map(|it| it.id).collect())
    }
}

/// Returns the sorted ids that each step finds. If it `fails`, it rejects with those.
#[call]
pub fn play(cx: &Context, steps: Vec<Step>, fails: bool) -> Result<Vec<Vec<u32>>, Vec<Vec<u32>>> {
    let take = |step| {
        let mut ids = Vec::new();
        match step {
            Step::PutBee(bee) => cx.upsert(&bee),
            Step::PutMoth(moth) => cx.upsert(&moth),
            Step::Delete(id) => _ = (cx.delete::<Bee>(&id), cx.delete::<Moth>(&id)),
            Step::BeesWithin(hive, centre, radius) => ids.extend(
                cx.within(Bee::GRID.per(&hive), centre, radius)
                    .map(|it| it.id),
            ),
            Step::BeesInBox(hive, low, high) => {
                ids.extend(cx.in_box(Bee::GRID.per(&hive), low, high).map(|it| it.id))
            }
            Step::MothsWithin(centre, radius) => {
                ids.extend(cx.within(Moth::GRID, centre, radius).map(|it| it.id))
            }
            Step::MothsInBox(low, high) => {
                ids.extend(cx.in_box(Moth::GRID, low, high).map(|it| it.id))
            }
            Step::NearHome(hive) => ids.clone_from(&cx.derived_for::<NearHome>(&hive).0),
        }
        ids.sort_unstable();
        ids
    };
    let found = steps.into_iter().map(take).collect();
    if fails { Err(found) } else { Ok(found) }
}

/// Moves a bee, and counts those within a radius of it, if it is given one.
#[call]
pub fn fly(cx: &Context, id: u32, x: f32, y: f32, radius: Option<f32>) -> Result<u32> {
    let bee = cx.get::<Bee>(&id).unwrap_or(Bee { id, hive: 0, x, y });
    cx.upsert(&Bee { x, y, ..bee });
    let count = |radius| {
        cx.within(Bee::GRID.per(&0), [x, y], radius)
            .filter(|it| it.id != id)
            .count()
    };
    Ok(radius.map_or(0, count) as u32)
}

/// The same for an ant.
#[call]
pub fn crawl(cx: &Context, id: u32, x: f32, y: f32, radius: Option<f32>) -> Result<u32> {
    let cell = |at: f32| (at / CELL_SIZE).floor() as i16;
    let hive = cx.get::<Ant>(&id).map_or(0, |it| it.hive);
    let (cell_x, cell_y) = (cell(x), cell(y));
    cx.upsert(&Ant {
        id,
        hive,
        cell_x,
        cell_y,
        x,
        y,
    });
    let Some(radius) = radius else { return Ok(0) };
    let is_near =
        |it: &Ant| it.id != id && (it.x - x).powi(2) + (it.y - y).powi(2) <= radius * radius;
    let mut count = 0;
    for cell_x in cell(x - radius)..=cell(x + radius) {
        for cell_y in cell(y - radius)..=cell(y + radius) {
            count += cx
                .filter(Ant::CELL, &(hive, cell_x, cell_y))
                .filter(is_near)
                .count();
        }
    }
    Ok(count as u32)
}

module! {
    tables: [Bee, Moth, Ant],
    calls: [Play, Fly, Crawl],
    derived: [NearHome],
}
