//! Reads a group of calls ahead in the queue, and fetches what they are likely to touch.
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

/// Other threads wrote the inputs, so about a group's worth of them is fetched too.
const INPUT_BYTES_AHEAD: usize = 32 * Prefetcher::GROUP;

#[derive(Default)]
pub(crate) struct Foresight {
    trails: Trails,
    key_arguments: KeyArguments,
    /// How many inputs have been scanned and not run.
    inputs_ahead: usize,
    /// What they were scanned for.
    will_run: bool,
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
    fn pieces(self) -> impl Iterator<Item = &'a [u8]> {
        std::iter::once(self.rest_of_piece).chain(self.intake.pieces())
    }
}

impl Foresight {
    #[inline]
    pub(crate) fn before_input(&mut self, coming: Coming<'_>, world: &World) {
        if self.inputs_ahead == 0 || self.will_run != coming.will_run {
            self.look(coming, world);
        }
        self.inputs_ahead = self.inputs_ahead.saturating_sub(1);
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

    /// A group ends before anything but a call.
    #[inline(never)]
    fn look(&mut self, coming: Coming<'_>, world: &World) {
        (self.inputs_ahead, self.will_run) = (0, coming.will_run);
        let (mut prefetcher, mut bytes_left) = (Prefetcher::new(world), INPUT_BYTES_AHEAD);
        for piece in coming.pieces() {
            prefetcher
                .burst
                .add_whole(&piece[..piece.len().min(bytes_left)]);
            bytes_left = bytes_left.saturating_sub(piece.len());
            if bytes_left == 0 {
                break;
            }
        }
        prefetcher.burst.fetch();
        'scan: for mut piece in coming.pieces().map(Reader::new) {
            while !piece.is_empty() {
                let Ok(Some(call)) = CallInput::read(&mut piece) else {
                    break 'scan;
                };
                self.inputs_ahead += 1;
                prefetcher.want_stream(call.stream);
                if coming.will_run {
                    (self.key_arguments).want_rows(world, &call, &mut prefetcher);
                }
                if prefetcher.is_full() {
                    break 'scan;
                }
            }
        }
        let trails = coming.will_run.then_some(&self.trails);
        prefetcher.fetch_places(|stream, burst| {
            burst.add(trails.map_or(CacheLine::default(), |it| it.line(stream)))
        });
        prefetcher.fetch_slots(|stream, burst| {
            if let Some(trails) = trails {
                (trails.rows(stream, world))
                    .for_each(|(table, slot)| burst.add(table.row_line(slot)));
            }
        });
        prefetcher.fetch_contents(|stream, burst| {
            if let Some(trails) = trails {
                (trails.rows(stream.session().stream, world))
                    .for_each(|(table, slot)| table.want_long_row(slot, burst));
            }
            if let Some(lines) = coming.accounts {
                lines.want_account(Payer::Player(stream.owner()), burst);
            }
        });
    }
}
