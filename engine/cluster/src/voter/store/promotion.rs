//! What the store keeps of the worlds that this one is related to.

use worldkeep_log::Position;

use super::VoterStore;
use crate::ConfigError;
use crate::context::Context;
use crate::kinship::Kinship;
use crate::voter::Siblings;
use crate::voter::metadata::Lineage;

impl VoterStore {
    pub fn siblings(&self) -> &Siblings {
        &self.siblings
    }

    /// Returns whether anything was news. It may be told before it is synced, so that a disk which
    /// hangs keeps no other node from halting.
    pub fn learn_siblings(&mut self, cx: &mut Context, siblings: &Siblings) -> bool {
        let merged = self.siblings.merged(siblings);
        let is_news = merged != self.siblings;
        if is_news {
            self.siblings = merged;
            self.write_metadata(cx);
        }
        is_news
    }

    /// The log lets files pass that go back to one world, and those of two siblings do.
    pub(super) fn check_kinship(&self, checkpoint: &Lineage) -> Result<(), ConfigError> {
        match self.lineage() {
            Some(own)
                if own.kinship(checkpoint.world, Some(&checkpoint.roster)) == Kinship::Sibling =>
            {
                Err(ConfigError::FilesOfSiblings(own.world, checkpoint.world))
            }
            _ => Ok(()),
        }
    }

    /// For the copy that is promoted. The operator's consent covers all that lies past its log, and
    /// without a claim to more, no later start takes that back.
    pub fn give_up_unread_entries(&mut self, cx: &mut Context) {
        (self.stranded, self.lost_commits) = Default::default();
        self.set_lost_through(cx, Position::default());
    }
}
