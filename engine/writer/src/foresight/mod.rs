//! Reads ahead in the queue, and fetches what the coming calls are likely to touch.
//!
//! Which rows a call reads is up to the game, so the writer guesses: those that the same stream's
//! latest calls read, and those that the call's arguments name. A wrong guess costs a few
//! nanoseconds and changes nothing.

mod arguments;
mod trails;

use crate::intake::Intake;
use crate::lines::Lines;
use crate::turns::Payer;
use arguments::KeyArguments;
use trails::Trails;
use worldkeep_schema::Reader;
use worldkeep_state::{CacheLine, CallInput, Hints, Prefetcher, Transaction, World};

/// Running this many calls takes longer than a cache miss.
const CALLS_PER_STEP: usize = 8;
/// A stream's place in the index, the stream, and then what it leads to.
const STEPS: usize = 3;

#[derive(Default)]
pub(crate) struct Foresight {
    trails: Trails,
    key_arguments: KeyArguments,
    prefetcher: Prefetcher<()>,
    /// How many inputs have been scanned and not run.
    inputs_ahead: usize,
    inputs_until_step: usize,
    /// `None` once the scan has met anything but a call. It starts again behind that.
    unscanned: Option<Place>,
}

#[derive(Clone, Copy)]
struct Place {
    /// 0 is the piece that is being run, and 1 the first in the queue.
    piece: usize,
    bytes_left: usize,
}

/// The inputs that have not run.
#[derive(Clone, Copy)]
pub(crate) struct Coming<'a> {
    pub(crate) rest_of_piece: &'a [u8],
    pub(crate) intake: &'a Intake,
    /// The players' lines, if each call will look at its sender's account.
    pub(crate) accounts: Option<&'a Lines>,
    /// Calls that are only sifted read no rows.
    pub(crate) will_run: bool,
}

impl<'a> Coming<'a> {
    #[inline]
    fn piece(self, piece: usize) -> Option<&'a [u8]> {
        match piece {
            0 => Some(self.rest_of_piece),
            _ => self.intake.get(piece - 1),
        }
    }

    /// Moves `place` past the next input. `None` at the end, or if that is no call.
    #[inline]
    fn next_call(self, place: &mut Place) -> Option<CallInput<'a>> {
        if place.bytes_left == 0 {
            place.piece += 1;
            place.bytes_left = self.piece(place.piece)?.len();
            if let Some(line) = self.piece(place.piece + 1).map(CacheLine::of) {
                line.prefetch();
                line.next().prefetch();
            }
        }
        let piece = self.piece(place.piece)?;
        let mut reader = Reader::new(&piece[piece.len().checked_sub(place.bytes_left)?..]);
        let call = CallInput::read(&mut reader).ok()?;
        place.bytes_left = reader.rest().len();
        call
    }
}

impl Foresight {
    pub(crate) fn begin_slice(&mut self) {
        self.inputs_ahead = 0;
    }

    pub(crate) fn begin_piece(&mut self) {
        if let Some(place) = &mut self.unscanned {
            place.piece = place.piece.saturating_sub(1);
        }
    }

    #[inline]
    pub(crate) fn before_input(&mut self, coming: Coming<'_>, world: &World) {
        if self.inputs_ahead == 0 {
            self.unscanned = Some(Place {
                piece: 0,
                bytes_left: coming.rest_of_piece.len(),
            });
            (0..STEPS).for_each(|_| self.step(coming, world));
        } else if self.inputs_until_step == 0 {
            self.step(coming, world);
        }
        self.inputs_ahead = self.inputs_ahead.saturating_sub(1);
        self.inputs_until_step -= 1;
    }

    #[inline]
    pub(crate) fn hints(&self, call: &CallInput<'_>) -> Hints {
        self.trails.hints(call.stream)
    }

    /// Takes a call that has just succeeded.
    #[inline]
    pub(crate) fn learn(&mut self, call: &CallInput<'_>, transaction: &Transaction<'_>) {
        let habit = self.key_arguments.learn(call, transaction);
        (self.trails).note(call.stream, transaction.found(), |table| {
            habit.names_rows_of(table)
        });
    }

    fn step(&mut self, coming: Coming<'_>, world: &World) {
        self.inputs_until_step = CALLS_PER_STEP;
        self.prefetcher.advance(
            world,
            |stream, burst| {
                if coming.will_run {
                    self.trails.want_rows(stream.session().stream, world, burst);
                }
                if let Some(lines) = coming.accounts {
                    lines.want_account(Payer::Player(stream.owner()), burst);
                }
            },
            |_, _, ()| {},
        );
        while self.inputs_ahead < (STEPS + 1) * CALLS_PER_STEP
            && let Some(place) = &mut self.unscanned
        {
            let Some(call) = coming.next_call(place) else {
                self.unscanned = None;
                break;
            };
            self.inputs_ahead += 1;
            self.prefetcher.want_stream(world, call.stream);
            if coming.will_run {
                self.trails.want(call.stream, &mut self.prefetcher.burst);
                (self.key_arguments).want_rows(world, &call, &mut self.prefetcher);
            }
        }
        self.prefetcher.burst.fetch();
    }
}
