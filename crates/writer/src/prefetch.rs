//! Fetches what the next few calls are likely to touch, so that their cache misses overlap.
//!
//! Which rows a call reads is up to the game, so the writer guesses: those that the same stream's
//! last call read first. A wrong guess costs a few nanoseconds and changes nothing.

use crate::Writer;
use worldkeep_schema::{Reader, StreamId};
use worldkeep_state::{CacheLine, CallInput, PREFETCH_GROUP, Trail};

/// 16 MiB. With more streams in use than this, some overwrite each other's.
const TRAILS_MAX: usize = 1 << 18;

/// By the low bits of the stream's id.
pub(crate) struct Trails(Vec<Trail>);

impl Default for Trails {
    fn default() -> Self {
        Trails(vec![Trail::default()])
    }
}

impl Trails {
    /// Doubles at most once, so that a new primary's first poll does not pay for all of it.
    pub(crate) fn fit(&mut self, streams: usize) {
        if self.0.len() < streams.min(TRAILS_MAX) {
            self.0.resize(2 * self.0.len(), Trail::default());
        }
    }

    #[inline]
    pub(crate) fn of(&mut self, stream: StreamId) -> &mut Trail {
        let position = stream.0 as usize & (self.0.len() - 1);
        &mut self.0[position]
    }
}

impl Writer {
    /// Returns how many inputs it has looked at, which is at least one.
    #[inline]
    pub(crate) fn prefetch_calls(&mut self, mut inputs: Reader<'_>) -> usize {
        let (mut streams, mut count) = ([StreamId(0); PREFETCH_GROUP], 0);
        while count < PREFETCH_GROUP
            && let Ok(Some(call)) = CallInput::read(&mut inputs)
        {
            CacheLine::of(self.lead.trails.of(call.stream)).prefetch();
            streams[count] = call.stream;
            count += 1;
        }
        let (trails, budgets) = (&mut self.lead.trails, &self.lead.budgets);
        self.ledger
            .world
            .prefetch_streams(&streams[..count], |stream| {
                trails.of(stream.session().stream).prefetch();
                budgets.account_line(stream.owner()).prefetch();
            });
        count.max(1)
    }
}
