//! What the clients sent and got. The verdict is a function of this alone.

use std::ops::RangeInclusive;
use std::sync::LazyLock;
use std::time::Instant;

/// Nanoseconds on the one clock that all clients share.
pub type Time = i64;

pub fn now() -> Time {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    START.elapsed().as_nanos() as Time
}

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Table {
    Account,
    Seat,
    Note,
    Secret,
    Register,
    Ballast,
    /// It is too large for the model, and has a check of its own.
    Grain,
}

/// Each column as a number, the key first. Identities and bytes are digested.
pub type Row = Vec<u64>;
pub type Key = (Table, u64);
pub type Change = (Key, Option<Row>);

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum View {
    Whole(Table),
    /// The accounts in a zone.
    Zone(u64),
    /// The accounts in the zone where this account is now.
    Near(u64),
    /// The accounts in the zones on both sides of this account's.
    Beside(u64),
    /// The accounts in zones where some note lies that the viewer may read.
    Noted,
    /// The three with the most gold.
    Richest,
    Payments,
}

#[derive(Clone, Debug, Default)]
pub struct Record {
    /// The module's own list of commits, read after the last fault.
    pub journal: Vec<Entry>,
    pub clients: Vec<History>,
    /// The nonces up to this one belong to clients that played before these.
    pub earlier_nonces: u64,
    /// Periods in which no two voters could sync, or none could safely lead.
    pub outages: Vec<Outage>,
    pub watched: Watched,
}

/// What was seen by those who only read.
#[derive(Clone, Debug, Default)]
pub struct Watched {
    pub reads: Vec<LongRead>,
    pub feeds: Vec<Feed>,
    /// What limited tokens tried, and the answers.
    pub attempts: Vec<(String, String)>,
}

/// What a client held of the large table at each of these offsets.
#[derive(Clone, Debug)]
pub struct LongRead {
    pub source: Source,
    /// A position in [`SIEVES`].
    pub sieve: usize,
    pub offsets: RangeInclusive<u64>,
    pub totals: Totals,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Source {
    Block,
    Transactions,
    Answer,
    /// It has no hash.
    Summary,
}

/// A condition on the large table, in SQL and as a test of an id and a weight.
pub type Sieve = (&'static str, fn(u64, u64) -> bool);

pub const SIEVES: [Sieve; 4] = [
    ("", |_, _| true),
    ("WHERE weight < 5", |_, weight| weight < 5),
    ("WHERE id >= 10000", |id, _| id >= 10_000),
    ("WHERE id < 35000 AND weight = 7", |id, weight| {
        id < 35_000 && weight == 7
    }),
];

/// Stands for a set of grains, which is too large to keep for each offset.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Totals {
    pub count: u64,
    pub weight: u64,
    pub hash: u64,
}

impl Totals {
    /// Adds a grain if `sign` is 1, and takes it away if that is -1.
    pub fn add(&mut self, sign: i64, id: u64, weight: u64) {
        let hash = fastrand::Rng::with_seed(id << 16 ^ weight).u64(..);
        for (total, part) in [
            (&mut self.count, 1),
            (&mut self.weight, weight),
            (&mut self.hash, hash),
        ] {
            *total = total.wrapping_add(part.wrapping_mul(sign as u64));
        }
    }
}

/// The output of `worldkeep changes`, joined over its restarts.
#[derive(Clone, Debug)]
pub struct Feed {
    pub lines: Vec<Line>,
    /// It must have got this far.
    pub due: u64,
}

#[derive(Clone, Debug)]
pub struct Line {
    pub offset: u64,
    /// Of the journal's entry that the commit added.
    pub nonce: Option<u64>,
    /// The modelled rows, before and after.
    pub rows: Vec<(Table, Option<Row>, Option<Row>)>,
    pub events: Vec<Row>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Entry {
    pub number: u64,
    pub who: u64,
    pub nonce: u64,
    pub action: String,
    pub arguments: Vec<u64>,
}

#[derive(Clone, Debug)]
pub struct Outage {
    pub cause: &'static str,
    pub from: Time,
    pub to: Time,
}

#[derive(Clone, Debug, Default)]
pub struct History {
    pub name: String,
    /// `None` for an administrator.
    pub who: Option<u64>,
    pub calls: Vec<Call>,
    pub steps: Vec<Step>,
    pub answers: Vec<Answer>,
    /// Why each connection ended.
    pub closes: Vec<String>,
    pub resumes: usize,
    pub splices: usize,
    /// Each `CallLimit` that came.
    pub call_limits: Vec<Option<u64>>,
    /// One for each connection that offered datagrams.
    pub datagrams: Vec<DatagramCounts>,
    /// Things that the protocol does not allow.
    pub complaints: Vec<String>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct DatagramCounts {
    /// That the node acknowledged, though only datagrams had carried them.
    pub bytes_sent: u64,
    /// That came first in a datagram.
    pub bytes_received: u64,
    pub early_pieces: u64,
    pub challenges: u64,
    /// How often the WebSocket had to take over the client's messages.
    pub fallbacks: u64,
}

#[derive(Clone, Debug)]
pub struct Call {
    pub nonce: u64,
    pub action: &'static str,
    pub arguments: Vec<u64>,
    pub sent: Time,
    /// Whether a cancellation was ever sent under its ID.
    pub cancelled: bool,
    /// The first report, then those from repeats and look-ups.
    pub reports: Vec<Report>,
}

#[derive(Clone, Debug)]
pub struct Report {
    pub at: Time,
    pub outcome: Outcome,
    /// Where the client's cache stood, if it has one.
    pub cache_offset: Option<u64>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Outcome {
    Committed {
        offset: u64,
        value: u64,
    },
    Rejected(String),
    Failed(String),
    /// The reason, spelled as the HTTP API's code.
    Refused(String),
}

/// One move of a client's cache.
#[derive(Clone, Debug)]
pub struct Step {
    pub offset: u64,
    pub cause: Cause,
    pub changes: Vec<Change>,
}

#[derive(Clone, Debug)]
pub enum Cause {
    Transaction { tag: Vec<u8>, events: Vec<Row> },
    Progress,
    Queries(Vec<View>),
    Snapshot(Vec<View>),
}

/// A one-off query's result.
#[derive(Clone, Debug)]
pub struct Answer {
    pub view: View,
    pub offset: u64,
    pub rows: Vec<Row>,
}

impl Call {
    pub fn outcome(&self) -> Option<&Outcome> {
        self.reports.first().map(|report| &report.outcome)
    }

    pub fn offset(&self) -> Option<u64> {
        match self.outcome()? {
            Outcome::Committed { offset, .. } => Some(*offset),
            _ => None,
        }
    }
}

impl Record {
    pub fn calls(&self) -> impl Iterator<Item = &Call> {
        self.clients.iter().flat_map(|client| &client.calls)
    }
}

impl Table {
    pub const MODELLED: [Table; 6] = [
        Table::Account,
        Table::Seat,
        Table::Note,
        Table::Secret,
        Table::Register,
        Table::Ballast,
    ];

    pub fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

impl View {
    pub fn sql(self) -> String {
        match self {
            View::Whole(table) => format!("SELECT * FROM {}", table.name()),
            View::Zone(zone) => format!("SELECT * FROM account WHERE zone = {zone}"),
            View::Near(id) => format!(
                "SELECT * FROM account WHERE zone IN (SELECT zone FROM account WHERE id = {id})"
            ),
            View::Beside(id) => format!(
                "SELECT a.* FROM account a JOIN account me ON a.zone BETWEEN me.zone - 1 AND me.zone + 1 \
                 WHERE me.id = {id} AND a.zone <> me.zone"
            ),
            View::Noted => "SELECT a.* FROM account a JOIN note n ON n.zone = a.zone".into(),
            View::Richest => "SELECT * FROM account ORDER BY gold DESC LIMIT 3".into(),
            View::Payments => "SELECT * FROM paid".into(),
        }
    }
}

/// The digest of `length` equal bytes.
pub fn digest_run(byte: u8, length: u64) -> u64 {
    length << 8 | u64::from(byte)
}

pub fn digest(bytes: &[u8]) -> u64 {
    match bytes {
        [first, rest @ ..] if *rest == bytes[..rest.len()] => {
            digest_run(*first, bytes.len() as u64)
        }
        _ => bytes.iter().fold(0xcbf2_9ce4_8422_2325, |hash, &byte| {
            (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3)
        }),
    }
}
