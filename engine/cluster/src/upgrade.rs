//! Whether all nodes run a program that knows a format level, so that the world may be raised to it.
//!
//! A node can still go back just after it has said so, and an edge can be away. Such a node stops at the
//! first record or message of the new level, so this check saves time and no call depends on it.

use worldkeep_schema::Codec;

use crate::{Status, VoterId};

/// The highest format levels that a machine and the edges below it can run.
#[derive(Clone, Copy, Debug, Codec, Eq, PartialEq)]
pub struct ProgramLevels {
    pub own: u32,
    pub of_edges: Option<u32>,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, thiserror::Error)]
pub enum UpgradeObstacle {
    #[error("node {} is not heard, so its program is not known; start it", .0.0)]
    Unheard(VoterId),
    #[error("node {} runs a program that goes only to format level {}", .0.0, .1)]
    OldProgram(VoterId, u32),
    #[error("an edge or a backup that {0} feeds runs a program that goes only to format level {1}")]
    OldEdge(VoterId, u32),
}

impl Status {
    /// As a machine that keeps the log knows them: the voters, the spare, the copies and all edges.
    pub fn check_programs(&self, level: u32) -> Result<(), UpgradeObstacle> {
        for machine in self.voters.iter().chain(&self.spares).chain(&self.copies) {
            let id = machine.member.id;
            let ProgramLevels { own, of_edges } =
                machine.levels.ok_or(UpgradeObstacle::Unheard(id))?;
            if own < level {
                return Err(UpgradeObstacle::OldProgram(id, own));
            }
            if let Some(of_edges) = of_edges.filter(|it| *it < level) {
                return Err(UpgradeObstacle::OldEdge(id, of_edges));
            }
        }
        Ok(())
    }
}
