//! What the clients sent and got. The verdict is a function of this alone.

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
    /// Only probes use it, so the model leaves it out.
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
    /// Periods in which no two voters could sync, or none could safely lead.
    pub outages: Vec<Outage>,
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
