//! Packs the frames of one connection.

use super::bits::{BitWriter, ByteWriter, Room, bit_length};
use super::heads::Head;
use super::items::{Item, Layouts, Operation};
use super::learner::{Guesses, Index, RowAccount, first_width, next_width};
use super::patterns::{WORDS_MAX, Word, first_bytes, hole_bits, overwrite, word_of};
use super::processor::Processor;
use super::{Memory, PLAIN_BYTES_MAX, PREFIX, SHORT_START_MIN, WHOLE_COUNT_PREFIX, action};
use crate::{Features, ops};
use worldkeep_schema::{Burst, Reader};

/// A connection's patterns take at most 32 KiB of a node's memory.
const KEPT_WORDS_MAX: usize = 2048;
const _: () = assert!(KEPT_WORDS_MAX <= WORDS_MAX);
/// Single rows leave the rest to patterns that serve many.
const ROW_WORDS_MAX: usize = KEPT_WORDS_MAX - 128;
/// All patterns are forgotten once this many operations have found no room, which by then has cost
/// about as much as learning them again will.
const TURNED_AWAY_MAX: u16 = 512;

#[derive(Clone, Debug, Default)]
pub struct Packer {
    memory: Memory,
    index: Index,
    guesses: Guesses,
    row_account: RowAccount,
    turned_away: u16,
    /// Whether a head was the last thing written. The next action then shares its step.
    follows_head: bool,
}

enum Choice {
    Known(usize),
    KnownForRow(usize),
    NewForForm,
    /// With the row's hash.
    NewForRow(u32),
}

impl Packer {
    /// For a client whose Hello had these features.
    pub fn new(features: Features) -> Self {
        let mut packer = Packer::default();
        packer.memory.has_whole_counts = features.has(Features::WHOLE_COUNTS);
        packer
    }

    /// Returns the message to send, which is `frame` itself if that is too long or has nothing to pack.
    /// Once a message is dropped, no later one can be unpacked.
    pub fn pack<'a>(&mut self, frame: &'a [u8], layouts: &Layouts, room: &'a mut Room) -> &'a [u8] {
        Processor::run(
            #[inline(always)]
            |processor| self.pack_on(processor, frame, layouts, room),
        )
    }

    #[inline(always)]
    fn pack_on<'a>(
        &mut self,
        processor: Processor,
        frame: &'a [u8],
        layouts: &Layouts,
        room: &'a mut Room,
    ) -> &'a [u8] {
        let mut reader = Reader::new(frame);
        let (Ok(from), ..=PLAIN_BYTES_MAX) = (reader.varint(), frame.len()) else {
            return frame;
        };
        let mut start = ByteWriter::new(room);
        if from != self.memory.offset || !self.memory.has_short_starts {
            start.bytes(match self.memory.has_whole_counts {
                true => &WHOLE_COUNT_PREFIX,
                false => &PREFIX,
            });
            start.varint(from);
        }
        let (low_count, high_count) = self.memory.split_count();
        start.word(low_count.into(), 1);
        if let Some(count) = high_count {
            start.varint(count);
        }
        let (items, mut offset) = (reader.rest(), from);
        let (mut out, mut unwritten) = (BitWriter::new(start), items);
        while let rest @ [first, ..] = reader.rest() {
            let before = reader.read_since(unwritten);
            let is_head = u64::from(*first) % (1 << ops::KIND_BITS) == ops::TRANSACTION;
            if !is_head
                && before.is_empty()
                && let Some(length) = self.fill_guess(rest, &mut out, processor)
            {
                reader = Reader::new(&rest[length..]);
            } else {
                match layouts.read_item(&mut reader) {
                    None => break,
                    Some(Item::Other) => continue,
                    Some(Item::Head(head)) => {
                        if !before.is_empty() || self.follows_head {
                            out = self.copy(before, out);
                        }
                        self.head(head, &mut out);
                        offset = offset.wrapping_add(head.advance.into());
                    }
                    Some(Item::Operation(operation)) => {
                        let Some(choice) = self.choose(&operation) else {
                            continue;
                        };
                        if !before.is_empty() {
                            out = self.copy(before, out);
                        }
                        out = self.operation(&operation, choice, out);
                    }
                }
            }
            unwritten = reader.rest();
        }
        if unwritten.len() == items.len() {
            return frame;
        }
        if !unwritten.is_empty() || self.follows_head {
            out = self.copy(unwritten, out);
        }
        if self.turned_away >= TURNED_AWAY_MAX {
            self.act(action::FORGET, &mut out);
            (
                self.memory.patterns,
                self.index,
                self.guesses,
                self.turned_away,
            ) = Default::default();
        }
        self.memory.offset = offset;
        self.memory.count += 1;
        self.memory.has_short_starts |= from >= SHORT_START_MIN;
        out.finish()
    }

    /// The memory of what it has learnt.
    #[inline]
    pub fn held_bytes(&self) -> usize {
        self.index.held_bytes() + self.memory.patterns.held_bytes()
    }

    /// Names what packing a frame is likely to read, besides the packer itself.
    #[inline]
    pub fn prefetch(&self, burst: &mut Burst) {
        self.index.prefetch(burst);
        self.memory.patterns.prefetch(burst);
    }

    #[inline(always)]
    fn act(&mut self, action: u32, out: &mut BitWriter) {
        out.bits(0, 2 * u32::from(!std::mem::take(&mut self.follows_head)));
        out.number(action, &mut self.memory.actions);
    }

    /// Like the other rare steps, it takes the writer by value so that the caller's can stay in registers.
    fn copy<'a>(&mut self, bytes: &[u8], mut out: BitWriter<'a>) -> BitWriter<'a> {
        self.act(action::COPY, &mut out);
        out.number(bytes.len() as u32, &mut self.memory.lengths);
        out.bytes(bytes);
        out
    }

    #[inline(always)]
    fn head(&mut self, head: Head, out: &mut BitWriter) {
        if head.tag_length != usize::from(self.memory.heads.tag_length) {
            self.act(action::TAG_LENGTH, out);
            out.bits(head.tag_length as u64, 4);
            self.memory.heads.tag_length = head.tag_length as u8;
        }
        out.bits(1, 1);
        self.memory.heads.write(head, out);
        self.follows_head = true;
    }

    /// Writes the operation that `rest` starts with and returns its length, if the guessed pattern fits.
    #[inline(always)]
    fn fill_guess(
        &mut self,
        rest: &[u8],
        out: &mut BitWriter,
        processor: Processor,
    ) -> Option<usize> {
        let start = word_of(rest, 8);
        let number = usize::from(*self.guesses.for_start(start)).checked_sub(1)?;
        let [first, others @ ..] = self.memory.patterns.get(number)? else {
            return None;
        };
        let length = Some(first.length()).filter(|&length| length <= rest.len())?;
        let holes = gather_if_rigid(first, first_bytes(start, length), processor)?;
        let further = match others {
            [] => None,
            [second] => Some(gather_if_rigid(
                second,
                word_of(&rest[8..], length - 8),
                processor,
            )?),
            _ => return None,
        };
        first.fits = first.fits.saturating_add(1);
        self.name(number, out);
        out.bits(holes.0, holes.1);
        further.inspect(|holes| out.bits(holes.0, holes.1));
        Some(length)
    }

    /// Starts a step that fills this pattern.
    #[inline(always)]
    fn name(&mut self, number: usize, out: &mut BitWriter) {
        let last = std::mem::replace(&mut self.memory.last_pattern, number as u16);
        match !self.follows_head && number == usize::from(last) {
            true => out.bits(0b10, 2),
            false => self.act(action::FILL + number as u32, out),
        }
    }

    /// A row with long updates gets patterns of its own, which have its key and most of its last values.
    /// For a short update the longer number would cost as much as that saves.
    #[inline(always)]
    fn choose(&mut self, operation: &Operation) -> Option<Choice> {
        let word_count = self.memory.patterns.word_count() + operation.length.div_ceil(8);
        if operation.is_update() && (operation.length > 8 || operation.has_opaque_key) {
            let row = operation.row();
            match self.find(row, operation) {
                Some(number) => return Some(Choice::KnownForRow(number)),
                None if !self.row_account.ask() => {}
                None if word_count <= ROW_WORDS_MAX => return Some(Choice::NewForRow(row)),
                None => self.turned_away = self.turned_away.saturating_add(1),
            }
        }
        match self.find(operation.form, operation) {
            _ if operation.has_opaque_key => None,
            Some(number) => Some(Choice::Known(number)),
            None if word_count <= KEPT_WORDS_MAX => Some(Choice::NewForForm),
            None => {
                self.turned_away = self.turned_away.saturating_add(1);
                None
            }
        }
    }

    #[inline(always)]
    fn find(&mut self, hash: u32, operation: &Operation) -> Option<usize> {
        let number = self.index.get(hash)?;
        (self.memory.patterns.get(number)?[0].length() == operation.length).then_some(number)
    }

    #[inline(never)]
    fn operation<'a>(
        &mut self,
        operation: &Operation,
        choice: Choice,
        mut writer: BitWriter<'a>,
    ) -> BitWriter<'a> {
        let out = &mut writer;
        let number = match choice {
            Choice::Known(number) => self.fill(number, operation, out),
            Choice::KnownForRow(number) => {
                self.note_use_for_row(number, operation);
                self.fill(number, operation, out)
            }
            Choice::NewForForm => {
                let number = self.add(operation, |at| first_width(operation, at), out);
                self.index.set(operation.form, number)
            }
            Choice::NewForRow(row) => {
                self.row_account.note_pattern();
                // It starts with the holes that the first row of its form has come to have.
                let first_row = !operation.form;
                let number = match self.find(first_row, operation) {
                    Some(other) => self.add_like(other, operation, out),
                    None => {
                        let number = self.add(operation, |_| 0, out);
                        self.index.set(first_row, number)
                    }
                };
                self.index.set(row, number)
            }
        };
        self.memory.last_pattern = number as u16;
        let guess = u8::try_from(number + 1).ok().filter(|_| operation.is_flat);
        *self.guesses.for_start(word_of(operation.rest, 8)) = guess.unwrap_or(0);
        writer
    }

    fn note_use_for_row(&mut self, number: usize, operation: &Operation) {
        let form = self.find(operation.form, operation);
        let mut bits = |number| hole_bits(self.memory.patterns.get(number).expect("it was found"));
        (self.row_account).note_use(bits(number), form.map_or(8 * operation.length as u32, bits));
    }

    #[inline]
    fn fill(&mut self, number: usize, operation: &Operation, out: &mut BitWriter) -> usize {
        let words = self.memory.patterns.get(number).expect("it was found");
        if (words.iter().enumerate()).all(|(at, word)| word.misfit(word_at(operation, at)) == 0) {
            words[0].fits = words[0].fits.saturating_add(1);
            self.name(number, out);
        } else {
            self.change(number, operation, out);
        }
        self.write_holes(number, operation, out);
        number
    }

    #[inline(always)]
    fn write_holes(&mut self, number: usize, operation: &Operation, out: &mut BitWriter) {
        let words = self.memory.patterns.get(number).expect("it was found");
        for (at, word) in words.iter().enumerate().filter(|it| it.1.has_holes()) {
            match word.gather(word_at(operation, at), Processor::ANY) {
                (bits, count @ ..=56) => out.bits(bits, count),
                (bits, count) => {
                    out.bits(bits & 0xff, 8);
                    out.bits(bits >> 8, count - 8);
                }
            }
        }
    }

    /// Makes the pattern fit.
    #[inline(never)]
    fn change(&mut self, number: usize, operation: &Operation, out: &mut BitWriter) {
        self.act_on(action::CHANGE, number, out);
        let words = self.memory.patterns.get(number).expect("it was found");
        let (fits, position_bits) = (words[0].fits, bit_length(operation.length as u32 - 1));
        let mut is_first = true;
        for (at, word) in words.iter_mut().enumerate() {
            let mut misfit = word.misfit(word_at(operation, at));
            while misfit != 0 {
                let byte = misfit.trailing_zeros() as usize / 8;
                let needed = bit_length((misfit >> (8 * byte)) as u32 & 0xff);
                let width = next_width(fits, word.width(byte), needed);
                let high = u32::from(operation.rest[8 * at + byte]) >> width;
                if !std::mem::take(&mut is_first) {
                    out.bits(1, 1);
                }
                out.bits((8 * at + byte) as u64, position_bits);
                out.bits((high << 4 | width).into(), 12 - width);
                word.set(byte, width, high);
                misfit &= !(0xff << (8 * byte));
            }
        }
        out.bits(0, 1);
        words[0].fits = 0;
    }

    fn act_on(&mut self, action: u32, number: usize, out: &mut BitWriter) {
        self.act(action, out);
        let word_count = self.memory.patterns.word_count();
        out.bits(number as u64, bit_length(word_count as u32));
    }

    fn add(
        &mut self,
        operation: &Operation,
        width_at: impl Fn(usize) -> u32,
        out: &mut BitWriter,
    ) -> usize {
        self.act(action::NEW, out);
        out.bits(operation.length as u64 - 1, 6);
        let number = self.memory.patterns.add(operation.length);
        let words = self.memory.patterns.get(number).expect("it was added");
        for (at, &byte) in operation.rest[..operation.length].iter().enumerate() {
            let width = width_at(at);
            let high = u32::from(byte) >> width;
            out.bits((high << 4 | width).into(), 12 - width);
            words[at / 8].set(at % 8, width, high);
        }
        self.write_holes(number, operation, out);
        number
    }

    fn add_like(&mut self, other: usize, operation: &Operation, out: &mut BitWriter) -> usize {
        let bytes = &operation.rest[..operation.length];
        self.act_on(action::NEW_LIKE, other, out);
        out.bytes(bytes);
        let number = self.memory.patterns.add_like(other).expect("it was found");
        let words = self.memory.patterns.get(number).expect("it was added");
        overwrite(words, bytes);
        words[0].fits = 0;
        number
    }
}

/// `None` unless the bytes fit, and are then sure to have their varints end where the pattern's did.
#[inline(always)]
fn gather_if_rigid(word: &Word, bytes: u64, processor: Processor) -> Option<(u64, u32)> {
    match word.misfit(bytes) == 0 && !word.has_whole_hole() {
        true => Some(word.gather(bytes, processor)),
        false => None,
    }
}

#[inline(always)]
fn word_at(operation: &Operation, at: usize) -> u64 {
    word_of(&operation.rest[8 * at..], operation.length - 8 * at)
}
