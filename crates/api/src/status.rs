//! The JSON that a node gives at `/v1/admin/status`.

use serde::{Deserialize, Serialize};

/// One node at one instant. Counters are totals since its process started.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
#[serde(default)]
pub struct Status {
    /// The number of a voter or a copy.
    pub id: Option<u32>,
    pub role: Role,
    /// As the node's file names them.
    pub region: Option<String>,
    pub zone: Option<String>,
    pub version: String,
    /// The start of the hash of the source's commit, or `unknown`.
    pub commit: String,
    /// The world's, once it is loaded, and the highest that this program can run.
    pub format_level: Option<u32>,
    pub format_level_max: u32,
    pub pid: u32,
    /// Differs in every run of the node.
    pub boot: u32,
    pub uptime_seconds: f64,
    /// Names the history, once the node holds one.
    pub world: Option<String>,
    /// A count of elections, which a restore or a rollback may repeat.
    pub term: u64,
    /// The term at `offset`, as `changes` and `export` print it. It names one history.
    pub full_term: String,
    /// The number of the voter that this node takes for the primary.
    pub primary: Option<u32>,
    pub serving: bool,
    /// This voter has not compiled the world's module, so no call would run if it led now.
    pub lacks_logic: bool,
    pub draining: bool,
    /// The world was restored, and keeps players out and timers waiting until it is opened.
    pub held: bool,
    /// The node has been told to stop or to restart, and is sending its clients away first.
    pub leaving: bool,
    /// What keeps the node from serving.
    pub waiting_for: Option<String>,
    /// Names confirmed entries that another node has held, and that this voter's history lacks.
    pub erased: Option<String>,
    pub voters: Vec<VoterStatus>,
    /// The machines in this voter's file that have no seat, if it names a spare.
    pub spares: Vec<VoterStatus>,
    /// On the primary: a spare could take a seat now.
    pub has_ready_spare: bool,
    /// The copies in the file of this voter or copy.
    pub copies: Vec<VoterStatus>,
    /// On a voter that serves.
    pub survives: Option<crate::Survives>,
    /// The node's file still lists the voters of the world that this one was promoted from.
    pub is_file_outdated: bool,
    /// The world has one voter. See [`Status::ONE_VOTER`].
    pub has_one_voter: bool,
    /// Edges fed through this node.
    pub edges: u64,
    /// Edges to which this voter sends a second copy of the feed.
    pub second_copies: u64,
    /// The links to other nodes on which this one sends by datagram now.
    pub links_on_datagrams: u64,
    /// The nodes that feed this edge, the main one first.
    pub sources: Vec<String>,
    pub links: Vec<LinkStatus>,
    /// From hearing of a commit until the session threads have what it means for clients.
    pub lag_seconds: f64,

    /// The last commit applied here. `checksum` and `rows` are of that same instant.
    pub offset: u64,
    /// The world's time at the last record applied here, in microseconds since 1970.
    pub time: i64,
    /// Hexadecimal. Nodes that have applied the same records have the same.
    pub checksum: String,
    pub rows: u64,
    /// Streams of requests, each with the outcomes that it keeps.
    pub streams: u64,
    /// The outcomes that those streams keep.
    pub outcome_bytes: u64,
    /// About what the world takes of a voter's memory, and the most that the voters allow.
    pub world_bytes: u64,
    pub world_bytes_max: u64,
    /// The memory cap of a module with derived data, which large tables leave to it. Otherwise 0.
    pub module_reserved_bytes: u64,
    /// How much of that all growth leaves to it. It is less while the world has no room for the cap.
    pub module_secured_bytes: u64,
    /// The module is in TypeScript, and was built with an engine that computes some wrong values.
    pub has_faulty_engine: bool,
    /// About what the world takes of an edge's memory, and the least that an edge allows, of those
    /// with less memory than the voters.
    pub edge_bytes: u64,
    pub edge_bytes_max: Option<u64>,
    /// Names the nodes with less memory than the others, while they keep large tables from growing.
    pub growth_limited_by: Option<String>,
    /// This spare has so little memory that the world could not grow if it took a seat.
    pub is_outgrown: bool,
    /// The largest world, by the same measure, that can be restored onto this voter.
    pub restore_bytes_max: Option<u64>,
    /// Up to ten, the largest first.
    pub largest_tables: Vec<TableSize>,
    /// Up to twenty, by what they have cost of late.
    pub costliest_queries: Vec<QueryCost>,
    /// Calls, firings and logins that this voter's writer refused for want of memory.
    pub memory_refusals: u64,
    /// On the primary, the latest reason for one, until the world has room again.
    pub memory_refusal: Option<String>,
    /// On the primary, from 0 to 1, while a migration's tables and indexes are being prepared.
    pub publish_progress: Option<f64>,
    /// How long the earliest timer has been due, by this node's wall clock.
    pub timer_delay_seconds: f64,
    /// The rows of `$requests`.
    pub outgoing_requests: u64,
    /// The rows of `$runs` and of `$failures`.
    pub timer_runs: u64,
    pub timer_failures: u64,
    pub timer_errors: Vec<TimerErrors>,
    /// Kept for clients that resume.
    pub history_bytes: u64,
    /// Positions in the log, which are not offsets.
    pub log_end: u64,
    pub log_durable: u64,
    pub log_released: u64,
    pub log_applied: u64,
    pub disk_low: bool,
    /// Every call is refused, since no two disks have room for it.
    pub disks_full: bool,
    /// Findings of damaged or missing files, and those of them whose files are not replaced yet.
    pub damage_found: u64,
    pub damage_unrepaired: u64,
    /// What has been read again in search of damage, and in how many full passes.
    pub scrubbed_bytes: u64,
    pub scrub_passes: u64,
    /// How far a voter's wall clock is ahead of the nearest other voter's. Negative if behind.
    pub clock_error_seconds: f64,
    pub elections: u64,
    pub syncs: u64,
    /// The time for which a sync was under way, and the syncs that took 10 ms or more.
    pub sync_seconds: f64,
    pub slow_syncs: u64,
    /// How far apart a voter keeps its syncs, because its disk is rationed.
    pub sync_gap_seconds: f64,
    /// How long a commit takes if this voter is the primary, by its disk and its links.
    pub commit_seconds: Option<f64>,
    pub checkpoints: u64,
    /// Purges that have been completed.
    pub purges: u64,
    pub peer_messages_sent: u64,
    pub peer_bytes_sent: u64,

    pub clients: u64,
    /// `None` while the node is far from every limit.
    pub headroom: Option<crate::Headroom>,
    pub connections_refused: u64,
    pub sign_ins_refused: u64,
    /// The time left to the certificate that `clients.certificate` names. Negative once it has expired.
    pub certificate_expiry_seconds: Option<f64>,
    pub requests: u64,
    /// The clients whose frames go by datagram now.
    pub clients_on_datagrams: u64,
    pub datagrams_sent: u64,
    pub frames_sent: u64,
    pub frame_bytes_sent: u64,
    /// How long the oldest waiting frame has been held.
    pub frame_hold_seconds: f64,
    /// Waiting for all clients together.
    pub outbox_bytes: u64,
    /// The most that waited for one client within the last few seconds.
    pub outbox_bytes_max: u64,
    pub resumes: u64,
    pub snapshots: u64,
    /// Clients dropped for falling behind.
    pub evictions: u64,

    /// These count what this voter's writer did while it was the primary.
    pub calls_committed: u64,
    pub calls_rejected: u64,
    pub calls_failed: u64,
    pub calls_refused: u64,
    pub call_errors: Vec<CallErrors>,
    pub writer_busy_seconds: f64,
    /// How long it was held back until the disks had synced, and until the nodes had applied.
    pub writer_held_for_disks_seconds: f64,
    pub writer_held_for_nodes_seconds: f64,
    pub writer_queued_bytes: u64,
    pub calls: Vec<CallCost>,
    pub derived: Vec<DerivedCost>,

    /// User and system time of the whole process.
    pub cpu_seconds: f64,
    /// Those that the process may use.
    pub cpus: u32,
    pub machine: crate::MachineTime,
    pub rss_bytes: u64,
    /// Time on a CPU, by the thread's name.
    pub thread_busy_seconds: std::collections::BTreeMap<String, f64>,
    /// One in a thousand of this node's clients' calls, the quickest first.
    pub traced_calls: Vec<TracedCalls>,
}

/// Calls that took about equally long, from their arrival until their watchers' frames had left.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct TracedCalls {
    /// Each took longer than this.
    pub over_seconds: f64,
    pub count: u64,
    /// What each step on their way took them in all.
    pub hop_seconds: Vec<(String, f64)>,
}

impl Status {
    pub const FAULTY_ENGINE: &str = "This module was built with worldkeep-logic 0.4.0, whose engine \
        computes some wrong values and may have opened an administrator's call to every player. \
        Build the game with a later worldkeep-logic, publish it, and check each call's access.";

    /// What an operator is told of a world with one voter.
    pub const ONE_VOTER: &str =
        "This world has one voter. It survives a crash, but not a lost disk, so keep backups.";

    /// What a node that does not serve needs, in words that follow "waiting for".
    pub fn awaited(&self) -> &str {
        self.waiting_for.as_deref().unwrap_or("the world to load")
    }

    /// Whether this is a voter, and another has been removed with no successor yet.
    pub fn has_empty_seat(&self) -> bool {
        self.id.is_some() && self.voters.len() == 2
    }

    /// Whether this is the primary of a world with a spare, which could not take a seat now.
    pub fn lacks_ready_spare(&self) -> bool {
        self.role == Role::Primary && !self.spares.is_empty() && !self.has_ready_spare
    }
}

/// What a node is doing for the cluster.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// A voter that has not yet checked its disk against the others, or holds no world.
    #[default]
    Recovering,
    Standby,
    Candidate,
    Primary,
    /// It keeps a copy of the log, and takes the seat of a voter that stays away.
    Spare,
    /// It keeps the log, and has no vote unless an operator promotes it to a new world.
    Copy,
    Edge,
}

impl Role {
    pub fn is_voter(self) -> bool {
        !matches!(self, Self::Spare | Self::Copy | Self::Edge)
    }

    /// The name used in JSON.
    pub fn name(self) -> &'static str {
        match self {
            Self::Recovering => "recovering",
            Self::Standby => "standby",
            Self::Candidate => "candidate",
            Self::Primary => "primary",
            Self::Spare => "spare",
            Self::Copy => "copy",
            Self::Edge => "edge",
        }
    }
}

/// About what a table and its indexes take of a voter's memory.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct TableSize {
    pub name: String,
    #[serde(default)]
    pub rows: u64,
    pub bytes: u64,
}

/// What reading the rows of one kind of query has cost a node, since the schema last changed.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct QueryCost {
    /// Its text, with `?` for each value.
    pub query: String,
    pub reads: u64,
    /// Estimated from the rows.
    pub seconds: f64,
}

/// How often a call has been `rejected`, has `failed` or has been `refused`, for one reason.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct CallErrors {
    /// Empty if the writer was not told which.
    pub call: String,
    pub outcome: String,
    pub reason: String,
    /// The latest in words. Unlike the reason, it may hold players' values.
    pub example: String,
    pub count: u64,
}

/// A voter, the spare or a copy, as the answering node knows it.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct VoterStatus {
    pub id: u32,
    pub address: String,
    /// On the primary: the log position that this voter has synced.
    pub synced: Option<u64>,
    /// It has long been silent, and the answering voter can restart without it.
    #[serde(default)]
    pub is_out: bool,
    /// On another voter: how long this one has not been heard, and a number for the run that it was in.
    pub silent_seconds: Option<f64>,
    pub boot: Option<u32>,
    /// As it last said.
    pub region: Option<String>,
    pub zone: Option<String>,
    /// It serves, its disk takes entries, and it is not out. Edges do not know.
    #[serde(default)]
    pub is_working: bool,
    /// On a voter, for the spare or a copy: the age of the oldest commit that it has not synced.
    pub lag_seconds: Option<f64>,
}

impl VoterStatus {
    /// Voters that run are heard about every second.
    pub fn is_silent(&self) -> bool {
        self.silent_seconds >= Some(3.0)
    }
}

/// A link to another node that is in use.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct LinkStatus {
    /// Such as `voter 2`.
    pub peer: String,
    /// The shortest of the last 10 s.
    pub round_trip_seconds: f64,
}

/// Something that game logic logged, from `/v1/admin/logs`.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct ModuleLine {
    /// Microseconds since 1970. It rises with every line of one node.
    pub time: i64,
    pub level: String,
    /// The call or hook.
    pub source: String,
    pub text: String,
    /// These two are set on the line that tells how a call failed. The offset is the latest that it saw.
    pub caller: Option<String>,
    pub after_offset: Option<u64>,
}

impl ModuleLine {
    /// How many of the latest lines a node keeps, beside a few of each call's older errors.
    pub const KEPT_MAX: usize = 2_000;
}

/// What one of the module's calls has cost the writer.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct CallCost {
    pub name: String,
    pub count: u64,
    pub seconds: f64,
    /// Numbers of seconds, each with how many runs took at least that long.
    #[serde(default)]
    pub slow: Vec<(f64, u64)>,
    /// Its slowest run of the last minute or two, if that took a millisecond or more.
    pub slowest_seconds: Option<f64>,
}

/// What building one kind of derived data has cost the writer since the last publish.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct DerivedCost {
    pub name: String,
    pub builds: u64,
    pub seconds: f64,
}

/// How often a timer's call, a job's step or the disconnect hook has gone wrong on one writer.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct TimerErrors {
    pub name: String,
    pub rejected: u64,
    pub failed: u64,
}
