//! Unpacks frames as `docs/internals/packed-frames.md` says, a bit at a time.

use super::wire::{Reader, Writer};
use anyhow::{Context, Result, ensure};
use std::collections::{BTreeMap, VecDeque};

#[derive(Default)]
pub struct Unpacker {
    bits: Bits,
    offset: u64,
    has_short_starts: bool,
    count: u64,
    tag_length: usize,
    span: i32,
    elapsed_scale: u32,
    action_scale: u32,
    length_scale: u32,
    trends: [Trend; 5],
    /// By number. Each byte is its hole's width, and the bits above that.
    patterns: BTreeMap<u32, Vec<(u32, u32)>>,
    next_pattern: u32,
    last_pattern: u32,
}

#[derive(Clone, Copy, Default)]
struct Trend {
    value: i32,
    mark: i32,
    rate: i32,
    scale: u32,
}

#[derive(Default)]
struct Bits(VecDeque<bool>);

fn bit_length(value: u32) -> u32 {
    u32::BITS - value.leading_zeros()
}

impl Bits {
    fn take(&mut self, count: u32) -> Result<u32> {
        ensure!(
            count as usize <= self.0.len(),
            "a packed frame ends inside a step"
        );
        Ok((self.0.drain(..count as usize).rev()).fold(0, |all, bit| 2 * all + u32::from(bit)))
    }

    fn number(&mut self, scale: &mut u32) -> Result<u32> {
        let (width, mut zeros) = (*scale / 8, 0);
        while self.take(1)? == 0 {
            zeros += 1;
        }
        ensure!(width + zeros <= 32, "a packed number is too long");
        let number = match zeros {
            0 => self.take(width)?,
            _ => (1 << (width + zeros - 1)) + self.take(width + zeros - 1)?,
        };
        *scale = *scale - width + bit_length(number / 2);
        Ok(number)
    }

    fn bytes(&mut self, count: usize) -> Result<Vec<u8>> {
        ensure!(
            self.take(self.0.len() as u32 % 8)? == 0,
            "padding is not zero"
        );
        (0..count).map(|_| Ok(self.take(8)? as u8)).collect()
    }

    fn pattern_byte(&mut self) -> Result<(u32, u32)> {
        let width = self.take(4)?;
        let high_bits = 8_u32.checked_sub(width).context("a hole is too wide")?;
        Ok((width, self.take(high_bits)?))
    }
}

impl Unpacker {
    pub fn unpack(&mut self, frame: &[u8]) -> Result<Vec<u8>> {
        let counted = match frame {
            [132, 0, rest @ ..] => {
                let mut rest = Reader(rest);
                self.offset = rest.number()?;
                self.has_short_starts |= self.offset >= 128;
                rest.0
            }
            [..128, ..] if self.has_short_starts => frame,
            _ => return Ok(frame.to_vec()),
        };
        let mut counts = Reader(counted);
        let count = (u64::from(counts.take(1)?[0]), counts.number()?);
        ensure!(
            count == (self.count % 128, self.count / 128),
            "a packed frame is missing"
        );
        self.count += 1;
        let steps = counts.0;
        let bits_of = |&byte: &u8| (0..8).map(move |bit| byte >> bit & 1 == 1);
        self.bits = Bits(steps.iter().flat_map(bits_of).collect());
        let mut plain = Writer::default().number(self.offset);
        while self.bits.0.len() >= 8 || self.bits.0.contains(&true) {
            if self.bits.take(1)? == 1 {
                plain = plain.raw(&self.head()?);
            } else if self.bits.take(1)? == 1 {
                plain = plain.raw(&self.fill(self.last_pattern)?);
                continue;
            }
            plain = plain.raw(&self.action()?);
        }
        ensure!(plain.0.len() <= 8192, "a packed frame stands for too much");
        Ok(plain.0)
    }

    fn head(&mut self) -> Result<Vec<u8>> {
        let elapsed = i32::from(u16::try_from(self.bits.number(&mut self.elapsed_scale)?)?);
        let before = self.trends[0].value;
        for trend in &mut self.trends[..1 + self.tag_length.div_ceil(4)] {
            let zigzag = self.bits.number(&mut trend.scale)?;
            let error = (zigzag / 2) as i32 ^ -((zigzag % 2) as i32);
            let growth = trend.rate.wrapping_mul(elapsed).wrapping_add(error);
            trend.value = trend.value.wrapping_add(growth);
        }
        let advance = u64::from(self.trends[0].value.wrapping_sub(before) as u32);
        self.offset += advance;
        self.span += elapsed;
        if self.span >= 256 {
            for it in &mut self.trends {
                (it.rate, it.mark) = (it.value.wrapping_sub(it.mark) / self.span, it.value);
            }
            self.span = 0;
        }
        let values = self.trends.map(|trend| trend.value.to_le_bytes()).concat();
        let item =
            Writer::default().numbers(&[8 * self.tag_length as u64, advance, elapsed as u64]);
        Ok(item.raw(&values[4..4 + self.tag_length]).0)
    }

    fn action(&mut self) -> Result<Vec<u8>> {
        let bits = &mut self.bits;
        let number = match bits.number(&mut self.action_scale)? {
            0 => {
                let length = bits.number(&mut self.length_scale)?;
                return bits.bytes(length as usize);
            }
            1 => {
                self.tag_length = bits.take(4)? as usize;
                return Ok(Vec::new());
            }
            2 => {
                (self.patterns, self.next_pattern) = Default::default();
                return Ok(Vec::new());
            }
            3 => {
                let pattern = (0..=bits.take(6)?).map(|_| bits.pattern_byte());
                let pattern = pattern.collect::<Result<_>>()?;
                self.add(pattern)?
            }
            action @ (4 | 5) => {
                let number = bits.take(bit_length(self.next_pattern))?;
                let pattern = self.patterns.get_mut(&number).context("no such pattern")?;
                if action == 4 {
                    let bytes = bits.bytes(pattern.len())?;
                    let like = pattern.iter().zip(&bytes);
                    let like = like
                        .map(|(it, &byte)| (it.0, u32::from(byte) >> it.0))
                        .collect();
                    self.last_pattern = self.add(like)?;
                    return Ok(bytes);
                }
                loop {
                    let position = bits.take(bit_length(pattern.len() as u32 - 1))?;
                    *pattern.get_mut(position as usize).context("no such byte")? =
                        bits.pattern_byte()?;
                    if bits.take(1)? == 0 {
                        break number;
                    }
                }
            }
            action => action - 6,
        };
        self.fill(number)
    }

    fn add(&mut self, pattern: Vec<(u32, u32)>) -> Result<u32> {
        let number = self.next_pattern;
        self.next_pattern += pattern.len().div_ceil(8) as u32;
        ensure!(self.next_pattern <= 4096, "there are too many patterns");
        self.patterns.insert(number, pattern);
        Ok(number)
    }

    fn fill(&mut self, number: u32) -> Result<Vec<u8>> {
        self.last_pattern = number;
        let pattern = self.patterns.get(&number).context("no such pattern")?;
        let byte = |&(width, high): &(u32, u32)| Ok((high << width | self.bits.take(width)?) as u8);
        pattern.iter().map(byte).collect()
    }
}
