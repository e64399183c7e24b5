//! A connection that commits do not keep up to date, and what its cache must get before it goes on.

use super::missed_events::MissedEvents;
use super::wait::Wait;
use crate::catch_up::{CatchUp, MissedTransaction};
use crate::subscriber_set::blame;
use worldkeep_protocol::{QueryError, QueryId};
use worldkeep_query::too_large;
use worldkeep_schema::Offset;

/// For seeking the events of a snapshot. It is a second's worth.
pub(super) const EVENTS_WORK_MAX: usize = 20_000_000;
/// The same for a client that was away, of which thousands may come back at once.
pub(super) const AWAY_EVENTS_WORK_MAX: usize = 200_000;
/// A connection that has had less work done for it is late through no fault of its own.
const COSTLY_WORK_MIN: usize = 2_000_000;

pub(super) struct Behind {
    pub catch_up: CatchUp,
    pub cache: Cache,
    /// Otherwise a query that cannot be served refuses the connection.
    pub may_suspend: bool,
}

pub(super) enum Cache {
    /// It stands at the catch-up's offset, and gets each transaction as that is found.
    Kept,
    /// Its client has come back. The transactions are held, in case they turn out to be too many.
    Resuming(Resume),
    /// It needs a snapshot.
    Lost(Box<Replacement>),
}

pub(super) struct Resume {
    pub from: Offset,
    pub transactions: Vec<MissedTransaction>,
    pub bytes: usize,
    /// That of all resumes, when it came.
    pub work_before: usize,
    pub wait: Wait,
}

pub(super) struct Replacement {
    pub events: MissedEvents,
    /// Whether the client may also have missed events from before those.
    pub may_lack_events: bool,
    /// Each names its query.
    pub left_out: Vec<QueryError>,
    /// Whether it has been tried at once, in vain.
    pub is_long: bool,
    /// On its rows, so far.
    pub work: usize,
    /// Of that, in tries that outlasted the history.
    pub lost_work: usize,
}

impl Resume {
    /// Each of its buffers may have just doubled.
    pub fn held_bytes(&self) -> usize {
        2 * (self.bytes + size_of_val(&self.transactions[..]))
    }
}

impl Cache {
    pub fn replacement(&mut self) -> &mut Replacement {
        match self {
            Cache::Lost(replacement) => replacement,
            _ => unreachable!("only a lost cache is replaced"),
        }
    }
}

impl Behind {
    pub fn new(catch_up: CatchUp) -> Box<Behind> {
        Box::new(Behind {
            catch_up,
            cache: Cache::Kept,
            may_suspend: true,
        })
    }

    /// Of the rows that its reads have gathered, and of their notes.
    pub fn read_bytes(&self) -> usize {
        let own = self.catch_up.read_bytes() + self.catch_up.noted_bytes();
        match &self.cache {
            Cache::Lost(it) => own + it.events.read_bytes(),
            _ => own,
        }
    }

    pub fn resumes_from(&self) -> Option<Offset> {
        match &self.cache {
            Cache::Resuming(resume) => Some(resume.from),
            _ => None,
        }
    }

    /// The oldest offset that it may yet have to read.
    pub fn oldest_offset(&self) -> Option<Offset> {
        match &self.cache {
            Cache::Resuming(resume) => Some(resume.from),
            Cache::Lost(it) if !self.catch_up.is_reading_request() => it.events.offset(),
            _ => Some(self.catch_up.offset),
        }
    }

    /// Gives up on the cache. Its snapshot will bring the events since.
    pub fn lose_cache(&mut self, events_work_max: usize) -> &mut Replacement {
        if !matches!(self.cache, Cache::Lost(_)) {
            let after = self.oldest_offset().expect("a cache has an offset");
            self.catch_up.rest();
            self.catch_up.outdated.clear();
            self.cache = Cache::Lost(Box::new(Replacement {
                events: MissedEvents::new(&self.catch_up, after, events_work_max),
                may_lack_events: false,
                left_out: Vec::new(),
                is_long: false,
                work: 0,
                lost_work: 0,
            }));
        }
        self.cache.replacement()
    }

    /// The same for one of a crowd, which has no time for unlimited searches.
    pub fn lose_cache_in_crowd(&mut self, events_work_max: usize) {
        self.lose_cache(events_work_max).events.is_limited = true;
    }

    /// Has the cache replaced by a snapshot without these queries.
    pub fn lose_queries(&mut self, ids: &[QueryId], reason: &str) {
        self.catch_up.suspend(ids);
        let errors = ids.iter().map(|&id| blame(id, too_large(reason)));
        self.lose_cache(EVENTS_WORK_MAX).left_out.extend(errors);
    }

    /// The queries that have taken at least their part of its work, if it is to blame for being behind.
    pub fn costliest_queries(&self, is_heavy: bool) -> Vec<QueryId> {
        let (work, served) = (self.catch_up.work_by_query(), &self.catch_up.served);
        let total: usize = work.values().sum();
        let is_costly = |id: &QueryId| {
            work.get(id)
                .is_some_and(|own| own * served.len() >= total.max(1))
        };
        let costly = served.iter().map(|it| it.id).filter(is_costly);
        costly
            .filter(|_| is_heavy || total >= COSTLY_WORK_MIN)
            .collect()
    }
}
