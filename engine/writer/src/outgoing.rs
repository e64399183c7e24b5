//! Decides when each HTTP request gets an attempt, and records how the attempts end.
//!
//! Only the primary knows which attempts are under way, so its successor makes them again. Each
//! host has places of its own for them, and one that is dead takes nothing from the others.
//!
//! A request is sent at least once, is repeated until its deadline, and then gets its last result.

mod ending;

use crate::executor::Executor;
use crate::ledger::Ledger;
use crate::memory::Memory;
use ending::AttemptEnding;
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
/// A retry may leave this long after the deadline, since the last is planned for that very moment.
const RETRY_SLACK: Duration = Duration::from_secs(2);
const RECOUNT_PERIOD: Duration = Duration::from_secs(1);
const POLL_HOSTS_MAX: usize = 32;
const POLL_ENDINGS_MAX: usize = 64;

/// One sending of a request whose call is durable. Answer it with [`Writer::end_attempt`].
#[derive(Clone, Debug)]
pub struct Attempt {
    pub id: AttemptId,
    /// The same in every attempt of the request.
    pub key: String,
    pub request: Request,
    /// How many attempts of the request have failed.
    pub failures: u32,
    /// When the game made the request.
    pub asked: Timestamp,
}

#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct AttemptId {
    pub host: String,
    pub term: u64,
    request: u64,
}

#[derive(Clone, Debug, Eq, PartialEq)]
pub enum AttemptError {
    /// Another attempt may do better.
    Passing(String),
    Final(String),
    /// The status and the headers of a response whose body is over the limit.
    TooLarge(Response),
    /// The same for a body that cannot be read, with words that complete "the answer ...".
    Unreadable(Response, String),
}

pub type AttemptResult = Result<Response, AttemptError>;

#[derive(Default)]
pub(crate) struct Attempts {
    hosts: BTreeMap<String, Places>,
    /// By host, while the world is short of memory.
    answers: BTreeMap<String, StoredAnswers>,
    /// Each has a place, and leaves once so many bytes of records are durable.
    held: VecDeque<(u64, AttemptId)>,
    ended: VecDeque<(AttemptId, AttemptResult)>,
    /// A look goes through all hosts, and may take several polls. This is the last that it has seen.
    looking_after: Option<String>,
    /// The requests' checksum when the last look began.
    looked_at: u64,
    /// When to look again though no request has changed.
    next_look: Option<Timestamp>,
    /// An earlier primary may have made the attempts that were due by then.
    first_look: Option<Timestamp>,
}

#[derive(Default)]
struct Places {
    under_way: BTreeSet<u64>,
    resting_until: VecDeque<Timestamp>,
}

/// An answer must be stored however full the world is. So near the limit, those whose calls have not
/// committed take their host's places, by their size.
struct StoredAnswers {
    /// Those that have gone since the last count are still in it.
    bytes: usize,
    /// The least since the world became short. There was room for that much when it came.
    least_bytes: usize,
    recount_at: Timestamp,
}

impl Attempts {
    fn places_of_answers(&mut self, host: &str, ledger: &Ledger, memory: &Memory) -> usize {
        if !memory.is_short() {
            self.answers.clear();
            return 0;
        }
        let answers = self.answers.entry(host.into()).or_insert(StoredAnswers {
            bytes: 0,
            least_bytes: usize::MAX,
            recount_at: ledger.time,
        });
        if answers.recount_at <= ledger.time {
            answers.bytes = ledger.world.answer_bytes_for(host);
            answers.least_bytes = answers.least_bytes.min(answers.bytes);
            answers.recount_at = ledger.time + RECOUNT_PERIOD;
        }
        // Each new primary excuses what it finds, so that has to end somewhere.
        let excused = if memory.is_full() {
            0
        } else {
            answers.least_bytes
        };
        (answers.bytes - excused).div_ceil(RESPONSE_BYTES_MAX)
    }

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
            self.first_look.get_or_insert(now);
            // A player may choose the hosts' names.
            self.answers
                .retain(|host, it| it.recount_at > now || world.has_outgoing_for(host));
            self.hosts.retain(|_, places| {
                places.resting_until.retain(|&end| end > now);
                !(places.under_way.is_empty() && places.resting_until.is_empty())
            });
        }
        self.looking_after.is_some()
    }

    pub(crate) fn next_attempt(&mut self, ledger: &Ledger) -> Option<Attempt> {
        loop {
            let (_, id) = self
                .held
                .pop_front_if(|held| held.0 <= ledger.durable_bytes())?;
            let outgoing = ledger.world.outgoing(id.request);
            let Some(outgoing) = outgoing.filter(|it| !is_overdue_retry(it, ledger.time)) else {
                self.free_place(&id, ledger.time);
                continue;
            };
            return Some(Attempt {
                id,
                request: request_of(&outgoing),
                key: outgoing.summary.key,
                failures: outgoing.summary.attempts,
                asked: outgoing.summary.asked,
            });
        }
    }

    pub(crate) fn end_attempt(&mut self, id: AttemptId, result: AttemptResult) {
        self.ended.push_back((id, result));
    }

    pub(crate) fn next_attempt_due(&self) -> Option<Timestamp> {
        self.next_look
    }

    #[inline]
    pub(crate) fn next_outgoing_wake(&mut self, executor: &mut Executor) -> Option<Moment> {
        let has_work = !self.ended.is_empty()
            || self.looking_after.is_some()
            || self.looked_at != executor.world().outgoing_checksum();
        let due = has_work
            .then_some(executor.ledger.time)
            .or(self.next_look)?;
        (executor.can_fire_timers()).then(|| executor.ledger.now + due.since(executor.ledger.time))
    }

    pub(crate) fn look_for_due_requests(&mut self, executor: &mut Executor, term: u64) {
        if !self.begin_look_if_due(&executor.ledger.world, executor.ledger.time) {
            return;
        }
        for _ in 0..POLL_HOSTS_MAX {
            let last = self.looking_after.take();
            let Some(host) = last.and_then(|last| executor.world().outgoing_host_after(&last))
            else {
                return;
            };
            self.fill_places(executor, &host, term);
            self.looking_after = Some(host);
        }
    }

    fn fill_places(&mut self, executor: &mut Executor, host: &str, term: u64) {
        let ledger = &executor.ledger;
        let now = ledger.time;
        let answers = self.places_of_answers(host, ledger, &executor.memory);
        let places = self.hosts.entry(host.into()).or_default();
        let (mut next_look, mut overdue) = (None, Vec::new());
        for (request, due) in ledger.world.next_attempts(host) {
            if places.under_way.contains(&request) {
                continue;
            } else if due > now || overdue.len() == POLL_ENDINGS_MAX {
                next_look = Some(due);
                break;
            } else if let Some(outgoing) = ledger.world.outgoing(request)
                && is_overdue_retry(&outgoing, now)
            {
                overdue.push(outgoing);
            } else if places.under_way.len() + places.resting_until.len() + answers
                >= HOST_ATTEMPTS_MAX
            {
                let rest_end = places.resting_until.front().copied();
                next_look = rest_end.or((answers > 0).then(|| now + RECOUNT_PERIOD));
                break;
            } else {
                places.under_way.insert(request);
                let host = host.into();
                let id = AttemptId {
                    host,
                    term,
                    request,
                };
                self.held.push_back((ledger.written_bytes(), id));
            }
        }
        next_look.inspect(|&time| self.look_by(time));
        let first_look = self.first_look;
        for mut outgoing in overdue {
            // The stored response may say that the service did nothing, when it has acted since.
            if outgoing.next_attempt <= first_look {
                outgoing.response = None;
                *outgoing.summary.error.get_or_insert_default() +=
                    "; the result of any later attempt was lost with its primary";
            }
            self.record_request(
                executor,
                &Outgoing {
                    next_attempt: None,
                    ..outgoing
                },
            );
        }
    }

    pub(crate) fn record_endings(&mut self, executor: &mut Executor) {
        let enough = executor.ledger.written_bytes() + RESPONSE_BYTES_MAX as u64;
        for _ in 0..POLL_ENDINGS_MAX {
            let has_room = executor.ledger.written_bytes() < enough;
            let Some((id, result)) = self.ended.pop_front_if(|_| has_room) else {
                return;
            };
            self.record_ending(executor, &id, result);
        }
    }

    fn record_ending(&mut self, executor: &mut Executor, id: &AttemptId, result: AttemptResult) {
        let now = executor.ledger.time;
        let ending = AttemptEnding::of(result, now);
        let places = self.free_place(id, now);
        (places.resting_until).extend(ending.may_pass().then(|| now + PLACE_REST));
        let outgoing = executor.world().outgoing(id.request);
        let Some(mut outgoing) = outgoing.filter(|it| it.next_attempt.is_some()) else {
            return;
        };
        ending.apply_to(&mut outgoing, now, !executor.memory.is_short());
        if let Some(answers) = self.answers.get_mut(&id.host) {
            answers.bytes += outgoing.response.as_ref().map_or(0, Vec::len);
        }
        self.record_request(executor, &outgoing);
    }

    fn record_request(&mut self, executor: &mut Executor, outgoing: &Outgoing) {
        let Outgoing { id, summary, .. } = outgoing;
        let Some(timer) = executor.world().timer(*id) else {
            return;
        };
        let verdict = match (outgoing.next_attempt, summary.attempts) {
            (None, _) => Some("has failed"),
            (Some(_), 1) => Some("will be tried again"),
            (Some(_), _) => None,
        };
        if let Some((verdict, error)) = verdict.zip(summary.error.as_ref()) {
            let line = format!("request {id} to {} {verdict}: {error}", summary.host);
            executor.log_for_call(timer.call, line);
        }
        executor
            .ledger
            .record_timers(timer.call, |change| change.end_attempt(outgoing));
    }
}

/// A first attempt is made however late it is.
fn is_overdue_retry(outgoing: &Outgoing, now: Timestamp) -> bool {
    outgoing.summary.attempts > 0 && now > deadline_of(outgoing) + RETRY_SLACK
}

fn deadline_of(outgoing: &Outgoing) -> Timestamp {
    outgoing.summary.asked + request_of(outgoing).retry_for
}

fn request_of(outgoing: &Outgoing) -> Request {
    Request::from_bytes(&outgoing.request).expect("a request that the host encoded")
}
