//! Saves a stream with its unsettled requests, and carries on from such a save.

use super::{Calls, NO_STREAM};
use crate::Saved;
use crate::client::ServerClock;
use crate::token::player_hash;
use worldkeep_protocol::{HistoryMark, Resume};
use worldkeep_schema::{Moment, Offset, WorldId};

impl Calls {
    /// `now` may be earlier than the true time, which only makes a call doubtful sooner.
    pub fn save(&self, now: Moment, clock: &ServerClock, history: Option<HistoryMark>) -> Saved {
        for call in &self.pending {
            call.is_wanted.set(true);
            match call.sequence {
                Some(_) => call.saved_since.update(|since| since.or(Some(now))),
                None => (call.barred_by_limit).update(|was| was || self.is_limited()),
            }
        }
        let calls = self.untaken().chain(&self.pending);
        let mut requests = Vec::from_iter(calls.map(|call| call.save(now, clock)));
        requests.sort_by_key(|call| call.sequence == 0);
        // The next number of a stream that is being left may be that of a call which ended as unknown.
        let is_needed = !self.is_leaving() || requests.iter().any(|call| call.sequence != 0);
        let kept = self.stream.filter(|_| is_needed);
        let (world, stream) = kept.unwrap_or((WorldId([0; 16]), NO_STREAM));
        Saved {
            world,
            stream,
            settled: kept.map_or(0, |_| self.releasable()),
            history,
            requests,
            owner: kept.map_or(0, |_| self.owner),
            left_streams: self.left_streams.clone(),
        }
    }

    /// For a new connection's Hello.
    pub fn resume(&mut self, offset: Option<Offset>, token: &str) -> Option<Resume> {
        (self.has_switched, self.player_sent) = (false, player_hash(token));
        let acknowledged = self.acknowledged;
        let resume = |(world, stream)| Resume {
            world,
            stream,
            acknowledged,
            offset,
        };
        let left = self.left_stream_of_hello().map(|at| self.left_streams[at]);
        self.stream
            .or(left.map(|it| (it.world, it.stream)))
            .map(resume)
    }
}
