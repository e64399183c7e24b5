//! Has long snapshots and answers wait for room before they are built.
//!
//! A *download* holds its bytes of the node's share from when it is built until they have left. While that share is
//! short, every read is kept to a few rows at a time. One that proves long lets go of them, and joins a line in
//! which players take turns. Short ones never wait, and count with their connections' live traffic.

use super::CommittedState;
use super::job_queues::{Job, JobKind};
use super::players::{PlayerKey, key};
use crate::messages::DownloadRoom;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Weak};
use worldkeep_schema::Principal;
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;
use worldkeep_views::ConnectionId;

/// Players who must wait for their own downloads are passed over, so many in a turn.
const PLAYERS_PER_TURN: usize = 64;

#[derive(Default)]
pub(super) struct DownloadLine {
    order: VecDeque<PlayerKey>,
    /// For each player in `order`. It is empty if the player's connections have ended.
    jobs: BTreeMap<PlayerKey, VecDeque<Job>>,
    waiting: BTreeSet<(ConnectionId, JobKind)>,
    /// Those whose turn has come. Until it is built, each counts as the longest that there can be.
    admitted: BTreeSet<(ConnectionId, JobKind)>,
    /// Whether what the present slice of work sends gets room in the share.
    slice_has_room: bool,
    /// The ticket and the size of the longest download that has passed the share.
    on_top: (Weak<()>, usize),
}

impl DownloadLine {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Zero once that download has left. Its player keeps one copy of the ticket.
    fn bytes_on_top(&self) -> usize {
        self.on_top.1 * usize::from(self.on_top.0.strong_count() > 1)
    }

    pub fn contains(&self, connection: ConnectionId, kind: JobKind) -> bool {
        self.waiting.contains(&(connection, kind))
    }

    pub fn join(&mut self, job: Job) {
        self.waiting.insert((job.connection, job.kind));
        let player = key(job.principal);
        let jobs = self.jobs.entry(player).or_insert_with(|| {
            match job.principal.admin {
                true => self.order.push_front(player),
                false => self.order.push_back(player),
            }
            VecDeque::new()
        });
        jobs.push_back(job);
    }

    pub fn end_turn(&mut self, job: &Job) {
        self.admitted.remove(&(job.connection, job.kind));
    }

    pub fn remove(&mut self, connection: ConnectionId, principal: Principal) {
        for kind in [JobKind::Answer, JobKind::Rows] {
            self.admitted.remove(&(connection, kind));
            if self.waiting.remove(&(connection, kind)) {
                let jobs = self.jobs.get_mut(&key(principal)).expect("it waited");
                jobs.retain(|job| job.connection != connection);
            }
        }
    }
}

impl CommittedState {
    /// Goes before each slice of work. `job` is `None` for a first try. Returns whether the job must join the line.
    pub(super) fn check_room(&mut self, principal: Principal, job: Option<&Job>) -> bool {
        let gathered = job.map_or(0, |job| match job.kind {
            JobKind::Answer => self.views().gathered_for_answer(job.connection),
            JobKind::Rows => self.views().gathered_for_cache(job.connection),
            JobKind::CatchUp => 0,
        });
        let line = &self.download_line;
        let has_room = job.is_some_and(|it| line.admitted.contains(&(it.connection, it.kind)))
            || line.is_empty()
                && !self.config.lacks_room_for_downloads()
                && gathered <= self.config.downloads.free_bytes()
                && !self.awaits_own_download(key(principal));
        // One long download on a slow link can keep the share full for minutes. What fits beside it passes the line.
        let (share, short_bytes) = (&self.config.downloads, self.config.short_read_bytes_max);
        let passes = !has_room
            && line.bytes_on_top() > 0
            && share.held_bytes() + gathered.max(short_bytes)
                <= share.bytes_max().saturating_add(line.bytes_on_top())
            && !self.awaits_own_download(key(principal));
        self.download_line.slice_has_room = has_room || passes;
        (self.views()).limit_bytes_at_once((!has_room).then_some(short_bytes));
        !has_room && !passes && gathered > short_bytes
    }

    /// For so many bytes that the present slice has found.
    pub(super) fn room_for(&mut self, connection: ConnectionId, bytes: usize) -> DownloadRoom {
        if !self.download_line.slice_has_room || bytes <= self.config.asked_frame_bytes() {
            return None;
        }
        let ticket = self.players.ticket(key(self.principal_of(connection)));
        let line = &mut self.download_line;
        if bytes > self.config.downloads.free_bytes().max(line.bytes_on_top()) {
            line.on_top = (Arc::downgrade(&ticket), bytes);
        }
        Some((ticket, self.config.downloads.reserve(bytes)))
    }

    /// Past half of the share a player has one at a time, so that one who does not read cannot take it all.
    fn awaits_own_download(&self, player: PlayerKey) -> bool {
        let share = &self.config.downloads;
        share.held_bytes() > share.bytes_max() / 2 && self.players.has_download(player)
    }

    /// Puts the jobs whose turn has come back into the queues.
    pub(super) fn admit_downloads(&mut self) {
        for _ in 0..self.download_line.order.len().min(PLAYERS_PER_TURN) {
            let line = &mut self.download_line;
            if line.admitted.len() * SNAPSHOT_BYTES_MAX >= self.config.downloads.free_bytes() {
                return;
            }
            let player = line.order.pop_front().expect("no more are taken than wait");
            let mut jobs = line.jobs.remove(&player).expect("it is in the order");
            if !jobs.is_empty() && !self.awaits_own_download(player) {
                let (job, line) = (jobs.pop_front().unwrap(), &mut self.download_line);
                line.waiting.remove(&(job.connection, job.kind));
                line.admitted.insert((job.connection, job.kind));
                self.queues.add(job);
            }
            if !jobs.is_empty() {
                self.download_line.order.push_back(player);
                self.download_line.jobs.insert(player, jobs);
            }
        }
    }
}
