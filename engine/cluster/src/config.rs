//! Who a node is, whom it talks to, and every period and size that replication uses.

use std::fmt;
use std::time::Duration;

use worldkeep_schema::{Codec, WorldId};

use crate::roster::Roster;

/// The restart rule is sound for exactly this many voters. A world may also have only one.
pub const VOTERS: usize = 3;

const MIB: usize = 1 << 20;

/// Names a machine that keeps the log. The operator chooses it, and gives a replacement machine a higher one.
#[derive(Clone, Copy, Debug, Codec, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct VoterId(pub u32);

/// Names one run of an edge: its [`Config::boot`].
#[derive(Clone, Copy, Debug, Codec, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct EdgeId(pub u64);

/// A node, as the two ends of a link name themselves to each other.
#[derive(Clone, Copy, Debug, Codec, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub enum Peer {
    Voter(VoterId),
    Edge(EdgeId),
}

/// A voter and the address at which it accepts links. The replica never parses addresses.
#[derive(Clone, Debug, Codec, Eq, Ord, PartialEq, PartialOrd)]
pub struct Member {
    pub id: VoterId,
    pub address: String,
}

/// Where a node runs, in the operator's words. Operators are told of it, and the spare's seat goes by it.
#[derive(Clone, Debug, Default, Codec, Eq, PartialEq)]
pub struct Place {
    pub region: Option<String>,
    pub zone: Option<String>,
}

#[derive(Clone, Debug)]
pub struct Config {
    /// A random number drawn anew at every start. It names an edge, tells a voter's runs apart,
    /// and seeds all randomness.
    pub boot: u64,
    /// The voters, a voter itself included. Once a world exists, its own record says who
    /// the voters are, and this list only overrides their addresses.
    pub voters: Vec<Member>,
    /// A fourth machine, which has no seat at the founding. Whichever of the four has none is the spare.
    pub spare: Option<Member>,
    /// Machines that keep the log, and never take a seat in this world.
    pub copies: Vec<Member>,
    pub place: Place,
    /// The highest format level that this node can run. Only a test wants another than the program's.
    pub format_level_max: u32,
    pub tuning: Tuning,
}

/// Periods and sizes. The defaults suit one data centre; tests shrink the sizes.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// How often the primary, and every source of a feed, shows that it is alive.
    pub heartbeat: Duration,
    /// A standby that hears no primary for between one and two of these stands for election.
    pub election_timeout: Duration,
    /// A node that has heard of no working primary for this long stops serving.
    pub contact_timeout: Duration,
    /// So does one that has had no word, for this long, of two voters that hear each other.
    pub alone_max: Duration,
    /// A node that is this far behind the primary stops serving.
    pub lag_max: Duration,
    /// A primary whose own sync or read takes this long hands over to a standby.
    pub disk_stall_max: Duration,
    /// A voter that has answered neither of the others for this long is out until it does.
    pub silence_max: Duration,
    /// While a voter is out, one that is back with an old or empty disk within this time needs no
    /// operator. A voter that is out stands in for another only after as long a silence.
    pub vouch_time: Duration,
    /// How long another node's links can take to dial an address again, once it answers. Only the
    /// owner of the links knows, so the default is none. A voter founds no world before that is over.
    pub redial_max: Duration,

    /// Larger batches are split. Also the size at which a message takes no further entry.
    pub entry_bytes_max: usize,
    /// Entries kept in memory after they were released, for peers that lag a little.
    pub tail_bytes: usize,
    /// Bounds each of: entries not yet durable, bytes sent to a peer and not acknowledged, chunks
    /// on their way to a disk, and bytes released and not yet applied.
    pub window_bytes: usize,
    /// A checkpoint is taken after this much log, or the last checkpoint's size if that is more.
    pub checkpoint_log_bytes: u64,
    /// For how many terms a node remembers where they began. They must all fit in one message.
    pub terms_kept_max: usize,

    /// How many edges a voter feeds before it sends newcomers down the tree. Each level of the
    /// tree adds two hops to every call, so the first is wide.
    pub voter_fanout: usize,
    /// The same for an edge. Newcomers go to the smallest branch, so no edge feeds many until all
    /// do. A relay that stalls holds up all below it, so a thousand edges fit in two levels.
    pub fanout: usize,
    /// How many feed messages a node sends in a second, to all its edges together and with
    /// second copies. The primary gets about as many messages of calls.
    pub feed_messages_per_second: u32,
    /// A node whose links have queues feeds no more edges than this is enough for. It fits in a gigabit.
    pub feed_bytes_per_second: u64,
    /// The longest that a node keeps word of its progress, to pass it upward with calls.
    pub report_interval: Duration,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            heartbeat: Duration::from_millis(50),
            election_timeout: Duration::from_millis(200),
            contact_timeout: Duration::from_secs(3),
            alone_max: Duration::from_millis(1_100),
            lag_max: Duration::from_secs(30),
            disk_stall_max: Duration::from_secs(2),
            silence_max: Duration::from_secs(30),
            vouch_time: Duration::from_secs(10),
            redial_max: Duration::ZERO,
            entry_bytes_max: MIB / 4,
            tail_bytes: 16 * MIB,
            window_bytes: 8 * MIB,
            checkpoint_log_bytes: 64 * MIB as u64,
            terms_kept_max: 1 << 20,
            voter_fanout: 32,
            fanout: 16,
            feed_messages_per_second: 16_000,
            feed_bytes_per_second: 80_000_000,
            report_interval: Duration::from_millis(4),
        }
    }
}

#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
pub enum ConfigError {
    #[error("a world has {VOTERS} voters or one, but {0} are listed")]
    VoterCount(usize),
    #[error(
        "this world's number of voters is {VOTERS}, but `peers.voters` lists 1; list all of them, \
         or to have only one, restore a backup onto an empty voter"
    )]
    TooFewVoters,
    #[error(
        "this world's number of voters is 1, but `peers.voters` lists {VOTERS}; to grow it, list {0} \
         and two with higher numbers, start those, and run `worldkeep grow` while {0} runs"
    )]
    NotGrown(VoterId),
    #[error("{0} is listed twice")]
    DuplicateVoter(VoterId),
    #[error("this node is {0}, which is not in the list of voters")]
    NotListed(VoterId),
    #[error(
        "`peers.copies` lists this node, but its data directory was not a copy's; \
         move the directory aside, and the node will copy the world again"
    )]
    NotDiskOfCopy,
    #[error(transparent)]
    NewerFormat(#[from] worldkeep_schema::NewerFormat),
    #[error("invalid tuning: {0}")]
    Tuning(&'static str),
    #[error("the data directory belongs to {found}, but this node is {expected}")]
    ForeignDisk { expected: VoterId, found: VoterId },
    #[error(
        "the data directory has a log of world {0} and a checkpoint of world {1}, which were promoted apart; \
         take out the files that do not belong there"
    )]
    FilesOfSiblings(WorldId, WorldId),
    #[error("the data directory was written by an incompatible version: {0}")]
    UnreadableDisk(String),
}

impl Config {
    /// Refuses a disk with this roster, if the machine `id` could not start from it.
    pub(crate) fn check_disk(
        &self,
        id: VoterId,
        roster: &Roster,
        is_of_copy: bool,
    ) -> Result<(), ConfigError> {
        let promoted = self.after_promotion(roster);
        let config = promoted.as_ref().unwrap_or(self);
        let (founded, listed) = (roster.seat_count(), config.voters.len());
        // A copy's disk may be from before the promotion that changed the number.
        let is_count_right = founded == listed || promoted.is_some() || is_of_copy;
        match roster.sole_voter() {
            _ if config.lists_copy(id) && !is_of_copy => Err(ConfigError::NotDiskOfCopy),
            _ if is_count_right => Ok(()),
            None => Err(ConfigError::TooFewVoters),
            Some(only) if only != id || roster.grown(&config.voters).is_some() => Ok(()),
            Some(only) => Err(ConfigError::NotGrown(only)),
        }
    }

    /// What this stands for, if it was written before some of its copies were promoted.
    pub(crate) fn after_promotion(&self, roster: &Roster) -> Option<Config> {
        let has_seat = |it: &Member| roster.seat(it.id).is_some();
        let (voters, copies): (Vec<_>, _) = self.copies.iter().cloned().partition(has_seat);
        let is_outdated = !roster.predecessors().is_empty()
            && !voters.is_empty()
            && !self.voters.iter().any(has_seat);
        is_outdated.then(|| Config {
            voters,
            spare: None,
            copies,
            ..self.clone()
        })
    }

    pub(crate) fn lists_copy(&self, id: VoterId) -> bool {
        self.copies.iter().any(|copy| copy.id == id)
    }

    pub fn new(boot: u64, voters: Vec<Member>) -> Self {
        Self {
            boot,
            voters,
            spare: None,
            copies: Vec::new(),
            place: Place::default(),
            format_level_max: worldkeep_schema::format_level_max(),
            tuning: Tuning::default(),
        }
    }

    /// The machines that have a seat, or may get one.
    pub(crate) fn seat_holders(&self) -> impl Iterator<Item = &Member> + Clone {
        self.voters.iter().chain(&self.spare)
    }

    pub(crate) fn listed(&self) -> impl Iterator<Item = &Member> {
        self.seat_holders().chain(&self.copies)
    }

    pub(crate) fn check(&self) -> Result<(), ConfigError> {
        if ![1, VOTERS].contains(&self.voters.len()) {
            return Err(ConfigError::VoterCount(self.voters.len()));
        }
        for (place, member) in self.listed().enumerate() {
            if self
                .listed()
                .take(place)
                .any(|earlier| earlier.id == member.id)
            {
                return Err(ConfigError::DuplicateVoter(member.id));
            }
        }
        self.tuning.check().map_err(ConfigError::Tuning)
    }
}

impl Tuning {
    /// A peer that has missed a heartbeat by this measure is routed around, where that is cheap.
    pub(crate) fn overdue(&self) -> Duration {
        self.heartbeat * 3 / 2
    }

    fn check(&self) -> Result<(), &'static str> {
        if self.heartbeat.is_zero() || self.election_timeout < 3 * self.heartbeat {
            Err("election_timeout must be at least three heartbeats, and those not zero")
        } else if !(1..=MIB).contains(&self.entry_bytes_max) {
            Err("entry_bytes_max must be between 1 byte and 1 MiB")
        } else if self.window_bytes < self.entry_bytes_max {
            Err("window_bytes must be at least entry_bytes_max")
        } else if self.voter_fanout.min(self.fanout) == 0 || self.feed_messages_per_second == 0 {
            Err("fanout and feed_messages_per_second must not be zero")
        } else {
            Ok(())
        }
    }
}

impl From<VoterId> for Peer {
    fn from(id: VoterId) -> Self {
        Peer::Voter(id)
    }
}

impl From<EdgeId> for Peer {
    fn from(id: EdgeId) -> Self {
        Peer::Edge(id)
    }
}

impl fmt::Display for VoterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "voter {}", self.0)
    }
}

impl fmt::Display for Peer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Peer::Voter(id) => id.fmt(f),
            Peer::Edge(EdgeId(id)) => write!(f, "edge {id:016x}"),
        }
    }
}
