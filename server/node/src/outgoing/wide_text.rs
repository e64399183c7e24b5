//! Reads a text as UTF-16 or UTF-32. What its headers say is not asked, since many say nothing.

use super::escapes::Unescaped;

/// A way to spell each character in several bytes.
#[derive(Clone, Copy)]
pub(super) struct Wide {
    unit_bytes: usize,
    is_big_endian: bool,
    /// Where the first unit begins. Such a text may be a part of another.
    start: usize,
}

impl Wide {
    /// Those that a key in this text could be spelled in. Each gives ASCII zero bytes.
    pub fn possible(text: &[u8]) -> Vec<Wide> {
        let shapes = [(2, 0), (2, 1), (4, 0)].into_iter();
        let shapes = shapes.filter(|_| text.contains(&0));
        let orders = |(unit_bytes, start)| {
            [false, true].map(|is_big_endian| Wide {
                unit_bytes,
                is_big_endian,
                start,
            })
        };
        shapes.flat_map(orders).collect()
    }

    /// The text in UTF-8, with a mark for each unit that spells no character.
    pub fn decode(self, text: &[u8]) -> Unescaped {
        let bytes = text.get(self.start..).unwrap_or_default();
        let units = bytes.chunks_exact(self.unit_bytes).map(|unit| {
            let add = |value: u32, byte: &u8| value << 8 | u32::from(*byte);
            match self.is_big_endian {
                true => unit.iter().fold(0, add),
                false => unit.iter().rfold(0, add),
            }
        });
        let mark = char::REPLACEMENT_CHARACTER;
        if self.unit_bytes == 4 {
            let chars = units.map(|it| (char::from_u32(it).unwrap_or(mark), 4));
            return Unescaped::of_chars(self.start, chars);
        }
        let chars = char::decode_utf16(units.map(|it| it as u16)).map(|it| it.unwrap_or(mark));
        Unescaped::of_chars(self.start, chars.map(|it| (it, 2 * it.len_utf16())))
    }

    pub fn encode(self, text: &str) -> Vec<u8> {
        let units = match self.unit_bytes {
            4 => Vec::from_iter(text.chars().map(u32::from)),
            _ => Vec::from_iter(text.encode_utf16().map(u32::from)),
        };
        let spell = |unit: u32| match self.is_big_endian {
            true => unit.to_be_bytes()[4 - self.unit_bytes..].to_vec(),
            false => unit.to_le_bytes()[..self.unit_bytes].to_vec(),
        };
        units.into_iter().flat_map(spell).collect()
    }
}
