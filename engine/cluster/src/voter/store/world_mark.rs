//! Keeps a disk to its world while the files that name that world cannot be read.
//!
//! Such a start goes on from an older checkpoint, or from nothing, and so looks like a disk of an
//! earlier world, or an empty one. It would copy whatever world it heard, and delete its own as
//! damaged. The [`WorldMark`] needs no read, and is on disk before anything is acknowledged.
//!
//! Until a start knows the world, it writes nothing. Whatever it wrote would be later than the files
//! that it could not read, and so would overrule them at the next start.

use worldkeep_log::{Job, Position, Recovered, WorldMark};
use worldkeep_schema::{Codec, WorldId};

use super::VoterStore;
use crate::context::Context;
use crate::kinship::Kinship;
use crate::voter::metadata::Lineage;

/// The world of the files that this start could not read, if the others do not show it.
#[derive(Clone, Copy)]
pub(super) enum HiddenWorld {
    Marked(WorldId),
    /// There is no mark, as a release up to 0.4.0 leaves a disk, or it may be out of date.
    Unknown,
}

fn lineage_in(mark: &WorldMark) -> Option<Lineage> {
    let lineage = Lineage::from_bytes(&mark.detail).ok();
    lineage.filter(|it| it.world.0 == mark.world)
}

impl VoterStore {
    /// The last step of opening. It compares what the log and the checkpoint have said with the mark.
    pub(super) fn compare_mark(
        &mut self,
        cx: &mut Context,
        disk: &Recovered,
        is_listed_as_copy: bool,
    ) {
        let Some(mark) = &disk.mark else {
            // Only a promotion gives a disk another world, and only a copy is promoted.
            let is_hidden = match self.lineage() {
                None => {
                    self.may_hide_a_world()
                        && (disk.has_unread_checkpoint
                            || is_listed_as_copy && !disk.is_marked_as_new)
                }
                Some(_) => {
                    (disk.is_log_damaged || disk.is_end_still_unread || disk.metadata.is_none())
                        && self.was_opened_with_damage
                        && self.seat().is_none()
                        && (is_listed_as_copy || self.is_of_copy())
                }
            };
            // Only a copy signs, so such a disk has no seat, and no commit of its own.
            if !is_hidden || disk.had_signed_mark {
                self.end_hiding(cx);
            }
            return self.mark_world(cx);
        };
        let (world, marked) = (WorldId(mark.world), lineage_in(mark));
        let roster = marked.as_ref().map(|it| &it.roster);
        // Release 0.4.0 promotes a copy without renaming its mark, and only the log's end would show that.
        if self.is_of_copy()
            && roster.is_none_or(|it| it.seat(self.id()).is_none())
            && disk.may_mark_be_stale
            && self.was_opened_with_damage
            && disk.lost_through == Position::UNKNOWN
        {
            return;
        }
        let is_whole = !self.was_opened_with_damage && self.lost_through == Position::default();
        match self.lineage().map(|own| own.kinship(world, roster)) {
            Some(Kinship::Same) if marked.is_some() && mark.is_signed == self.is_of_copy() => {
                self.marked_world = Some(world)
            }
            Some(Kinship::Same | Kinship::Earlier) => {}
            Some(_) if is_whole => {}
            Some(Kinship::Later(own)) if self.log.end() <= own.end.0 => {
                // A loss that lies past the promotion is that world's, so a later start can make it good.
                // And a new record of an unknown one would keep that start from finding the log's end.
                if self.lost_through <= own.end.0 {
                    self.set_lost_through(cx, Position::UNKNOWN);
                }
                self.marked_world = Some(world);
                self.learn(cx, marked.expect("only its roster shows a later world"));
            }
            _ => return self.hidden_world = Some(HiddenWorld::Marked(world)),
        }
        self.end_hiding(cx);
        self.mark_world(cx);
    }

    fn end_hiding(&mut self, cx: &mut Context) {
        self.hidden_world = None;
        self.held_changes.drain(..).for_each(|job| cx.disk(job));
    }

    /// Has the mark name the store's world with the next sync.
    pub(super) fn mark_world(&mut self, cx: &mut Context) {
        let Some(lineage) = self.lineage() else {
            return;
        };
        let world = lineage.world;
        if self.may_take(world) && self.marked_world != Some(world) {
            let mark = WorldMark {
                world: world.0,
                detail: lineage.to_bytes().into(),
                is_signed: self.is_of_copy(),
            };
            self.marked_world = Some(world);
            self.end_hiding(cx);
            self.mark_ticket = self.change(cx, Job::Mark(mark));
            self.lineage_ticket = self.mark_ticket;
        }
    }

    pub fn is_mark_synced(&self) -> bool {
        self.is_synced(self.mark_ticket)
    }

    /// Whether the disk may have any part in this world.
    pub fn may_take(&self, world: WorldId) -> bool {
        match self.hidden_world {
            Some(HiddenWorld::Marked(own)) => own == world,
            Some(HiddenWorld::Unknown) => false,
            None => true,
        }
    }

    /// Whether its unread files are of another world than the one that it goes by, if any.
    pub fn hides_its_world(&self) -> bool {
        self.hidden_world.is_some()
    }
}
