//! Passes on to a client what the views find for its cache outside commits.

use super::behind::{Behind, CATCHING_UP_MAX};
use super::reads::item;
use super::{CommittedState, Loaded};
use crate::messages::{BatchEntry, ToConnection};
use std::time::Duration;
use worldkeep_protocol::{Block, CloseReason, ServerMessage};
use worldkeep_views::{CacheRows, ConnectionId, Need, RequestOps, Update};

/// It lasts a few seconds at the highest rates.
const EXTRA_HISTORY_BYTES_MAX: usize = 512 << 20;

impl CommittedState {
    /// Does a slice of the work for a connection's cache.
    pub(super) fn advance(&mut self, connection: ConnectionId, may_read: bool) -> Need {
        let Loaded { world, views, .. } = self.loaded.as_mut().expect("logins need a world");
        let (delta_batch, mut updates) = (&mut self.delta_batches.open, Vec::new());
        if let Some(behind) = self.behind.get(&connection) {
            views.note_wait(connection, self.now, behind.waited(self.now));
        }
        let (steps, need) = views.advance(
            world,
            (connection, may_read),
            &mut delta_batch.deltas,
            &mut updates,
        );
        (delta_batch.entries).extend((!steps.is_empty()).then_some(BatchEntry::Watching(steps)));
        if self.shed_subscriptions().contains(&connection) {
            return Need::Nothing;
        }
        let Loaded { world, views, .. } = self.loaded.as_ref().expect("logins need a world");
        let (latest, is_behind, reached) = (
            world.offset(),
            views.is_behind(connection),
            views.offset_of(connection),
        );
        let behind = self.behind.remove(&connection);
        let mut behind = behind.unwrap_or_else(|| Behind::new(connection, latest, self.now));
        for update in updates {
            if let Err(reason) = self.send(connection, &mut behind, update) {
                self.close(connection, reason);
                return Need::Nothing;
            }
        }
        self.trailing.remove(&connection);
        let delta_batch = &mut self.delta_batches.open;
        if !is_behind {
            behind.end(delta_batch, latest);
            return need;
        }
        reached.inspect(|&offset| behind.send_outcomes(delta_batch, offset));
        behind.hold(delta_batch);
        behind.is_queued = false;
        if need == Need::NextCommit {
            behind.used = Duration::ZERO;
        }
        if need != Need::CatchingUp {
            behind.deadline = self.now + CATCHING_UP_MAX;
            let is_reading = may_read && need == Need::Reading;
            (self.trailing).extend((reached == Some(latest) && !is_reading).then_some(connection));
        }
        self.behind.insert(connection, behind);
        need
    }

    /// Closes those who hold most, until the rest fit the node's memory. Returns them.
    #[inline]
    pub(super) fn shed_subscriptions(&mut self) -> Vec<ConnectionId> {
        let mut closed = Vec::new();
        while let Some(connection) = self
            .loaded
            .as_ref()
            .and_then(|it| it.views.connection_to_shed())
        {
            let greeting = self
                .behind
                .get_mut(&connection)
                .and_then(|it| it.greeting.take());
            let failure = greeting.and_then(|it| self.welcome(connection, &it).err());
            let reason = "this node's memory for subscriptions is spent, and this player's are among the largest";
            self.close(
                connection,
                failure.unwrap_or(CloseReason::OverLimit(reason.into())),
            );
            closed.push(connection);
        }
        closed
    }

    /// Gives all subscriptions together their part of the node's memory, and the history a quarter as much.
    /// Returns how much they both take.
    pub fn limit_subscriptions(&mut self, bytes: usize) -> usize {
        self.views_config.subscription_bytes_max = bytes;
        let Some(loaded) = &mut self.loaded else {
            return 0;
        };
        loaded.views.set_subscription_bytes_max(bytes);
        // An allocator rounds the history's blocks up by as much as a quarter.
        let extra_bytes = EXTRA_HISTORY_BYTES_MAX.min(bytes / 4) / 5 * 4;
        let history = loaded.views.allow_extra_history(extra_bytes) / 4 * 5;
        self.shed_subscriptions();
        self.views().subscription_bytes() + history
    }

    fn send(
        &mut self,
        connection: ConnectionId,
        behind: &mut Behind,
        update: Update,
    ) -> Result<(), CloseReason> {
        if let Some(greeting) = behind.greeting.take() {
            self.count_welcome(connection);
            behind.outcomes = self.welcome(connection, &greeting)?;
        }
        let room = match &update {
            Update::Snapshot { rows, .. }
            | Update::Changed(Ok(rows))
            | Update::Restored(_, rows) => self.room_for(connection, rows.ops.len()),
            _ => None,
        };
        let delta_batch = &mut self.delta_batches.open;
        match update {
            Update::Refused(error) => return Err(CloseReason::BadQuery(error)),
            Update::Resumed(shapes) => {
                self.resumes += 1;
                delta_batch.tell(
                    connection,
                    ToConnection::Items(item(&ServerMessage::Resumed { shapes })),
                );
                behind.hold(delta_batch);
            }
            Update::Transaction(transaction) => behind.send_transaction(delta_batch, transaction),
            Update::Snapshot {
                rows,
                kept,
                left_out,
                has_all_events,
            } => {
                self.snapshots += 1;
                let login = self
                    .logins
                    .get(connection)
                    .expect("work ends with its login");
                let is_doubted = self.now < login.doubted_until;
                (self.retries).announce((self.now, is_doubted), delta_batch, connection, left_out);
                if !kept.is_empty() {
                    let message = item(&ServerMessage::TablesKept(kept));
                    delta_batch.tell(connection, ToConnection::Items(message));
                }
                let (block, ops) = block_of(rows);
                behind.send_block(
                    delta_batch,
                    Block {
                        reset: true,
                        has_all_events,
                        ..block
                    },
                    ops,
                    room,
                );
                behind.deadline = self.now + CATCHING_UP_MAX;
            }
            Update::Changed(rows) => {
                let sent = rows
                    .map(block_of)
                    .map(|(block, ops)| behind.send_block(delta_batch, block, ops, room));
                self.end_change(connection, sent);
            }
            Update::Restored(id, rows) => {
                delta_batch.tell(
                    connection,
                    ToConnection::Items(item(&ServerMessage::QueryRestored(id))),
                );
                let (block, ops) = block_of(rows);
                behind.send_block(delta_batch, block, ops, room);
            }
            Update::NotRestored(id, work) => self.retries.failed(self.now, connection, id, work),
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
) -> (Block, RequestOps) {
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
