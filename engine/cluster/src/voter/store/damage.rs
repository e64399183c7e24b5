//! What the store knows of files that it could not read.

use worldkeep_log::{Position, Reread};

use super::VoterStore;
use crate::ConfigError;
use crate::context::Context;
use crate::kinship::Kinship;
use crate::participation::Participation;
use crate::roster::Seat;
use crate::voter::metadata::{Ban, Metadata, VOTE_SPENT};

/// From here on, no voter stops refusing another on the word of one that could not read its files.
const LEVEL_THAT_DOUBTS_DAMAGE: u32 = 6;

impl VoterStore {
    /// An earlier start could not read the log's end, and went on from older metadata. The runs since have
    /// not passed the restart rule, but have learned things and said so. So this keeps the safer of the two
    /// in each field, and only then gives up the claim to an unknown loss.
    pub(super) fn take_back(
        &mut self,
        cx: &mut Context,
        reread: &Reread,
    ) -> Result<(), ConfigError> {
        let (unread, siblings) = Metadata::read_with_siblings(&reread.metadata)?;
        unread.check_owner(self.id())?;
        // A disk that had no world may have heard of one since, which it must take to be lost.
        let Some(lineage) = unread.lineage else {
            return Ok(());
        };
        self.check_kinship(&lineage)?;
        let kinship = (self.lineage()).map(|own| own.kinship(lineage.world, Some(&lineage.roster)));
        match kinship {
            // It has taken itself for a copy of the earlier world, and may have copied more of that.
            Some(Kinship::Later(own)) if self.log.end() > own.end.0 => return Ok(()),
            // It has joined a successor since, and may be an old disk of one of its voters.
            Some(Kinship::Earlier) => return Ok(()),
            _ => {}
        }
        self.raise_format_level(cx, unread.format_level);
        let world = lineage.world;
        self.metadata.is_of_copy &= unread.is_of_copy;
        self.learn(cx, lineage);
        self.learn_siblings(cx, &siblings);
        self.set_vote(cx, self.term().max(unread.term), VOTE_SPENT);
        if cx.world == Some(world) {
            self.learn_incarnations(cx, unread.incarnations);
            let own = self.participations();
            for seat in Seat::all().filter(|it| unread.participations.of(*it) != own.of(*it)) {
                // A voter of an earlier release may have let it in on this one's word since.
                let participation = match unread.participations.of(seat) {
                    it if it.is_agreed() && cx.format_level >= LEVEL_THAT_DOUBTS_DAMAGE => it,
                    _ => Participation::Returning,
                };
                self.set_participation(cx, seat, participation);
            }
        }
        // While it took itself for a disk of an earlier world, it may have made way for its own.
        let is_succeeded = matches!(
            (self.ban(), self.lineage()),
            (Some(Ban::Succeeded(successor)), Some(own))
                if matches!(own.kinship(successor.world, Some(&successor.roster)), Kinship::Later(_))
        );
        let own = &mut self.metadata;
        if !is_succeeded {
            own.ban.take_if(|it| matches!(it, Ban::Succeeded(_)));
            own.ban = unread.ban.or(own.ban.take());
        }
        if own.founding_image.0.is_empty() {
            own.founding_image = unread.founding_image;
        }
        (self.lost_commits).extend(
            unread
                .remembered_commits
                .positions()
                .chain(reread.committed),
        );
        self.write_metadata(cx);
        self.miss_nothing_after(cx, reread.reached);
        Ok(())
    }

    /// Whether files that could not be read may hold the only copy of a commit. The fault may pass, so
    /// nothing is deleted until another voter covers the loss or an operator accepts it.
    pub fn is_in_doubt(&self) -> bool {
        self.lost_through > self.log.end() && !self.is_loss_covered || self.hides_its_world()
    }

    /// Whether the disk shows no world, but is not empty either.
    pub fn may_hide_a_world(&self) -> bool {
        // A sole voter's whole log shows that its founding was cut short, before any commit.
        let was_never_founded =
            self.missing_founding_image().is_some() && self.lost_through == Position::default();
        self.was_opened_with_damage && self.lineage().is_none() && !was_never_founded
    }

    /// Whether it differs from a disk that simply holds less.
    pub fn may_hide_entries(&self) -> bool {
        self.was_opened_with_damage && self.is_in_doubt()
    }

    pub fn stranded_end(&self) -> Position {
        self.stranded.end()
    }

    /// How far the entries may go that a mend or a later start could add to the log.
    pub fn unread_through(&self) -> Position {
        let lost = self.was_opened_with_damage.then_some(self.lost_through);
        self.stranded.end().max(lost.unwrap_or_default())
    }
}
