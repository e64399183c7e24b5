//! Keys whose bytes sort as their values do, for ordered indexes, ranges and `ORDER BY`.
//!
//! No key is a prefix of another of the same type, so keys can be joined into composite ones.

use crate::{Codec, Composite, DecodeError, Reader, Type};

impl Type {
    /// Reads one value and appends its sort key. `None` sorts first, strings sort by their bytes,
    /// the two zeros of a float are equal, and all NaNs are equal and sort last.
    ///
    /// Variants sort by position, as stored indexes and jobs' cursors have them.
    #[inline]
    pub fn write_ordered(
        &self,
        reader: &mut Reader<'_>,
        out: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        self.write_sort_key::<false>(reader, out)
    }

    /// The key by which queries sort. Variants go by their numbers, as `derive(Ord)` has them.
    #[inline]
    pub fn write_query_key(
        &self,
        reader: &mut Reader<'_>,
        out: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        self.write_sort_key::<true>(reader, out)
    }

    /// Whether its two kinds of key are the same, so that an index has a query's order.
    #[inline]
    pub fn sorts_by_position(&self) -> bool {
        !self.contains(&|it| matches!(it, Type::Enum(inner) if !inner.numbers().is_sorted()))
    }

    fn write_sort_key<const BY_NUMBER: bool>(
        &self,
        reader: &mut Reader<'_>,
        out: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        match self {
            Type::Bool | Type::U8 => out.push(reader.byte()?),
            Type::I8 => out.push(reader.byte()? ^ 0x80),
            Type::U16 | Type::U32 | Type::U64 | Type::Duration => unsigned(reader.varint()?, out),
            Type::I16 | Type::I32 | Type::I64 | Type::Timestamp => {
                signed(i64::decode(reader)?, out)
            }
            Type::F32 => float(f32::decode(reader)?.into(), out),
            Type::F64 => float(f64::decode(reader)?, out),
            Type::String | Type::Bytes => terminated(reader.bytes()?, out),
            Type::Identity => out.extend_from_slice(reader.take(16)?),
            Type::Option(inner) => {
                let present = bool::decode(reader)?;
                present.encode(out);
                if present {
                    inner.write_sort_key::<BY_NUMBER>(reader, out)?;
                }
            }
            Type::List(element) => {
                for _ in 0..reader.length()? {
                    out.push(1);
                    element.write_sort_key::<BY_NUMBER>(reader, out)?;
                }
                out.push(0);
            }
            Type::Array(element, length) => {
                for _ in 0..*length {
                    element.write_sort_key::<BY_NUMBER>(reader, out)?;
                }
            }
            Type::Struct(inner) => {
                for field in &inner.fields {
                    field.ty.write_sort_key::<BY_NUMBER>(reader, out)?;
                }
            }
            Type::Enum(inner) => {
                let (index, payload) = inner.read_variant(reader)?;
                unsigned(
                    if BY_NUMBER {
                        rank(inner, index)
                    } else {
                        index.into()
                    },
                    out,
                );
                payload.write_sort_key::<BY_NUMBER>(reader, out)?;
            }
        }
        Ok(())
    }
}

/// How many variants have a lower number.
fn rank(variants: &Composite, position: u32) -> u64 {
    let own = variants.numbers().nth(position as usize);
    variants.numbers().filter(|&it| Some(it) < own).count() as u64
}

fn significant_bytes(value: u64) -> usize {
    8 - value.leading_zeros() as usize / 8
}

/// The count of significant bytes, then those bytes, so that small numbers make short keys.
fn unsigned(value: u64, out: &mut Vec<u8>) {
    let count = significant_bytes(value);
    out.push(0x80 + count as u8);
    out.extend_from_slice(&value.to_be_bytes()[8 - count..]);
}

fn signed(value: i64, out: &mut Vec<u8>) {
    if let Ok(value) = u64::try_from(value) {
        return unsigned(value, out);
    }
    let count = significant_bytes(!value as u64);
    out.push(0x7f - count as u8);
    out.extend_from_slice(&value.to_be_bytes()[8 - count..]);
}

fn float(value: f64, out: &mut Vec<u8>) {
    // Adding zero turns a negative zero into a positive one.
    let bits = (value + 0.0).to_bits();
    let key = match (value.is_nan(), bits >> 63) {
        (true, _) => u64::MAX,
        (_, 0) => bits | 1 << 63,
        _ => !bits,
    };
    out.extend_from_slice(&key.to_be_bytes());
}

fn terminated(bytes: &[u8], out: &mut Vec<u8>) {
    for &byte in bytes {
        out.push(byte);
        if byte == 0 {
            out.push(1);
        }
    }
    out.extend_from_slice(&[0, 0]);
}
