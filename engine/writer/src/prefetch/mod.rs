//! Reads a group of calls ahead in the queue, and fetches what they are likely to touch.
//!
//! Which rows a call reads is up to the game, so the writer guesses: those that the same stream's
//! latest calls read, or at first those that its owner leads to, and those that the call's arguments
//! name. A wrong guess costs a few nanoseconds and changes nothing.

mod arguments;
mod callers;
mod recent_places;

use crate::inputs::{Call, Inputs};
use crate::payer::Payer;
use crate::sender_queues::SenderQueues;
use crate::unread_inputs::UnreadInputs;
use arguments::KeyArguments;
use arrayvec::ArrayVec;
use callers::CallersRows;
use recent_places::PlacesByStream;
use worldkeep_state::{CacheLine, PlaceHints, Prefetcher, RowPlace, Transaction, World};

#[derive(Default)]
pub(crate) struct CallPrefetch {
    places_by_stream: PlacesByStream,
    key_arguments: KeyArguments,
    callers_rows: CallersRows,
    /// So many of the next calls have been fetched for.
    fetched: usize,
    /// Whether that was in order to run them.
    has_fetched_rows: bool,
}

/// The inputs that have not run.
#[derive(Clone, Copy)]
pub(crate) struct UpcomingInputs<'a> {
    pub(crate) rest_of_batch: &'a Inputs,
    pub(crate) unread_inputs: &'a UnreadInputs,
    /// The players' queues, if each call will look at its sender's account.
    pub(crate) accounts: Option<&'a SenderQueues>,
    /// Calls that are only sifted read no rows.
    pub(crate) will_run: bool,
}

impl CallPrefetch {
    #[inline(always)]
    pub(crate) fn before_call(&mut self, upcoming: UpcomingInputs<'_>, world: &World) {
        if self.fetched == 0 || self.has_fetched_rows != upcoming.will_run {
            self.look(upcoming, world);
        }
        self.fetched -= 1;
    }

    #[inline]
    pub(crate) fn hints(&self, call: &Call<'_>) -> PlaceHints {
        self.places_by_stream
            .get(call.stream())
            .copied()
            .unwrap_or_default()
    }

    /// Takes a call that has just succeeded.
    #[inline]
    pub(crate) fn learn(&mut self, call: &Call<'_>, transaction: &Transaction<'_>) {
        self.callers_rows.learn(call.stream(), transaction);
        let key_use = self.key_arguments.learn(call, transaction);
        (self.places_by_stream).note(call.stream(), transaction.found(), |table| {
            key_use.names_rows_of(table)
        });
    }

    #[inline(never)]
    fn look(&mut self, upcoming: UpcomingInputs<'_>, world: &World) {
        (self.fetched, self.has_fetched_rows) = (0, upcoming.will_run);
        let mut prefetcher = Prefetcher::new(world);
        let mut places_by_stream = ArrayVec::<_, { Prefetcher::GROUP }>::new();
        let later = upcoming.unread_inputs.calls(Prefetcher::GROUP);
        _ = (upcoming.rest_of_batch.calls().chain(later)).try_for_each(|call| {
            self.fetched += 1;
            prefetcher.want_stream(call.stream());
            if upcoming.will_run {
                let recent = self.places_by_stream.get(call.stream());
                recent.inspect(|&recent| CacheLine::of(recent).prefetch());
                places_by_stream.push((call.stream(), recent));
                (self.key_arguments).want_rows(world, &call, &mut prefetcher);
            }
            (!prefetcher.is_full()).then_some(())
        });
        prefetcher.fetch_places();
        let mut without_trail = ArrayVec::<_, { Prefetcher::GROUP }>::new();
        for (stream, recent) in places_by_stream {
            let Some(recent) = recent.filter(|it| it[0] != RowPlace::default()) else {
                without_trail.push(stream);
                continue;
            };
            for place in recent {
                let Some(table) = world.store().table(place.table) else {
                    break;
                };
                prefetcher.fetch_row(table, place.slot);
            }
        }
        prefetcher.fetch_slots(|_| {});
        prefetcher.fetch_contents(|stream| {
            if let Some(queues) = upcoming.accounts {
                queues.prefetch_account(Payer::Player(stream.owner()));
            }
        });
        if without_trail.len() > 1 {
            self.callers_rows.fetch(world, &without_trail);
        }
    }
}
