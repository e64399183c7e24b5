//! The HTTP requests that calls have asked for.
//!
//! Each shares its id with a timer for the call that takes its answer. That timer is never due until
//! the answer is here. So the call runs once and outlives publishes as any timer's does, and the
//! request lasts exactly as long as its timer.

use crate::system::{FAILED_REQUESTS, REQUESTS, ordered_table};
use crate::{FAILURES_MAX, Transaction, TransactionError, World};
use std::ops::Bound;
use worldkeep_schema::{CallId, Codec, Field, Reader, TableDef, Timestamp, Type};
use xxhash_rust::xxh3::xxh3_128;

/// The start of the year 9999, which every client can still show as a date.
const NEVER: Timestamp = Timestamp(253_370_764_800_000_000);

/// A row of `$requests`.
#[derive(Clone, Debug, Codec, Eq, PartialEq)]
pub struct Outgoing {
    pub id: u64,
    /// `None` once it has been answered or given up.
    pub next_attempt: Option<Timestamp>,
    pub summary: OutgoingSummary,
    /// Encoded. It stays after the last attempt, and so keeps its room for the call's writes.
    pub request: Vec<u8>,
    /// Encoded. While there is a next attempt, it has only the last one's status.
    pub response: Option<Vec<u8>>,
}

/// The columns that `$failed_requests` has too.
#[derive(Clone, Debug, Default, Codec, Eq, PartialEq)]
pub struct OutgoingSummary {
    pub host: String,
    pub method: String,
    pub url: String,
    pub key: String,
    pub asked: Timestamp,
    pub attempts: u32,
    /// What went wrong the last time.
    pub error: Option<String>,
}

/// `$requests` and `$failed_requests`.
pub fn outgoing_tables() -> [TableDef; 2] {
    let optional = |ty| Type::Option(Box::new(ty));
    let columns = |time, last: &[(&'static str, Type)]| {
        let first = [
            ("id", Type::U64),
            time,
            ("host", Type::String),
            ("method", Type::String),
            ("url", Type::String),
            ("request_key", Type::String),
            ("asked", Type::Timestamp),
            ("attempts", Type::U32),
            ("error", optional(Type::String)),
        ];
        Vec::from_iter((first.iter().chain(last)).map(|(name, ty)| Field::new(*name, ty.clone())))
    };
    let waiting = columns(
        ("next_attempt", optional(Type::Timestamp)),
        &[
            ("request", Type::Bytes),
            ("response", optional(Type::Bytes)),
        ],
    );
    let failed = columns(("at", Type::Timestamp), &[]);
    [
        ordered_table(REQUESTS, "$requests", waiting, &["host", "next_attempt"]),
        ordered_table(FAILED_REQUESTS, "$failed_requests", failed, &["at"]),
    ]
}

impl World {
    pub fn outgoing(&self, id: u64) -> Option<Outgoing> {
        self.row_with_id(REQUESTS, id)
    }

    #[inline]
    pub fn outgoing_count(&self) -> usize {
        self.known_table(REQUESTS).len()
    }

    /// Differs whenever the requests do.
    #[inline]
    pub fn outgoing_checksum(&self) -> u64 {
        self.known_table(REQUESTS).checksum()
    }

    /// How many of a host's requests are to get an attempt.
    pub fn outgoing_count_for(&self, host: &str) -> usize {
        let count = |values: &[u8]| self.known_table(REQUESTS).lookup(0, values).count();
        count(&host.to_owned().to_bytes()) - count(&answered(host))
    }

    pub fn has_outgoing_for(&self, host: &str) -> bool {
        let mut rows = self
            .known_table(REQUESTS)
            .lookup(0, &host.to_owned().to_bytes());
        rows.next().is_some()
    }

    /// The size of a host's answers whose calls wait or have failed. It takes a pass over them.
    pub fn answer_bytes_for(&self, host: &str) -> usize {
        let rows = self.known_table(REQUESTS).lookup(0, &answered(host));
        rows.map(response_bytes).sum()
    }

    /// The next host, in order, that has requests.
    pub fn outgoing_host_after(&self, host: &str) -> Option<String> {
        let start = self.request_sort_key(&host.to_owned().to_bytes());
        let mut rows =
            (self.known_table(REQUESTS)).range(0, Bound::Excluded(&start), Bound::Unbounded);
        Some(start_of::<(u64, Option<Timestamp>, String)>(rows.next()?).2)
    }

    /// The id and time of each attempt that a host is to get, soonest first.
    pub fn next_attempts(&self, host: &str) -> impl Iterator<Item = (u64, Timestamp)> + use<'_> {
        let start = self.request_sort_key(&answered(host));
        let end = self.request_sort_key(&host.to_owned().to_bytes());
        (self
            .known_table(REQUESTS)
            .range(0, Bound::Excluded(&start), Bound::Included(&end)))
        .map(start_of::<(u64, Option<Timestamp>)>)
        .filter_map(|(id, time)| Some((id, time?)))
    }

    fn request_sort_key(&self, values: &[u8]) -> Vec<u8> {
        let mut key = Vec::new();
        let written = (self.known_table(REQUESTS)).write_sort_key(0, values, &mut key);
        written.map(|()| key).expect("the index's own columns")
    }
}

fn answered(host: &str) -> Vec<u8> {
    (host.to_owned(), None::<Timestamp>).to_bytes()
}

fn response_bytes(row: &[u8]) -> usize {
    let mut row = Reader::new(row);
    let start = <(u64, Option<Timestamp>, OutgoingSummary)>::decode(&mut row);
    (start.and_then(|_| row.bytes())).expect("a row that the engine wrote");
    row.rest().len()
}

fn start_of<T: Codec>(row: &[u8]) -> T {
    T::decode(&mut Reader::new(row)).expect("a row that the engine wrote")
}

/// A UUID. A restored world gives out its ids again, but in another term and at other times.
fn key_of(world: &World, id: u64) -> String {
    let hash = xxh3_128(&(world.history_mark().term, world.time(), id).to_bytes());
    let mut key = format!("{:032x}", hash & !(0xf000c << 60) | 0x40008 << 60);
    [20, 16, 12, 8]
        .into_iter()
        .for_each(|at| key.insert(at, '-'));
    key
}

impl Transaction<'_> {
    /// Fills in the summary's key and time. Returns the id of the request, and of its call's timer.
    pub fn ask_outgoing(
        &mut self,
        mut summary: OutgoingSummary,
        request: Vec<u8>,
        (call, arguments): (CallId, &[u8]),
    ) -> Result<u64, TransactionError> {
        let id = self.schedule(call, arguments, NEVER, None)?;
        (summary.key, summary.asked) = (key_of(self.world(), id), self.world().time());
        let outgoing = Outgoing {
            id,
            next_attempt: Some(summary.asked),
            summary,
            request,
            response: None,
        };
        self.put_encoded(REQUESTS, &outgoing).map(|()| id)
    }

    /// Stores a request as an attempt has left it. Without a next attempt, its call is due now.
    pub fn end_attempt(&mut self, outgoing: &Outgoing) -> Result<(), TransactionError> {
        // The answer has a limit of its own.
        self.allow_bytes(usize::MAX);
        self.put_encoded(REQUESTS, outgoing)?;
        if outgoing.next_attempt.is_some() {
            return Ok(());
        }
        let (id, now) = (outgoing.id, self.world().time());
        if outgoing.summary.error.is_some() {
            self.keep_failed_requests(FAILURES_MAX - 1)?;
            self.put_encoded(FAILED_REQUESTS, &(id, now, outgoing.summary.clone()))?;
        }
        let mut timer = self.world().timer(id).expect("a request has its timer");
        self.move_timer(&mut timer, Some(now))
    }

    /// An answer is stored however full the world is, so only its request counts as room that is freed.
    pub(crate) fn remove_outgoing(&mut self, id: u64) -> Result<(), TransactionError> {
        if self.world.pending.sizes.is_watching
            && let Some(mut outgoing) = self.world().outgoing(id)
        {
            (outgoing.response, outgoing.summary.error) = (None, None);
            self.leave_out_of_growth(REQUESTS, |this| this.put_encoded(REQUESTS, &outgoing))?;
        }
        self.remove_row(REQUESTS, &id.to_bytes()).map(drop)
    }

    /// Drops all but the latest `count`.
    pub fn keep_failed_requests(&mut self, count: usize) -> Result<(), TransactionError> {
        let excess = (self.world().known_table(FAILED_REQUESTS).len()).saturating_sub(count);
        let oldest = self.world().rows_in_order(FAILED_REQUESTS).take(excess);
        (Vec::from_iter(oldest.map(start_of::<u64>)).iter())
            .try_for_each(|id| self.remove_row(FAILED_REQUESTS, &id.to_bytes()).map(drop))
    }

    /// Comes before a timer that fires is removed, since its request goes with it.
    #[inline]
    pub fn hold_answer(&mut self, timer: u64) {
        if self.world().outgoing_count() > 0 {
            self.answered = self.world().outgoing(timer).map(Box::new);
        }
    }

    /// The encoded response for which logic runs in this transaction, or why there is none.
    pub fn answer(&self) -> Result<&[u8], &str> {
        let outgoing = self
            .answered
            .as_ref()
            .ok_or("this call answers no request")?;
        let error = outgoing.summary.error.as_deref();
        (outgoing.response.as_deref()).ok_or(error.unwrap_or_default())
    }
}
