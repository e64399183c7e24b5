//! Turns the packed frames of one connection back into plain ones.

use super::bits::{BitReader, ByteWriter, Room, bit_length};
use super::patterns::{WORDS_MAX, Word, overwrite};
use super::processor::Processor;
use super::{Memory, PLAIN_BYTES_MAX, PREFIX, SHORT_START_MIN, WHOLE_COUNT_PREFIX, action};
use worldkeep_schema::{Burst, DecodeError, Reader};

#[derive(Clone, Debug, Default)]
pub struct Unpacker {
    memory: Memory,
    /// A bit for each of the last frame's first bytes, which is set if a pattern was filled there.
    starts: u128,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, thiserror::Error)]
pub enum UnpackError {
    #[error("a packed frame does not continue from the last one")]
    Gap,
    #[error("a packed frame names a pattern, or a part of one, that does not exist")]
    NoPattern,
    #[error("a packed frame makes too many bytes or patterns")]
    TooLarge,
    #[error("in a packed frame, {0}")]
    Malformed(#[from] DecodeError),
}

impl Unpacker {
    /// Takes each of the connection's frames in turn, and returns it plain. After an error it is of no more use.
    #[inline]
    pub fn unpack<'a>(
        &mut self,
        frame: &'a [u8],
        room: &'a mut Room,
    ) -> Result<&'a [u8], UnpackError> {
        let counted = match frame {
            [..0x80, ..] if self.memory.has_short_starts => frame,
            _ => {
                let Some((prefix @ (&PREFIX | &WHOLE_COUNT_PREFIX), rest)) =
                    frame.split_first_chunk()
                else {
                    return Ok(frame);
                };
                self.memory.has_whole_counts = *prefix == WHOLE_COUNT_PREFIX;
                let mut reader = Reader::new(rest);
                self.memory.offset = reader.varint()?;
                self.memory.has_short_starts |= self.memory.offset >= SHORT_START_MIN;
                reader.rest()
            }
        };
        let (low_count, high_count) = self.memory.split_count();
        let mut steps = Reader::new(counted.strip_prefix(&[low_count]).ok_or(UnpackError::Gap)?);
        if high_count.is_some_and(|count| steps.varint() != Ok(count)) {
            return Err(UnpackError::Gap);
        }
        self.memory.count += 1;
        self.read(steps.rest(), room)
    }

    /// Where some of the last frame's first row operations start. It is only a hint.
    #[inline]
    pub fn take_operation_starts(&mut self) -> impl Iterator<Item = usize> + use<> {
        let mut left = std::mem::take(&mut self.starts);
        std::iter::from_fn(move || {
            let start = left.trailing_zeros() as usize;
            left &= left.checked_sub(1)?;
            Some(start)
        })
    }

    /// Names what unpacking a frame is likely to read, besides the unpacker itself.
    #[inline]
    pub fn prefetch(&self, burst: &mut Burst) {
        self.memory.patterns.prefetch(burst);
    }

    fn read<'a>(&mut self, steps: &[u8], room: &'a mut Room) -> Result<&'a [u8], UnpackError> {
        Processor::run(
            #[inline(always)]
            |processor| self.read_steps(steps, room, processor),
        )
    }

    #[inline(always)]
    fn read_steps<'a>(
        &mut self,
        steps: &[u8],
        room: &'a mut Room,
        processor: Processor,
    ) -> Result<&'a [u8], UnpackError> {
        let (memory, mut starts) = (&mut self.memory, 0);
        let mut out = ByteWriter::new(room);
        out.varint(memory.offset);
        let padded = &mut [0; 8];
        let mut input = BitReader::new(steps, padded);
        while input.has_more()? {
            let start = input.peek();
            input.skip(2 - start as u32 % 2);
            if start % 2 == 1 {
                let advance = memory.heads.read(&mut input, &mut out)?;
                memory.offset = memory.offset.wrapping_add(advance.into());
            }
            let action = match start % 4 {
                0b10 => action::FILL + u32::from(memory.last_pattern),
                _ => input.number(&mut memory.actions)?,
            };
            starts |= u128::from(action >= action::NEW).unbounded_shl(out.len() as u32);
            match action.checked_sub(action::FILL) {
                Some(number) => memory.fill(number as usize, &mut input, &mut out, processor)?,
                None => (input, out) = memory.act(action, input, out)?,
            }
            if out.len() > PLAIN_BYTES_MAX {
                return Err(UnpackError::TooLarge);
            }
        }
        self.starts = starts;
        Ok(out.finish())
    }
}

impl Memory {
    #[inline(always)]
    fn fill(
        &mut self,
        number: usize,
        input: &mut BitReader,
        out: &mut ByteWriter,
        processor: Processor,
    ) -> Result<(), UnpackError> {
        let words = self.pattern(number)?;
        let mut left = words[0].length();
        for word in words {
            out.word(word.fill(input, processor), left.min(8));
            left = left.wrapping_sub(8);
        }
        Ok(())
    }

    /// It becomes the last pattern.
    #[inline(always)]
    fn pattern(&mut self, number: usize) -> Result<&mut [Word], UnpackError> {
        self.last_pattern = number as u16;
        self.patterns.get(number).ok_or(UnpackError::NoPattern)
    }

    /// The rarer actions. The reader and the writer are passed by value so that the caller's can stay in registers.
    #[inline(never)]
    fn act<'a, 'b>(
        &mut self,
        action: u32,
        mut reader: BitReader<'a>,
        mut writer: ByteWriter<'b>,
    ) -> Result<(BitReader<'a>, ByteWriter<'b>), UnpackError> {
        let (input, out) = (&mut reader, &mut writer);
        let number_bits = bit_length(self.patterns.word_count() as u32);
        match action {
            action::COPY => {
                let length = input.number(&mut self.lengths)?;
                if length as usize > PLAIN_BYTES_MAX {
                    return Err(UnpackError::TooLarge);
                }
                out.bytes(input.bytes(length as usize)?);
            }
            action::TAG_LENGTH => self.heads.tag_length = input.bits(4) as u8,
            action::FORGET => self.patterns = Default::default(),
            action::NEW => {
                let length = input.bits(6) as usize + 1;
                let number = self.patterns.add(length);
                let words = self.pattern(number)?;
                (0..length).try_for_each(|at| read_byte(words, at, input))?;
                self.fill(number, input, out, Processor::ANY)?;
            }
            action::NEW_LIKE => {
                let number = self.patterns.add_like(input.bits(number_bits) as usize);
                let words = self.pattern(number.ok_or(UnpackError::NoPattern)?)?;
                let bytes = input.bytes(words[0].length())?;
                overwrite(words, bytes);
                out.bytes(bytes);
            }
            _ => {
                let number = input.bits(number_bits) as usize;
                let words = self.pattern(number)?;
                let position_bits = bit_length(words[0].length() as u32 - 1);
                loop {
                    read_byte(words, input.bits(position_bits) as usize, input)?;
                    if input.bits(1) == 0 {
                        break;
                    }
                }
                self.fill(number, input, out, Processor::ANY)?;
            }
        }
        match self.patterns.word_count() {
            ..=WORDS_MAX => Ok((reader, writer)),
            _ => Err(UnpackError::TooLarge),
        }
    }
}

/// Reads the width of one byte's hole, and the bits above it.
fn read_byte(words: &mut [Word], at: usize, input: &mut BitReader) -> Result<(), UnpackError> {
    input.has_more()?;
    let width = input.bits(4);
    if width > 8 || at >= words[0].length() {
        return Err(UnpackError::NoPattern);
    }
    words[at / 8].set(at % 8, width, input.bits(8 - width));
    Ok(())
}
