//! The one copy of the world that clients learn from, and the views on it.

mod apply;
mod behind;
mod caches;
mod delta_batches;
mod download_line;
mod held_hellos;
mod history;
mod job_queues;
mod late_hellos;
mod logins;
mod movers;
mod players;
mod reads;
mod schemas;
mod suspended;
mod table_scan;
mod turns;
mod unissued_streams;
mod welcome;

pub use apply::Taken;

use crate::batch_router::UnfinishedBatch;
use crate::messages::{BatchEntry, FromConnection, Greeting, Intent, ToConnection};
use crate::{Config, ViewsConfig};
use behind::Behind;
use bytes::Bytes;
use delta_batches::DeltaBatches;
use download_line::DownloadLine;
use job_queues::JobQueues;
use late_hellos::RecentLogins;
use logins::Logins;
use players::{LOGINS_AT_ONCE, LOGINS_PER_SECOND, Players, Task};
use schemas::Schemas;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use suspended::Retries;
use worldkeep_protocol::{CloseReason, Features};
use worldkeep_schema::{Moment, Offset, Timestamp, WorldId};
use worldkeep_state::{Applied, Change, World};
use worldkeep_views::{ConnectionId, QueryCost, Views};

/// How soon to look again whether the connection groups, or a scan, have caught up.
const BACKLOG_RECHECK: Duration = Duration::from_millis(1);
/// And whether downloads have left.
const DOWNLOADS_RECHECK: Duration = Duration::from_millis(5);
/// Of rows in the indexes that rules add. It takes about half a millisecond.
const FILINGS_PER_TURN: usize = 512;
/// Reads that need those indexes are slow until they are complete, so most turns go to that.
const FILING_TURNS_PER_READ: u64 = 4;

pub struct CommittedState {
    config: Config,
    views_config: ViewsConfig,
    loaded: Option<Loaded>,
    serving: bool,
    logins: Logins,
    movers: movers::Movers,
    recent_logins: RecentLogins,
    held_hellos: held_hellos::HeldHellos,
    /// With their snapshots and queries, which take turns with live traffic.
    players: Players,
    queues: JobQueues,
    download_line: DownloadLine,
    /// When the last turn was, if it left jobs in those.
    jobs_left_at: Option<Moment>,
    behind: BTreeMap<ConnectionId, Behind>,
    check_behind_at: Moment,
    /// Those of them that have nothing to do until there is a commit after this offset.
    trailing: BTreeSet<ConnectionId>,
    trailing_at: Offset,
    /// What tasks have counted for besides their rows.
    task_time: Duration,
    retries: Retries,
    /// As of the last question or poll.
    now: Moment,
    /// The world's time, and when it was first seen. It stands still while nothing is logged.
    world_time: (Timestamp, Moment),
    delta_batches: DeltaBatches,
    applied: Applied,
    /// What has been released since reads had their turn, and whether the next poll only adds to that.
    bytes_since_turn: usize,
    is_amid_backlog: bool,
    filing_turns: u64,
    resumes: u64,
    snapshots: u64,
}

struct Loaded {
    id: WorldId,
    world: World,
    views: Views,
    schemas: Schemas,
    stream_starts: history::StreamStarts,
    table_scans: Vec<table_scan::TableScan>,
}

#[derive(Default)]
pub struct CommittedOutput {
    /// For the [`BatchRouter`](crate::BatchRouter), and then for every connection group.
    pub delta_batch: Option<UnfinishedBatch>,
    /// For the writer.
    pub inputs: Option<Bytes>,
}

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct CommittedStatus {
    pub serving: bool,
    pub offset: Offset,
    /// Equal on all nodes at the same place in the log.
    pub checksum: u64,
    pub rows: u64,
    pub sessions: usize,
    pub streams: usize,
    /// Kept for clients that resume.
    pub history_bytes: usize,
    /// Totals since the start.
    pub resumes: u64,
    pub snapshots: u64,
}

impl CommittedState {
    /// `boot` is a random number drawn anew at every start.
    pub fn new(config: Config, views_config: ViewsConfig, boot: u64) -> Self {
        CommittedState {
            logins: Logins::new(boot, config.resend_after),
            movers: Default::default(),
            held_hellos: Default::default(),
            recent_logins: RecentLogins::new(config.greeting_max),
            delta_batches: DeltaBatches::new(config.delta_batch_bytes_max),
            config,
            views_config,
            loaded: None,
            serving: false,
            players: Players::new(views_config.paced),
            queues: JobQueues::default(),
            download_line: DownloadLine::default(),
            jobs_left_at: None,
            behind: BTreeMap::new(),
            check_behind_at: Moment(0),
            trailing: BTreeSet::new(),
            trailing_at: Offset(0),
            task_time: Duration::ZERO,
            retries: Retries::default(),
            now: Moment(0),
            world_time: (Timestamp(0), Moment(0)),
            applied: Applied::default(),
            bytes_since_turn: 0,
            is_amid_backlog: false,
            filing_turns: 0,
            resumes: 0,
            snapshots: 0,
        }
    }

    pub fn world(&self) -> Option<&World> {
        self.loaded.as_ref().map(|loaded| &loaded.world)
    }

    /// What a recent commit changed.
    pub fn changes_at(&self, offset: Offset) -> Option<impl Iterator<Item = Change<'_>>> {
        let loaded = self.loaded.as_ref()?;
        loaded.views.changes_at(&loaded.world, offset)
    }

    /// For taking images. Records must go through [`CommittedState::apply`].
    pub fn world_mut(&mut self) -> Option<&mut World> {
        self.loaded.as_mut().map(|loaded| &mut loaded.world)
    }

    /// Forgets the world, ahead of loading another copy. Receipts are skipped in between, so every
    /// session ends, and the node goes on under a new lease.
    pub fn unload(&mut self) {
        self.set_serving(false);
        self.logins.take_new_lease();
        self.loaded = None;
    }

    pub fn load(&mut self, id: WorldId, mut world: World) {
        world.keep_added_indexes();
        let views = Views::new(&world, self.views_config);
        let schemas = Schemas::of(world.schema());
        self.loaded = Some(Loaded {
            id,
            stream_starts: history::StreamStarts::new(&world),
            table_scans: Vec::new(),
            world,
            views,
            schemas,
        });
    }

    pub fn set_serving(&mut self, serving: bool) {
        self.serving = serving;
        if !serving {
            for connection in self.logins.connections() {
                self.close(connection, not_serving());
            }
        }
    }

    /// Earlier inputs may have been lost.
    pub fn route_changed(&mut self) {
        self.logins.resend_all();
    }

    pub fn handle(&mut self, now: Moment, FromConnection { connection, intent }: FromConnection) {
        self.now = now;
        match intent {
            Intent::Move(world, offset) => self.movers.add(connection, world, offset),
            Intent::Open(greeting) => {
                match !self.serving && greeting.hello.features.has(Features::HOLD_HELLO) {
                    true => self.held_hellos.add(now, connection, greeting),
                    false => self.begin_login(connection, greeting),
                }
            }
            Intent::Read(read) => {
                if let Some(login) = self.logins.get(connection) {
                    if let Some((grant, loaded)) = login.grant.as_ref().zip(self.loaded.as_ref())
                        && let Err(reason) = grant.check_read(&read, loaded.world.schema())
                    {
                        return self.close(connection, reason);
                    }
                    (self.players).push(now, login.principal, connection, Task::Read(read));
                }
            }
            Intent::Leave { clean } => {
                self.movers.remove(connection);
                self.held_hellos.remove(connection);
                self.remove(connection, clean);
                self.delta_batches.open.tell(connection, ToConnection::Left);
            }
        }
    }

    /// Whether the connection groups are so far behind that no more records should be sent here.
    pub fn is_backlogged(&self) -> bool {
        self.delta_batches.unread_bytes() > self.config.delta_batch_bytes_max
    }

    /// The memory of the delta batches that are on their way, or kept for reuse.
    pub fn delta_batch_bytes(&self) -> usize {
        self.delta_batches.held_bytes()
    }

    /// How many delta batches there have been, and how many of them every connection group has read.
    pub fn delta_batch_counts(&self) -> (u64, u64) {
        self.delta_batches.counts()
    }

    /// The lease that the sessions here are under and when it is next renewed, if there are any clients.
    pub fn lease(&self) -> Option<(u64, Moment)> {
        (!self.logins.is_empty()).then(|| self.logins.lease())
    }

    /// Does a turn's work, and returns when there will be more.
    pub fn poll(&mut self, now: Moment, output: &mut CommittedOutput) -> Option<Moment> {
        self.now = now;
        self.recent_logins.poll(now);
        if let Some(time) = (self.world().map(World::time)).filter(|&t| t != self.world_time.0) {
            self.world_time = (time, now);
        }
        self.delta_batches.reclaim();
        // Even amid a backlog, since whoever still counts as up to date is told of the latest offset.
        self.wake_trailing();
        match std::mem::take(&mut self.is_amid_backlog) {
            true => self.bytes_since_turn += self.delta_batches.open.size(),
            false => self.file_or_read(),
        }
        self.answer_movers();
        let release_at = self.release_held_hellos();
        let check_at = self.check_those_behind();
        let resend_at = self
            .logins
            .poll(now, self.loaded.as_ref().map(|loaded| &loaded.world));
        output.inputs = self.logins.take_inputs();
        let world = self.loaded.as_ref().map(|loaded| &loaded.world);
        output.delta_batch = self.delta_batches.close(world, !self.logins.is_empty());
        if self.is_backlogged() {
            return Some(now + BACKLOG_RECHECK);
        }
        let has_work =
            self.filing_turns > 0 || self.players.waiting() > 0 || !self.queues.is_empty();
        let work_at = [
            has_work.then_some(now),
            self.awaits_table_scan().then_some(now + BACKLOG_RECHECK),
            (!self.download_line.is_empty()).then_some(now + DOWNLOADS_RECHECK),
            check_at,
            release_at,
            self.retries.next_due(),
        ];
        let work_at = work_at.into_iter().flatten().map(|due| due.max(now));
        resend_at.into_iter().chain(work_at).min()
    }

    fn file_or_read(&mut self) {
        self.bytes_since_turn = 0;
        let is_filing = self
            .world_mut()
            .is_some_and(|it| it.file_rows(FILINGS_PER_TURN));
        self.filing_turns = if is_filing { self.filing_turns + 1 } else { 0 };
        if !self.is_backlogged() && self.filing_turns.is_multiple_of(FILING_TURNS_PER_READ) {
            self.work_one_turn();
        }
    }

    pub fn status(&self) -> CommittedStatus {
        let world = self.world();
        CommittedStatus {
            serving: self.serving,
            offset: self.offset(),
            checksum: world.map_or(0, World::checksum),
            rows: world.map_or(0, World::row_count) as u64,
            sessions: self.logins.len(),
            streams: world.map_or(0, World::stream_count),
            history_bytes: (self.loaded.as_ref())
                .map_or(0, |loaded| loaded.views.statistics().history_bytes),
            resumes: self.resumes,
            snapshots: self.snapshots,
        }
    }

    pub fn costliest_queries(&mut self) -> Vec<QueryCost> {
        (self.loaded.as_mut()).map_or(Vec::new(), |it| it.views.costliest_queries(&it.world))
    }

    fn offset(&self) -> Offset {
        self.world().map_or(Offset(0), World::offset)
    }

    /// For how long the world's time has stood still.
    fn idle_for(&self, world: &World) -> Duration {
        match self.world_time {
            (time, since) if time == world.time() => self.now.since(since),
            _ => Duration::ZERO,
        }
    }

    fn begin_login(&mut self, connection: ConnectionId, greeting: Box<Greeting>) {
        match self.admit(&greeting) {
            Ok(()) => {
                let loaded = self.loaded.as_ref().expect("only a world admits");
                let idle = self.idle_for(&loaded.world);
                (self.logins).open(self.now, connection, greeting, &loaded.world, idle);
            }
            Err(reason) => self.close(connection, reason),
        }
    }

    fn admit(&mut self, greeting: &Greeting) -> Result<(), CloseReason> {
        let loaded = (self.loaded.as_ref().filter(|_| self.serving)).ok_or_else(not_serving)?;
        if (greeting.hello.resume.as_ref()).is_some_and(|resume| resume.world != loaded.id) {
            return Err(CloseReason::OtherWorld);
        }
        if let Some(grant) = &greeting.grant {
            let queries = greeting.hello.queries.iter().map(|(_, query)| query);
            grant.check(queries, loaded.world.schema())?;
        }
        self.recent_logins
            .judge(self.now, greeting, &loaded.world)?;
        if !self.players.admit(self.now, greeting) {
            return Err(CloseReason::OverLimit(format!(
                "a player may connect to a node {LOGINS_AT_ONCE} times at once, \
                 then {LOGINS_PER_SECOND} times a second"
            )));
        }
        Ok(())
    }

    fn close(&mut self, connection: ConnectionId, reason: CloseReason) {
        self.remove(connection, false);
        self.delta_batches
            .open
            .tell(connection, ToConnection::Close(reason));
    }

    fn remove(&mut self, connection: ConnectionId, clean: bool) {
        self.trailing.remove(&connection);
        self.behind.remove(&connection);
        let Some(login) = self.logins.remove(connection, clean) else {
            return;
        };
        self.players.leave(connection, &login);
        self.queues.remove(connection, login.principal);
        self.download_line.remove(connection, login.principal);
        self.retries.forget(connection);
        if let Some(loaded) = &mut self.loaded {
            let delta_batch = &mut self.delta_batches.open;
            let steps = loaded.views.remove(connection, &mut delta_batch.deltas);
            (delta_batch.entries)
                .extend((!steps.is_empty()).then_some(BatchEntry::Watching(steps)));
        }
    }
}

fn not_serving() -> CloseReason {
    CloseReason::Unavailable("it is out of touch with the primary, or catching up".into())
}
