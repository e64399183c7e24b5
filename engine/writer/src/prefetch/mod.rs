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
use std::ops::Range;
use worldkeep_schema::Reader;
use worldkeep_state::{CacheLine, CallInput, PlaceHints, Prefetcher, RowPlace, Transaction, World};

#[derive(Default)]
pub(crate) struct CallPrefetch {
    places_by_stream: PlacesByStream,
    key_arguments: KeyArguments,
    callers_rows: CallersRows,
    /// The calls that were read ahead, of which so many have been taken.
    group: ArrayVec<ReadAhead, { Prefetcher::GROUP }>,
    taken: usize,
    /// Whether they were read in order to run, and the [reorderings](UnreadInputs::reorderings) then.
    read_for: (bool, u64),
}

/// A call without its bytes, which stay in their piece.
struct ReadAhead {
    call: CallInput<'static>,
    arguments: Range<usize>,
    length: usize,
}

/// The inputs that have not run, after the piece that is being read.
#[derive(Clone, Copy)]
pub(crate) struct UpcomingInputs<'a> {
    pub(crate) unread_inputs: &'a UnreadInputs,
    /// The players' queues, if each call will look at its sender's account.
    pub(crate) accounts: Option<&'a SenderQueues>,
    /// Calls that are only sifted read no rows.
    pub(crate) will_run: bool,
}

impl UpcomingInputs<'_> {
    #[inline]
    fn purpose(self) -> (bool, u64) {
        (self.will_run, self.unread_inputs.reorderings())
    }
}

impl CallPrefetch {
    /// Comes before each input. If that is a call, this returns it and its length.
    #[inline(always)]
    pub(crate) fn next_call<'a>(
        &mut self,
        rest_of_piece: &'a [u8],
        upcoming: UpcomingInputs<'_>,
        world: &World,
    ) -> Option<(CallInput<'a>, usize)> {
        if self.taken == self.group.len() || self.read_for != upcoming.purpose() {
            self.look(rest_of_piece, upcoming, world);
        }
        let next = self.group.get(self.taken)?;
        self.taken += 1;
        let call = CallInput {
            arguments: &rest_of_piece[next.arguments.clone()],
            ..next.call
        };
        debug_assert_eq!(
            CallInput::read(&mut Reader::new(rest_of_piece)),
            Ok(Some(call))
        );
        Some((call, next.length))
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
    fn look(&mut self, rest_of_piece: &[u8], upcoming: UpcomingInputs<'_>, world: &World) {
        self.group.clear();
        (self.taken, self.read_for) = (0, upcoming.purpose());
        let mut prefetcher = Prefetcher::new(world);
        let mut places_by_stream = ArrayVec::<_, { Prefetcher::GROUP }>::new();
        let pieces = std::iter::once(rest_of_piece).chain(upcoming.unread_inputs.pieces());
        'scan: for mut piece in pieces.map(Reader::new) {
            while let start @ [_, ..] = piece.rest() {
                let Ok(Some(call)) = CallInput::read(&mut piece) else {
                    break 'scan;
                };
                let arguments_at = call.arguments.as_ptr().addr() - start.as_ptr().addr();
                self.group.push(ReadAhead {
                    call: CallInput {
                        arguments: &[],
                        ..call
                    },
                    arguments: arguments_at..arguments_at + call.arguments.len(),
                    length: start.len() - piece.rest().len(),
                });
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
