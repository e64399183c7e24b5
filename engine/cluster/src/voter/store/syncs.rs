//! When the store syncs, what each sync has covered, and what their times say of the disk.

use std::time::Duration;

use worldkeep_log::Job;

use super::{Sync, SyncTicket, VoterStore};
use crate::context::Context;

/// A sync tells of the disk's speed for this long after it has ended.
const SYNC_AGE_MAX: Duration = Duration::from_millis(250);
/// A chunk is answered at the end of the background lane's next turn, so it waits for two turns.
const SYNCS_BEFORE_CHUNK_MAX: u32 = 8;
const BACKGROUND_SILENCE_MAX: Duration = Duration::from_secs(30);
const SLOW_SYNC: Duration = Duration::from_millis(10);

impl VoterStore {
    /// Whether the disk's ration allows a sync now.
    pub fn is_sync_due(&self, cx: &mut Context) -> bool {
        cx.is_due(self.next_sync)
    }

    /// Asks for a sync of all changes so far, and for the entries that readers missed.
    pub fn flush(&mut self, cx: &mut Context) {
        if self.remembering_due.is_some_and(|due| due <= cx.now)
            && (self.requested < self.latest || self.is_idle(cx))
        {
            self.record_committed(cx);
        }
        if self.requested < self.latest && !self.hides_its_world() && self.is_sync_due(cx) {
            self.next_sync = cx.now + self.sync_gap(cx);
            self.requested = self.latest;
            self.syncs.push_back(Sync {
                ticket: self.latest,
                index: self.log.end().index,
                started: cx.now,
            });
            cx.await_disk(Job::Sync {
                token: self.latest.0,
            });
        }
        self.delete_pruned(cx);
        self.log.fetch_missed(cx);
    }

    pub fn synced(&mut self, cx: &mut Context, token: u64) {
        // The disk does the syncs that wait for it as one, and reports them together.
        if let Some(oldest) = self.syncs.front().filter(|sync| sync.ticket.0 <= token)
            && let previous = self.last_sync_ended.replace(cx.now)
            && previous != Some(cx.now)
        {
            let took = cx
                .now
                .since(oldest.started.max(previous.unwrap_or_default()));
            self.gap.synced(cx.now, took);
            cx.counters.syncs += 1;
            cx.counters.sync_time += took;
            cx.counters.slow_syncs += u64::from(took >= SLOW_SYNC);
        }
        while let Some(sync) = self.syncs.pop_front_if(|sync| sync.ticket.0 <= token) {
            self.synced = sync.ticket;
            self.synced_index = self.synced_index.max(sync.index);
            self.last_sync_took = cx.now.since(sync.started);
        }
        self.log.evict(self.synced_index, cx.tuning.tail_bytes);
    }

    pub fn ticket(&self) -> SyncTicket {
        self.latest
    }

    pub fn is_synced(&self, ticket: SyncTicket) -> bool {
        ticket <= self.synced
    }

    pub fn is_all_synced(&self) -> bool {
        self.is_synced(self.latest)
    }

    pub fn is_vote_synced(&self) -> bool {
        self.is_synced(self.vote_ticket)
    }

    pub fn is_lineage_synced(&self) -> bool {
        self.is_synced(self.lineage_ticket)
    }

    pub fn are_incarnations_synced(&self) -> bool {
        self.is_synced(self.incarnations_ticket)
    }

    pub fn synced_index(&self) -> u64 {
        self.synced_index
    }

    pub fn last_sync_took(&self) -> Duration {
        self.last_sync_took
    }

    pub fn sync_gap(&self, cx: &Context) -> Duration {
        self.gap.at(cx.now)
    }

    pub fn seems_rationed(&self, cx: &Context) -> bool {
        self.gap.has_found_limit(cx.now)
    }

    /// How long this disk keeps an entry waiting. Zero while it is idle.
    pub fn sync_time(&self, cx: &Context) -> Duration {
        let is_recent = cx.is_recent(self.last_sync_ended, SYNC_AGE_MAX);
        let last = is_recent.then(|| self.last_sync_took + self.sync_gap(cx) / 2);
        self.waited(cx).max(last.unwrap_or_default())
    }

    /// How long the disk has owed an answer. A read counts, since no sync need follow it.
    pub fn waited(&self, cx: &Context) -> Duration {
        cx.awaited_jobs.longest(cx.now, false)
    }

    pub fn is_stalled(&self, cx: &Context) -> bool {
        self.waited(cx) > cx.tuning.disk_stall_max
    }

    /// Whether the read of a chunk for a peer hangs, or for long anything else, such as the scrub. Commits
    /// do not need that lane of the disk.
    pub fn are_uploads_stalled(&self, cx: &Context) -> bool {
        let usual = SYNCS_BEFORE_CHUNK_MAX * self.last_sync_took + 2 * cx.awaited_jobs.reads_took();
        let allowed = cx.tuning.disk_stall_max + usual;
        cx.awaited_jobs.longest(cx.now, true) > allowed
            || cx.now.since(cx.awaited_jobs.background_answered_at) > BACKGROUND_SILENCE_MAX + usual
    }
}
