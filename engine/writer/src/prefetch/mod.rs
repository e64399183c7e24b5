//! Reads a group of calls ahead in the queue, and fetches what they are likely to touch.
//!
//! Which rows a call reads is up to the game, so the writer guesses: those that the same stream's
//! latest calls read, or at first those that its owner leads to, and those that the call's arguments
//! name. A wrong guess costs a few nanoseconds and changes nothing.

mod arguments;
mod callers;
mod recent_places;

use crate::payer::Payer;
use crate::sender_queues::SenderQueues;
use crate::unread_inputs::UnreadInputs;
use arguments::KeyArguments;
use arrayvec::ArrayVec;
use callers::CallersRows;
use recent_places::PlacesByStream;
use worldkeep_schema::Reader;
use worldkeep_state::{CacheLine, CallInput, PlaceHints, Prefetcher, RowPlace, Transaction, World};

#[derive(Default)]
pub(crate) struct CallPrefetch {
    places_by_stream: PlacesByStream,
    key_arguments: KeyArguments,
    callers_rows: CallersRows,
    /// How many inputs have been scanned and not run.
    inputs_ahead: usize,
    /// What they were scanned for.
    will_run: bool,
}

/// The inputs that have not run.
#[derive(Clone, Copy)]
pub(crate) struct UpcomingInputs<'a> {
    pub(crate) rest_of_piece: &'a [u8],
    pub(crate) unread_inputs: &'a UnreadInputs,
    /// The players' queues, if each call will look at its sender's account.
    pub(crate) accounts: Option<&'a SenderQueues>,
    /// Calls that are only sifted read no rows.
    pub(crate) will_run: bool,
}

impl<'a> UpcomingInputs<'a> {
    fn pieces(self) -> impl Iterator<Item = &'a [u8]> {
        std::iter::once(self.rest_of_piece).chain(self.unread_inputs.pieces())
    }
}

impl CallPrefetch {
    #[inline]
    pub(crate) fn before_input(&mut self, upcoming: UpcomingInputs<'_>, world: &World) {
        if self.inputs_ahead == 0 || self.will_run != upcoming.will_run {
            self.look(upcoming, world);
        }
        self.inputs_ahead = self.inputs_ahead.saturating_sub(1);
    }

    #[inline]
    pub(crate) fn hints(&self, call: &CallInput<'_>) -> PlaceHints {
        self.places_by_stream
            .get(call.stream)
            .copied()
            .unwrap_or_default()
    }

    /// Takes a call that has just succeeded.
    #[inline]
    pub(crate) fn learn(&mut self, call: &CallInput<'_>, transaction: &Transaction<'_>) {
        self.callers_rows.learn(call.stream, transaction);
        let key_use = self.key_arguments.learn(call, transaction);
        (self.places_by_stream).note(call.stream, transaction.found(), |table| {
            key_use.names_rows_of(table)
        });
    }

    /// A group ends before anything but a call.
    #[inline(never)]
    fn look(&mut self, upcoming: UpcomingInputs<'_>, world: &World) {
        (self.inputs_ahead, self.will_run) = (0, upcoming.will_run);
        let mut prefetcher = Prefetcher::new(world);
        let mut places_by_stream = ArrayVec::<_, { Prefetcher::GROUP }>::new();
        'scan: for mut piece in upcoming.pieces().map(Reader::new) {
            while !piece.is_empty() {
                let Ok(Some(call)) = CallInput::read(&mut piece) else {
                    break 'scan;
                };
                self.inputs_ahead += 1;
                prefetcher.want_stream(call.stream);
                if upcoming.will_run {
                    let recent = self.places_by_stream.get(call.stream);
                    recent.inspect(|&recent| CacheLine::of(recent).prefetch());
                    places_by_stream.push((call.stream, recent));
                    (self.key_arguments).want_rows(world, &call, &mut prefetcher);
                }
                if prefetcher.is_full() {
                    break 'scan;
                }
            }
        }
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
