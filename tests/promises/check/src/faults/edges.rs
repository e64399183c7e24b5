//! An edge keeps its clients whatever happens to one voter. The other clients would hide a
//! failure by moving to another node, so one here stays on a single connection.

use super::{Fault, Stage};
use crate::cluster::EDGE;
use crate::limits::Session;
use anyhow::{Context, Result};

pub const FAULTS: &[Fault] = &[
    ("the edge's source is paused", |stage| {
        to_each_voter(stage, |stage, voter| {
            stage.cluster.nodes[voter].signal(libc::SIGSTOP);
            Ok(())
        })
    }),
    ("the edge's source is killed", |stage| {
        to_each_voter(stage, Stage::kill)
    }),
    ("the edge does not hear its source", |stage| {
        to_each_voter(stage, |stage, voter| {
            stage.cluster.network.cut(voter, EDGE);
            Ok(())
        })
    }),
    ("the edge's source hears no other voter", |stage| {
        to_each_voter(stage, |stage, voter| {
            (1..3).for_each(|other| stage.cluster.network.cut((voter + other) % 3, voter));
            Ok(())
        })
    }),
    ("the disk of the edge's source hangs", |stage| {
        to_each_voter(stage, |stage, voter| {
            stage.cluster.nodes[voter].set_disk("hung")
        })
    }),
];

/// Nothing says which voter feeds the edge, so each has its turn, the standbys first.
fn to_each_voter(stage: &mut Stage, harm: fn(&mut Stage, usize) -> Result<()>) -> Result<()> {
    let mut resident = Session::open(&stage.cluster.target.through(EDGE), "resident")?;
    for voter in stage.cluster.roles()?.into_iter().rev() {
        harm(stage, voter)?;
        for _ in 0..10 {
            resident.commit().with_context(|| {
                format!(
                    "the edge's client, with voter {} harmed",
                    stage.cluster.id(voter)
                )
            })?;
            stage.wait(0..50);
        }
        stage.recover()?;
    }
    Ok(())
}
