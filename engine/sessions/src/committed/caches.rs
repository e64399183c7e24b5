//! Passes on to a client what the views find for its cache outside commits.

use super::behind::{Behind, CATCHING_UP_MAX};
use super::reads::item;
use super::{Committed, Loaded};
use crate::messages::{News, Notice};
use std::time::Duration;
use worldkeep_protocol::{Block, CloseReason, ServerMessage};
use worldkeep_views::{CacheRows, Need, Update, Viewer};

impl Committed {
    /// Does a slice of the work for a viewer's cache.
    pub(super) fn advance(&mut self, viewer: Viewer, may_read: bool) -> Need {
        let Loaded { world, views, .. } = self.loaded.as_mut().expect("members need a world");
        let (release, mut updates) = (&mut self.releases.open, Vec::new());
        let (steps, need) =
            views.advance(world, (viewer, may_read), &mut release.deltas, &mut updates);
        (release.notices).extend((!steps.is_empty()).then_some(Notice::Watching(steps)));
        let (latest, is_behind, reached) = (
            world.offset(),
            views.is_behind(viewer),
            views.offset_of(viewer),
        );
        let behind = self.behind.remove(&viewer);
        let mut behind = behind.unwrap_or_else(|| Behind::new(viewer, latest, self.now));
        for update in updates {
            if let Err(reason) = self.send(viewer, &mut behind, update) {
                self.close(viewer, reason);
                return Need::Nothing;
            }
        }
        self.trailing.remove(&viewer);
        let release = &mut self.releases.open;
        if !is_behind {
            behind.end(release, latest);
            return need;
        }
        reached.inspect(|&offset| behind.send_outcomes(release, offset));
        behind.hold(release);
        behind.is_queued = false;
        if need == Need::NextCommit {
            behind.used = Duration::ZERO;
        }
        if need != Need::CatchingUp {
            behind.deadline = self.now + CATCHING_UP_MAX;
            let is_reading = may_read && need == Need::Reading;
            (self.trailing).extend((reached == Some(latest) && !is_reading).then_some(viewer));
        }
        self.behind.insert(viewer, behind);
        need
    }

    fn send(
        &mut self,
        viewer: Viewer,
        behind: &mut Behind,
        update: Update,
    ) -> Result<(), CloseReason> {
        if let Some(greeting) = behind.greeting.take() {
            self.count_welcome(viewer);
            behind.outcomes = self.welcome(viewer, &greeting)?;
        }
        let release = &mut self.releases.open;
        match update {
            Update::Refused(error) => return Err(CloseReason::BadQuery(error)),
            Update::Resumed(shapes) => {
                self.resumes += 1;
                release.tell(
                    viewer,
                    News::Items(item(&ServerMessage::Resumed { shapes })),
                );
                behind.hold(release);
            }
            Update::Transaction(transaction) => behind.send_transaction(release, transaction),
            Update::Snapshot {
                rows,
                left_out,
                has_all_events,
            } => {
                self.snapshots += 1;
                let member = self.members.get(viewer).expect("work ends with its member");
                let is_doubted = self.now < member.doubted_until;
                (self.retries).announce((self.now, is_doubted), release, viewer, left_out);
                let (block, ops) = block_of(rows);
                behind.send_block(
                    release,
                    Block {
                        reset: true,
                        has_all_events,
                        ..block
                    },
                    ops,
                );
                behind.deadline = self.now + CATCHING_UP_MAX;
            }
            Update::Changed(rows) => {
                let sent = rows
                    .map(block_of)
                    .map(|(block, ops)| behind.send_block(release, block, ops));
                self.end_change(viewer, sent);
            }
            Update::Restored(id, rows) => {
                release.tell(viewer, News::Items(item(&ServerMessage::QueryRestored(id))));
                let (block, ops) = block_of(rows);
                behind.send_block(release, block, ops);
            }
            Update::NotRestored(id, work) => self.retries.failed(self.now, viewer, id, work),
        }
        Ok(())
    }
}

/// For a change of queries.
fn block_of(
    CacheRows {
        offset,
        time,
        ops,
        shapes,
    }: CacheRows,
) -> (Block, Vec<u8>) {
    let (reset, has_all_events) = (false, false);
    (
        Block {
            offset,
            time: time.into(),
            reset,
            has_all_events,
            shapes,
        },
        ops,
    )
}
