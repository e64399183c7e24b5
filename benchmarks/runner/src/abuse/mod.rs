//! Ordinary players' p99, alone and beside one player who misbehaves within the protocol.
//!
//! All are on the primary, so they share every thread. Each case has a new abuser, whose
//! allowances are untouched, and is timed from its first connection on.

mod abuser;
mod crowd;
mod kinds;

use crate::world::World;
use anyhow::Result;
use crowd::Crowd;
use kinds::{KINDS, Kind};
use std::sync::atomic::{AtomicBool, Ordering};
use worldkeep_bench_module::{Populate, Unit};

/// More than one query may return.
const UNITS: u32 = 900_000;
const UNITS_PER_CALL: u32 = 250;
const SIDE: u32 = UNITS.isqrt();
/// One, and as many as a node takes from one address.
const CONNECTIONS: [usize; 2] = [1, 1_000];

struct Scene {
    crowd: Crowd,
    world: World,
}

pub fn names<'a>() -> impl Iterator<Item = &'a str> {
    KINDS.iter().map(|kind| kind.name)
}

pub fn run(wanted: &[&str]) -> Result<()> {
    let mut scene = Scene::new()?;
    scene.crowd.play(false)?.report("abuse/alone");
    for kind in KINDS.iter().filter(|kind| wanted.contains(&kind.name)) {
        for connections in CONNECTIONS {
            if !scene.crowd.recovers()? {
                drop(scene);
                scene = Scene::new()?;
            }
            scene.measure(kind, connections)?;
        }
    }
    Ok(())
}

impl Scene {
    fn new() -> Result<Scene> {
        let mut world = World::start()?;
        let (side, count) = (SIDE, UNITS_PER_CALL);
        let firsts = (0..UNITS).step_by(count as usize);
        world.import(firsts.map(|first| Populate { first, count, side }))?;
        let crowd = Crowd::new(&world)?;
        Ok(Scene { crowd, world })
    }

    fn measure(&mut self, kind: &Kind, connections: usize) -> Result<()> {
        let name = format!("abuse/{}/{connections}", kind.name);
        let (config, over) = (
            self.world.player(&name).table::<Unit>(),
            AtomicBool::new(false),
        );
        let waits = std::thread::scope(|scope| {
            let abuser = scope.spawn(|| abuser::run(kind, &config, connections, &over));
            let waits = self.crowd.play(kind.has_slow_view);
            over.store(true, Ordering::Relaxed);
            abuser.join().expect("the abuser failed").and(waits)
        })?;
        waits.report(&name);
        Ok(())
    }
}
