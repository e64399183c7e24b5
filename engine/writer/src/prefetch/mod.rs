//! Reads a group of calls ahead in the queue, and fetches what they are likely to touch.
//!
//! Which rows a call reads is up to the game, so the writer guesses: those that the same stream's
//! latest calls read, or at first those that its owner leads to, and those that the call's arguments
//! name. A wrong guess costs a few nanoseconds and changes nothing.

mod arguments;
mod callers;

use crate::inputs::{Call, Inputs};
use crate::payer::Payer;
use crate::sender_queues::SenderQueues;
use crate::unread_inputs::UnreadInputs;
use arguments::KeyArguments;
use arrayvec::ArrayVec;
use callers::CallersRows;
use worldkeep_state::{PlaceHints, Prefetcher, RowFinder, RowPlace, Stream, Transaction, World};

#[derive(Default)]
pub(crate) struct CallPrefetch {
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

    /// Takes a call that has just succeeded. Its stream remembers the rows that it read, unless its
    /// arguments name rows of their table.
    #[inline]
    pub(crate) fn learn(&mut self, call: &Call<'_>, transaction: &mut Transaction<'_>) {
        self.callers_rows.learn(call.stream(), transaction);
        let (key_use, found) = (
            self.key_arguments.learn(call, transaction),
            transaction.found(),
        );
        let reads = found.unhinted_reads().iter().map(|&(place, _)| place);
        let new = reads.filter(|place| !key_use.names_rows_of(place.table));
        if new.clone().next().is_some() {
            let places = places_with(found, new);
            transaction.set_places(call.stream(), places);
        }
    }

    #[inline(never)]
    fn look(&mut self, upcoming: UpcomingInputs<'_>, world: &World) {
        (self.fetched, self.has_fetched_rows) = (0, upcoming.will_run);
        let mut prefetcher = Prefetcher::new(world);
        let later = upcoming.unread_inputs.calls(Prefetcher::GROUP);
        _ = (upcoming.rest_of_batch.calls().chain(later)).try_for_each(|call| {
            self.fetched += 1;
            prefetcher.want_stream(call.stream());
            if upcoming.will_run {
                (self.key_arguments).want_rows(world, &call, &mut prefetcher);
            }
            (!prefetcher.is_full()).then_some(())
        });
        prefetcher.fetch_places();
        prefetcher.fetch_slots(|_| {});
        let mut without_places = ArrayVec::<_, { Prefetcher::GROUP }>::new();
        let fetch_account = |stream: &Stream| {
            if let Some(queues) = upcoming.accounts {
                queues.prefetch_account(Payer::Player(stream.owner()));
            }
        };
        if !upcoming.will_run {
            return prefetcher.visit_streams(fetch_account);
        }
        prefetcher.fetch_streams_rows(|stream| {
            fetch_account(stream);
            if stream.places()[0] == RowPlace::default() {
                without_places.push(stream.session().stream);
            }
        });
        prefetcher.fetch_long_rows();
        if without_places.len() > 1 {
            self.callers_rows.fetch(world, &without_places);
        }
    }
}

/// Older rows stay while there is room, so one call of another kind does not wipe them out.
#[inline(never)]
fn places_with(found: &RowFinder, new: impl Iterator<Item = RowPlace>) -> PlaceHints {
    let (mut places, mut count) = (PlaceHints::default(), 0);
    let all = found.hints(true).chain(new).chain(found.hints(false));
    all.for_each(|place| {
        if count < places.len() && !places.contains(&place) {
            places[count] = place;
            count += 1;
        }
    });
    places
}
