//! Faults at random, each begun before the last has ended, with migrations going on.

use super::{Fault, Stage};
use crate::load::Mix;
use anyhow::Result;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::{self, sleep};
use std::time::Duration;

pub const FAULTS: &[Fault] = &[
    ("overlapping faults", overlap),
    ("overlapping faults and migrations", |stage| {
        meanwhile(
            stage,
            &[&["publish", "next.wasm"], &["publish", "first.wasm"]],
        )
    }),
    ("overlapping faults and hand-overs", |stage| {
        meanwhile(stage, &[&["hand-over"]])
    }),
    ("overlapping faults after an empty disk", |stage| {
        let voter = stage.any_voter();
        stage.kill(voter)?;
        stage.cluster.nodes[voter].wipe()?;
        overlap(stage)
    }),
];

pub fn overlap(stage: &mut Stage) -> Result<()> {
    for _ in 0..30 {
        disturb(stage)?;
        stage.wait(20..400);
    }
    stage.load.set_mix(Mix::Play);
    Ok(())
}

fn disturb(stage: &mut Stage) -> Result<()> {
    let last = stage.cluster.nodes.len() - 1;
    let (node, other) = (stage.rng.usize(..=last), stage.rng.usize(..=last));
    match stage.rng.u32(..16) {
        0 => stage.kill(node)?,
        1 => drop(stage.cut_power(&[node])?),
        2 => stage.cluster.nodes[node].signal(libc::SIGSTOP),
        3 => stage.cluster.isolate(node),
        4 | 5 => stage.cluster.network.cut(node, other),
        6 | 7 => {
            stage.cluster.nodes[node].set_disk(["slow", "hung", "full"][stage.rng.usize(..3)])?
        }
        8 => stage.load.set_mix(Mix::Fill),
        9 => stage.load.set_mix(Mix::Play),
        10 | 11 => stage.cluster.nodes[node].start()?,
        _ => stage.cluster.mend()?,
    }
    Ok(())
}

/// An operator keeps giving these commands, which may fail.
fn meanwhile(stage: &mut Stage, commands: &[&[&str]]) -> Result<()> {
    let (target, done) = (stage.cluster.target.clone(), AtomicBool::new(false));
    thread::scope(|scope| {
        scope.spawn(|| {
            for command in commands.iter().cycle().take_while(|_| !done.load(SeqCst)) {
                let _ = match command {
                    ["publish", module] => target.publish(module),
                    other => target.cli(other),
                };
                sleep(Duration::from_millis(300));
            }
        });
        let result = overlap(stage);
        done.store(true, SeqCst);
        result.and(stage.cluster.mend())
    })
}
