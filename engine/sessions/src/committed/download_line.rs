//! Has long snapshots and answers wait for room before they are built.
//!
//! A *download* holds its bytes of the node's share from when it is built until they have left. While that share is
//! short, every read is kept to a few rows at a time. One that proves long lets go of them, and joins a line in
//! which players take turns. Short ones never wait, and count with their connections' live traffic.
//!
//! The line has a *lane* for each doubling of length, and the lanes get equal bytes of the room that comes free. So no
//! read waits for a crowd of far longer ones, and none starves. A read's length is known only once it is built. It
//! joins the lane for what it has gathered, and a later one if it outgrows that in its turn.

use super::CommittedState;
use super::job_queues::{Job, JobKind};
use super::players::{PlayerKey, key};
use crate::messages::DownloadRoom;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Weak};
use worldkeep_schema::Principal;
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;
use worldkeep_views::ConnectionId;

/// Players who must wait for their own downloads are passed over, so many of a lane at once.
const PLAYERS_PER_TURN: usize = 64;
const LANES: usize = 7;
/// A read that outgrows its lane has taken no room. It costs the lane this part of a turn, so that a crowd
/// moves on quickly, and yet no stream of such reads keeps the later lanes waiting.
const OUTGROWN_PART: u64 = 64;

#[derive(Default)]
struct Lane {
    order: VecDeque<PlayerKey>,
    /// For each player in `order`. It is empty if the player's connections have ended.
    jobs: BTreeMap<PlayerKey, VecDeque<Job>>,
    /// Its next turn is due at this [`DownloadLine::progress`].
    due: u64,
}

/// A job whose turn has come.
#[derive(Clone, Copy)]
struct Turn {
    job: (ConnectionId, JobKind),
    lane: usize,
    /// Until it is built, it counts as the longest of its lane.
    bytes: usize,
}

#[derive(Default)]
pub(super) struct DownloadLine {
    lanes: [Lane; LANES],
    /// The bytes that a lane would have had by now, if it had never been empty.
    progress: u64,
    waiting: BTreeSet<(ConnectionId, JobKind)>,
    /// A player has one at a time.
    turns: BTreeMap<PlayerKey, Turn>,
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

    fn turn_of(&self, job: &Job) -> Option<Turn> {
        let turn = self.turns.get(&key(job.principal)).copied();
        turn.filter(|it| it.job == (job.connection, job.kind))
    }

    pub fn join(&mut self, job: Job, lane: usize) {
        if let Some(Turn { lane, bytes, .. }) = self.turn_of(&job) {
            self.lanes[lane].due -= bytes as u64 - (bytes as u64).div_ceil(OUTGROWN_PART);
            self.end_turn(&job);
        }
        self.waiting.insert((job.connection, job.kind));
        let (player, lane) = (key(job.principal), &mut self.lanes[lane]);
        let jobs = lane.jobs.entry(player).or_insert_with(|| {
            match job.principal.admin {
                true => lane.order.push_front(player),
                false => lane.order.push_back(player),
            }
            VecDeque::new()
        });
        jobs.push_back(job);
    }

    pub fn end_turn(&mut self, job: &Job) {
        if self.turn_of(job).is_some() {
            self.turns.remove(&key(job.principal));
        }
    }

    pub fn remove(&mut self, connection: ConnectionId, principal: Principal) {
        let player = key(principal);
        if (self.turns.get(&player)).is_some_and(|it| it.job.0 == connection) {
            self.turns.remove(&player);
        }
        for kind in [JobKind::Answer, JobKind::Rows] {
            if self.waiting.remove(&(connection, kind)) {
                (self.lanes.iter_mut())
                    .filter_map(|it| it.jobs.get_mut(&player))
                    .for_each(|jobs| jobs.retain(|job| job.connection != connection));
            }
        }
    }
}

impl CommittedState {
    /// Goes before each slice of work. `job` is `None` for a first try. Returns the lane that the job must join, if any.
    pub(super) fn check_room(&mut self, principal: Principal, job: Option<&Job>) -> Option<usize> {
        let gathered = job.map_or(0, |job| match job.kind {
            JobKind::Answer => self.views().gathered_for_answer(job.connection),
            JobKind::Rows => self.views().gathered_for_cache(job.connection),
            JobKind::CatchUp => 0,
        });
        let line = &self.download_line;
        let turn = job.and_then(|it| line.turn_of(it));
        let turn = turn.filter(|it| it.lane >= self.lane_for(gathered));
        let has_room = turn.is_some()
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
        let at_once = turn.map(|it| it.bytes);
        (self.views()).limit_bytes_at_once(at_once.or((!has_room).then_some(short_bytes)));
        (!has_room && !passes && gathered > short_bytes).then(|| self.lane_for(gathered))
    }

    fn longest_of(&self, lane: usize) -> usize {
        match lane + 1 {
            LANES => SNAPSHOT_BYTES_MAX,
            doublings => self.config.short_read_bytes_max << doublings,
        }
    }

    fn lane_for(&self, bytes: usize) -> usize {
        ((0..LANES).find(|&it| bytes <= self.longest_of(it))).unwrap_or(LANES - 1)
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
        let line = &self.download_line;
        let mut untried = (line.lanes.each_ref()).map(|it| it.order.len().min(PLAYERS_PER_TURN));
        let mut promised: usize = line.turns.values().map(|it| it.bytes).sum();
        while let Some(lane) = (0..LANES)
            .filter(|&it| untried[it] > 0)
            .min_by_key(|&it| self.download_line.lanes[it].due)
            && promised < self.config.downloads.free_bytes()
        {
            untried[lane] -= 1;
            promised += self.admit_first_of(lane);
        }
    }

    /// Returns the bytes that it has promised, which are none if the first player has to be passed over.
    fn admit_first_of(&mut self, lane: usize) -> usize {
        let order = &mut self.download_line.lanes[lane].order;
        let player = order.pop_front().expect("no more are taken than wait");
        let jobs = self.download_line.lanes[lane].jobs.remove(&player);
        let (mut jobs, mut bytes) = (jobs.expect("it is in the order"), 0);
        if !jobs.is_empty()
            && !self.download_line.turns.contains_key(&player)
            && !self.awaits_own_download(player)
        {
            bytes = self.longest_of(lane);
            let (first, line) = (jobs.pop_front().unwrap(), &mut self.download_line);
            let job = (first.connection, first.kind);
            line.waiting.remove(&job);
            line.turns.insert(player, Turn { job, lane, bytes });
            // A lane saves up no turns while it is empty.
            line.progress = line.progress.max(line.lanes[lane].due);
            line.lanes[lane].due = line.progress + bytes as u64;
            self.queues.add(first);
        }
        if !jobs.is_empty() {
            let lane = &mut self.download_line.lanes[lane];
            lane.order.push_back(player);
            lane.jobs.insert(player, jobs);
        }
        bytes
    }
}
