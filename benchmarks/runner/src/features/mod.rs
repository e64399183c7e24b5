//! Each feature of modules and queries, in a small world and in a large one.
//!
//! A world has as many rows of `cargo` as of `unit`. Every feature but the last three leaves it as
//! it found it, so they share one world of each size.

mod audience;
mod holds;
mod live;
mod reads;

use crate::world::World;
use anyhow::Result;
use worldkeep_bench_module::{Populate, Unit};

const SIZES: [(&str, u32); 2] = [("10k", 10_000), ("10m", 10_000_000)];
const UNITS_PER_CALL: u32 = 250;

type Feature = fn(&Scene, &str) -> Result<()>;

const FEATURES: [(&str, Feature); 12] = [
    ("ranges", live::ranges),
    ("boxes", live::boxes),
    ("top-100", live::top_100),
    ("joins", live::joins),
    ("rules", live::rules),
    ("events", live::events),
    ("timers", live::timers),
    ("query-changes", reads::query_changes),
    ("one-off", reads::one_off),
    ("job", holds::job),
    ("publish", holds::publish),
    ("migration", holds::migration),
];

pub struct Scene {
    world: World,
    units: u32,
}

pub fn names<'a>() -> impl Iterator<Item = &'a str> {
    FEATURES.into_iter().map(|(name, _)| name)
}

pub fn run(wanted: &[&str]) -> Result<()> {
    for (size, units) in SIZES {
        let mut scene = Scene {
            world: World::start()?,
            units,
        };
        let (side, count) = (scene.side(), UNITS_PER_CALL);
        let firsts = (0..units).step_by(count as usize);
        scene
            .world
            .import(firsts.map(|first| Populate { first, count, side }))?;
        for (name, feature) in FEATURES {
            if wanted.contains(&name) {
                feature(&scene, &format!("{name}/{size}"))?;
                scene.world.cluster.wait_until_agreed()?;
            }
        }
    }
    Ok(())
}

impl Scene {
    fn side(&self) -> u32 {
        self.units.isqrt()
    }

    fn unit(&self, id: u32) -> Unit {
        Unit::at_start(id, self.side())
    }

    /// `count` units, spread evenly through the table.
    fn spread(&self, count: usize) -> Vec<Unit> {
        let ids = (0..self.units).step_by(self.units as usize / count);
        ids.map(|id| self.unit(id)).collect()
    }
}

fn units_of(zone: u32) -> std::ops::Range<u32> {
    zone * Unit::PER_ZONE..(zone + 1) * Unit::PER_ZONE
}
