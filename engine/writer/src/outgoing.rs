//! Decides when each HTTP request gets an attempt, and records how the attempts end.
//!
//! Only the primary knows which attempts are under way, so its successor makes them again. Each
//! host has places of its own for them, and one that is dead takes nothing from the others.

use crate::Writer;
use crate::shares::WorkKind;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;
use worldkeep_logic::outgoing::{RESPONSE_BYTES_MAX, Request, Response};
use worldkeep_schema::{Codec, Moment, Timestamp};
use worldkeep_state::{Outgoing, World};

/// How many attempts one host may have under way.
pub const HOST_ATTEMPTS_MAX: usize = 64;
/// A place stays empty for this long after an attempt that may be repeated. A host that refuses
/// connections would otherwise fill the log as fast as the disks allow.
const PLACE_REST: Duration = Duration::from_secs(1);
/// It doubles with each failure of a request.
const FIRST_DELAY: Duration = Duration::from_secs(1);
const DELAY_MAX: Duration = Duration::from_secs(60);
const POLL_HOSTS_MAX: usize = 32;
const POLL_ENDINGS_MAX: usize = 64;
const ERROR_BYTES_MAX: usize = 500;

/// One sending of a request whose call is durable. Answer it with [`Writer::end_attempt`].
#[derive(Clone, Debug)]
pub struct Attempt {
    pub id: AttemptId,
    /// The same in every attempt of the request.
    pub key: String,
    pub request: Request,
}

#[derive(Clone, Debug, Eq, PartialEq)]
pub struct AttemptId {
    pub host: String,
    term: u64,
    request: u64,
}

#[derive(Clone, Debug, Eq, PartialEq)]
pub enum AttemptError {
    /// Another attempt may do better.
    Passing(String),
    Final(String),
}

impl AttemptError {
    pub fn too_large() -> Self {
        let limit = RESPONSE_BYTES_MAX >> 10;
        AttemptError::Final(format!("the answer is over the limit of {limit} KiB"))
    }
}

pub type AttemptResult = Result<Response, AttemptError>;

#[derive(Default)]
pub(crate) struct Attempts {
    hosts: BTreeMap<String, Places>,
    /// Each has a place, and leaves once so many bytes of records are durable.
    held: VecDeque<(u64, AttemptId)>,
    ended: VecDeque<(AttemptId, AttemptResult)>,
    /// A look goes through all hosts, and may take several polls. This is the last that it has seen.
    looking_after: Option<String>,
    /// The requests' checksum when the last look began.
    looked_at: u64,
    /// When to look again though no request has changed.
    next_look: Option<Timestamp>,
}

#[derive(Default)]
struct Places {
    under_way: BTreeSet<u64>,
    resting_until: VecDeque<Timestamp>,
}

impl Attempts {
    fn look_by(&mut self, time: Timestamp) {
        self.next_look = Some(self.next_look.map_or(time, |next| next.min(time)));
    }

    fn free_place(&mut self, id: &AttemptId, now: Timestamp) -> &mut Places {
        self.look_by(now);
        let places = self.hosts.entry(id.host.clone()).or_default();
        places.under_way.remove(&id.request);
        places
    }

    /// Returns whether a look is under way.
    fn begin_look_if_due(&mut self, world: &World, now: Timestamp) -> bool {
        let checksum = world.outgoing_checksum();
        let is_due = checksum != self.looked_at || self.next_look.is_some_and(|time| time <= now);
        if is_due && self.looking_after.is_none() {
            (self.looked_at, self.next_look) = (checksum, None);
            self.looking_after = Some(String::new());
            self.hosts.retain(|_, places| {
                places.resting_until.retain(|&end| end > now);
                !(places.under_way.is_empty() && places.resting_until.is_empty())
            });
        }
        self.looking_after.is_some()
    }
}

impl Writer {
    /// The next request to send. Ask after each poll, until there is none.
    pub fn next_attempt(&mut self) -> Option<Attempt> {
        let (attempts, ledger) = (&mut self.lead.attempts, &self.ledger);
        loop {
            let (_, id) = (attempts.held).pop_front_if(|held| held.0 <= ledger.durable_bytes())?;
            let Some(outgoing) = ledger.world.outgoing(id.request) else {
                attempts.free_place(&id, ledger.time);
                continue;
            };
            let (request, key) = (request_of(&outgoing), outgoing.summary.key);
            return Some(Attempt { id, key, request });
        }
    }

    /// The result goes into the log, so it must hold no secret.
    pub fn end_attempt(&mut self, id: AttemptId, result: AttemptResult) {
        if self.term == Some(id.term) {
            self.lead.attempts.ended.push_back((id, result));
        }
    }

    /// When a request may next be due for an attempt, unless one ends or is made before.
    pub fn next_attempt_due(&self) -> Option<Timestamp> {
        self.lead.attempts.next_look
    }

    #[inline]
    pub(crate) fn next_outgoing_wake(&mut self) -> Option<Moment> {
        let attempts = &self.lead.attempts;
        let has_work = !attempts.ended.is_empty()
            || attempts.looking_after.is_some()
            || attempts.looked_at != self.world().outgoing_checksum();
        let due = has_work
            .then_some(self.ledger.time)
            .or(attempts.next_look)?;
        (self.can_fire_timers()).then(|| self.ledger.now + due.since(self.ledger.time))
    }

    #[inline]
    pub(crate) fn tend_outgoing(&mut self) {
        if self.next_outgoing_wake() == Some(self.ledger.now) {
            self.record_endings();
            self.look_for_due_requests();
            self.count_work(WorkKind::Timers);
            self.end_turn();
        }
    }

    fn look_for_due_requests(&mut self) {
        if !(self.lead.attempts).begin_look_if_due(&self.ledger.world, self.ledger.time) {
            return;
        }
        for _ in 0..POLL_HOSTS_MAX {
            let last = self.lead.attempts.looking_after.take();
            let Some(host) = last.and_then(|last| self.world().outgoing_host_after(&last)) else {
                return;
            };
            self.fill_places(&host);
            self.lead.attempts.looking_after = Some(host);
        }
    }

    fn fill_places(&mut self, host: &str) {
        let (attempts, ledger) = (&mut self.lead.attempts, &self.ledger);
        let (term, now) = (self.term.expect("only a primary has turns"), ledger.time);
        // An answer must be stored however full the world is, so only a few may wait for their calls.
        let answers = usize::from(self.memory.is_short()) * ledger.world.answer_count_for(host);
        let places = attempts.hosts.entry(host.into()).or_default();
        let mut next_look = None;
        for (request, due) in ledger.world.next_attempts(host) {
            if places.under_way.len() + places.resting_until.len() + answers >= HOST_ATTEMPTS_MAX {
                let rest_end = places.resting_until.front().copied();
                next_look = rest_end.or((answers > 0).then(|| now + PLACE_REST));
                break;
            } else if due > now {
                next_look = Some(due);
                break;
            } else if places.under_way.insert(request) {
                let host = host.into();
                let id = AttemptId {
                    host,
                    term,
                    request,
                };
                attempts.held.push_back((ledger.written_bytes(), id));
            }
        }
        next_look.inspect(|&time| attempts.look_by(time));
    }

    fn record_endings(&mut self) {
        let enough = self.ledger.written_bytes() + RESPONSE_BYTES_MAX as u64;
        for _ in 0..POLL_ENDINGS_MAX {
            let has_room = self.ledger.written_bytes() < enough;
            let Some((id, result)) = self.lead.attempts.ended.pop_front_if(|_| has_room) else {
                return;
            };
            self.record_ending(&id, result);
        }
    }

    fn record_ending(&mut self, id: &AttemptId, result: AttemptResult) {
        let (now, ending) = (self.ledger.time, AttemptEnding::of(result));
        let places = self.lead.attempts.free_place(id, now);
        (places.resting_until).extend(ending.repeat_after.map(|_| now + PLACE_REST));
        let outgoing = self.world().outgoing(id.request);
        let waiting = outgoing.filter(|it| it.next_attempt.is_some());
        let Some((mut outgoing, timer)) = waiting.zip(self.world().timer(id.request)) else {
            return;
        };
        let delay = (FIRST_DELAY * (1 << outgoing.summary.attempts.min(16))).min(DELAY_MAX);
        let next = ending.repeat_after.map(|least| now + delay.max(least));
        outgoing.next_attempt =
            next.filter(|&next| next <= outgoing.summary.asked + request_of(&outgoing).retry_for);
        outgoing.summary.attempts += 1;
        if outgoing.next_attempt.is_none() {
            (outgoing.request, outgoing.response) = (Vec::new(), ending.response);
        }
        let verdict = match (outgoing.next_attempt, outgoing.summary.attempts) {
            (None, _) => Some("has failed"),
            (Some(_), 1) => Some("will be tried again"),
            (Some(_), _) => None,
        };
        if let Some((verdict, error)) = verdict.zip(ending.error.as_ref()) {
            let line = format!("request {} to {} {verdict}: {error}", id.request, id.host);
            self.log_for_call(timer.call, line);
        }
        outgoing.summary.error = ending.error;
        self.record_timers(timer.call, |change| change.end_attempt(&outgoing));
    }
}

/// What an attempt's result means for its request.
struct AttemptEnding {
    response: Option<Vec<u8>>,
    error: Option<String>,
    /// The least wait before another attempt, if one may do better.
    repeat_after: Option<Duration>,
}

impl AttemptEnding {
    fn of(result: AttemptResult) -> AttemptEnding {
        let (mut error, repeat_after) = match result {
            Ok(response) => return AttemptEnding::of_response(&response),
            Err(AttemptError::Passing(error)) => (error, Some(Duration::ZERO)),
            Err(AttemptError::Final(error)) => (error, None),
        };
        error.truncate(error.floor_char_boundary(ERROR_BYTES_MAX));
        AttemptEnding {
            response: None,
            error: Some(error),
            repeat_after,
        }
    }

    fn of_response(response: &Response) -> AttemptEnding {
        let (status, encoded) = (response.status, response.to_bytes());
        if encoded.len() > RESPONSE_BYTES_MAX {
            return AttemptEnding::of(Err(AttemptError::too_large()));
        }
        let seconds = (response.header("retry-after")).and_then(|it| it.parse::<u32>().ok());
        AttemptEnding {
            response: Some(encoded),
            error: (status >= 400).then(|| format!("status {status}")),
            repeat_after: matches!(status, 408 | 429 | 500..)
                .then(|| Duration::from_secs(seconds.unwrap_or(0).into())),
        }
    }
}

fn request_of(outgoing: &Outgoing) -> Request {
    Request::from_bytes(&outgoing.request).expect("a request that the host encoded")
}
