//! The first item of a transaction. Its offset and its tag are sent as the error of a forecast.

use super::bits::{BitReader, BitWriter, ByteWriter, Scale};
use super::patterns::word_of;
use crate::ops;
use worldkeep_schema::DecodeError;

/// A tag's length takes four bits.
pub const TAG_BYTES_MAX: usize = 15;
const _: () = assert!(worldkeep_schema::limits::TAG_BYTES_MAX <= TAG_BYTES_MAX);
/// Rates are measured over this long. The jitter of a few milliseconds then hardly shows in them.
const SPAN_MS_MIN: u32 = 256;

#[derive(Clone, Copy)]
pub struct Head<'a> {
    pub advance: u32,
    pub elapsed_ms: u16,
    pub tag_length: usize,
    /// The tag, and the rest of the frame.
    pub rest: &'a [u8],
}

#[derive(Clone, Debug, Default)]
pub struct Heads {
    pub tag_length: u8,
    elapsed: Scale,
    /// Since the rates were last measured.
    span_ms: u32,
    offset: Trend,
    /// For each four bytes of a tag. Games put counters, times and constants there.
    tag: [Trend; TAG_BYTES_MAX.div_ceil(4)],
}

/// A number that is expected to go on growing as it has. It wraps around.
#[derive(Clone, Copy, Debug, Default)]
struct Trend {
    last: u32,
    at_span_start: u32,
    per_ms: u32,
    errors: Scale,
}

impl Trend {
    #[inline(always)]
    fn forecast(&self, elapsed_ms: u32) -> u32 {
        self.last.wrapping_add(self.per_ms.wrapping_mul(elapsed_ms))
    }

    #[inline(always)]
    fn write(&mut self, value: u32, elapsed_ms: u32, out: &mut BitWriter) {
        let error = value.wrapping_sub(self.forecast(elapsed_ms)) as i32;
        out.number((error << 1 ^ error >> 31) as u32, &mut self.errors);
        self.last = value;
    }

    #[inline(always)]
    fn read(&mut self, elapsed_ms: u32, input: &mut BitReader) -> Result<u32, DecodeError> {
        let zigzag = input.number(&mut self.errors)?;
        let error = zigzag >> 1 ^ (zigzag & 1).wrapping_neg();
        self.last = self.forecast(elapsed_ms).wrapping_add(error);
        Ok(self.last)
    }
}

impl Heads {
    #[inline(always)]
    pub fn write(&mut self, head: Head, out: &mut BitWriter) {
        let elapsed_ms = head.elapsed_ms.into();
        out.number(elapsed_ms, &mut self.elapsed);
        (self.offset).write(self.offset.last.wrapping_add(head.advance), elapsed_ms, out);
        for (trend, at) in self.tag.iter_mut().zip((0..head.tag_length).step_by(4)) {
            let value = word_of(&head.rest[at..], (head.tag_length - at).min(4));
            trend.write(value as u32, elapsed_ms, out);
        }
        self.pass(elapsed_ms);
    }

    /// Appends the plain item, and returns how far it advances the offset.
    #[inline(always)]
    pub fn read(
        &mut self,
        input: &mut BitReader,
        out: &mut ByteWriter,
    ) -> Result<u32, DecodeError> {
        let (elapsed_ms, before) = (input.number(&mut self.elapsed)?, self.offset.last);
        u16::try_from(elapsed_ms).or(Err(DecodeError::BadInteger))?;
        let advance = self.offset.read(elapsed_ms, input)?.wrapping_sub(before);
        let mut tag_left = usize::from(self.tag_length);
        out.word((tag_left as u64) << ops::KIND_BITS | ops::TRANSACTION, 1);
        out.varint(advance.into());
        out.varint(elapsed_ms.into());
        let mut trends = self.tag.iter_mut();
        while tag_left > 0
            && let Some(trend) = trends.next()
        {
            out.word(trend.read(elapsed_ms, input)?.into(), tag_left.min(4));
            tag_left = tag_left.saturating_sub(4);
        }
        self.pass(elapsed_ms);
        Ok(advance)
    }

    #[inline(always)]
    fn pass(&mut self, elapsed_ms: u32) {
        self.span_ms += elapsed_ms;
        if self.span_ms >= SPAN_MS_MIN {
            self.measure_rates();
        }
    }

    #[cold]
    fn measure_rates(&mut self) {
        let span_ms = std::mem::take(&mut self.span_ms) as i32;
        for trend in self.tag.iter_mut().chain([&mut self.offset]) {
            trend.per_ms = (trend.last.wrapping_sub(trend.at_span_start) as i32 / span_ms) as u32;
            trend.at_span_start = trend.last;
        }
    }
}
