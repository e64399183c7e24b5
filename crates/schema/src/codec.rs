//! The encoding of Rust's own types. `docs/internals/protocol.md` specifies it.

use crate::{DecodeError, Reader, short};
use std::time::Duration;

/// Reserved before a list's elements have proved that they exist.
const LIST_RESERVE_MAX: usize = 1024;

pub trait Codec: Sized {
    fn encode(&self, out: &mut Vec<u8>);

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError>;

    fn to_bytes(&self) -> Vec<u8> {
        let mut out = Vec::new();
        self.encode(&mut out);
        out
    }

    /// Decodes a value that fills `bytes` exactly.
    #[inline]
    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
        let value = Self::decode(&mut reader)?;
        reader.finish()?;
        Ok(value)
    }

    /// Whether `encode` is known to give back the bytes that `decode` read. A handwritten pair may
    /// not, as when it sorts a list. It must not be asked of a recursive type.
    #[doc(hidden)]
    fn is_exact() -> bool {
        false
    }

    /// Lets `Vec<u8>` be copied whole.
    #[doc(hidden)]
    fn encode_list(list: &[Self], out: &mut Vec<u8>) {
        write_varint(out, list.len() as u64);
        list.iter().for_each(|element| element.encode(out));
    }

    #[doc(hidden)]
    fn decode_list(reader: &mut Reader<'_>) -> Result<Vec<Self>, DecodeError> {
        read_list(reader, Self::decode)
    }

    /// Lets `[u8; N]` be copied whole.
    #[doc(hidden)]
    #[inline]
    fn encode_array<const N: usize>(array: &[Self; N], out: &mut Vec<u8>) {
        array.iter().for_each(|element| element.encode(out));
    }

    #[doc(hidden)]
    #[inline]
    fn decode_array<const N: usize>(reader: &mut Reader<'_>) -> Result<[Self; N], DecodeError> {
        crate::arrays::read_array(reader)
    }
}

pub(crate) fn read_list<'a, T>(
    reader: &mut Reader<'a>,
    mut read_element: impl FnMut(&mut Reader<'a>) -> Result<T, DecodeError>,
) -> Result<Vec<T>, DecodeError> {
    let length = reader.length()?;
    reader.take_room(length.saturating_mul(size_of::<T>()))?;
    reader.nested(|reader| {
        let mut list = Vec::with_capacity(length.min(LIST_RESERVE_MAX));
        for _ in 0..length {
            list.push(read_element(reader)?);
        }
        list.shrink_to_fit();
        Ok(list)
    })
}

#[inline(always)]
pub fn write_varint(out: &mut Vec<u8>, value: u64) {
    match value {
        ..0x80 => out.push(value as u8),
        _ => write_wide_varint(out, value),
    }
}

#[inline]
fn write_wide_varint(out: &mut Vec<u8>, value: u64) {
    match value {
        ..0x4000 => out.extend_from_slice(&[value as u8 | 0x80, (value >> 7) as u8]),
        0x4000..0x20_0000 => out.extend_from_slice(&[
            value as u8 | 0x80,
            (value >> 7) as u8 | 0x80,
            (value >> 14) as u8,
        ]),
        _ => write_long_varint(out, value),
    }
}

/// Spreads the bits over eight bytes at once, and keeps those that are needed.
fn write_long_varint(out: &mut Vec<u8>, value: u64) {
    const CONTINUES: u64 = 0x8080_8080_8080_8080;
    let length = value.ilog2() as usize / 7 + 1;
    let bytes = short::spread_sevens(value);
    let end = out.len() + length;
    if length <= 8 {
        out.extend_from_slice(&(bytes | CONTINUES >> (8 * (9 - length))).to_le_bytes());
        return out.truncate(end);
    }
    out.extend_from_slice(&(bytes | CONTINUES).to_le_bytes());
    match (value >> 56) as u8 {
        last @ ..0x80 => out.push(last),
        more => out.extend_from_slice(&[more, 1]),
    }
}

/// A length, then the bytes.
#[inline]
pub fn write_bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    write_varint(out, bytes.len() as u64);
    short::append(out, bytes);
}

macro_rules! codec {
    ($($ty:ty),+: |$value:ident, $out:ident| $encode:expr, |$reader:ident| $decode:expr) => {$(
        impl Codec for $ty {
            #[inline]
            fn encode(&self, $out: &mut Vec<u8>) {
                let $value = self;
                $encode
            }

            #[inline]
            fn decode($reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
                $decode
            }

            fn is_exact() -> bool {
                true
            }
        }
    )+};
}

codec!(u64: |value, out| write_varint(out, *value), |reader| reader.varint());
codec!(i64: |value, out| write_varint(out, zigzag(*value)), |reader| reader.varint().map(unzigzag));
codec!(u16, u32:
    |value, out| write_varint(out, u64::from(*value)),
    |reader| reader.varint()?.try_into().or(Err(DecodeError::BadInteger)));
codec!(i16, i32:
    |value, out| write_varint(out, zigzag(i64::from(*value))),
    |reader| unzigzag(reader.varint()?).try_into().or(Err(DecodeError::BadInteger)));
codec!(i8, f32, f64:
    |value, out| out.extend_from_slice(&value.to_le_bytes()),
    |reader| reader.array().map(Self::from_le_bytes));
codec!(bool:
|value, out| out.push(u8::from(*value)),
|reader| match reader.byte()? {
    0 => Ok(false),
    1 => Ok(true),
    other => Err(DecodeError::UnknownVariant(other.into())),
});
codec!(String:
    |value, out| write_bytes(out, value.as_bytes()),
    |reader| reader.str().map(String::from));
codec!(bytes::Bytes:
    |value, out| write_bytes(out, value),
    |reader| reader.bytes().map(Self::copy_from_slice));
// Whole microseconds.
codec!(Duration:
    |value, out| write_varint(out, crate::time::micros(*value)),
    |reader| reader.varint().map(Duration::from_micros));

#[inline]
fn zigzag(value: i64) -> u64 {
    ((value << 1) ^ (value >> 63)) as u64
}

#[inline]
fn unzigzag(value: u64) -> i64 {
    (value >> 1) as i64 ^ -((value & 1) as i64)
}

impl Codec for u8 {
    #[inline]
    fn encode_array<const N: usize>(array: &[u8; N], out: &mut Vec<u8>) {
        out.extend_from_slice(array);
    }

    #[inline]
    fn decode_array<const N: usize>(reader: &mut Reader<'_>) -> Result<[u8; N], DecodeError> {
        reader.array()
    }

    #[inline]
    fn encode(&self, out: &mut Vec<u8>) {
        out.push(*self);
    }

    #[inline]
    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        reader.byte()
    }

    #[inline]
    fn encode_list(list: &[u8], out: &mut Vec<u8>) {
        write_bytes(out, list);
    }

    #[inline]
    fn decode_list(reader: &mut Reader<'_>) -> Result<Vec<u8>, DecodeError> {
        reader.bytes().map(Vec::from)
    }

    fn is_exact() -> bool {
        true
    }
}

/// Fixed-size bytes, with no length.
/// For a variant's number. No column has this type.
impl Codec for i128 {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.to_le_bytes());
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        reader.array().map(i128::from_le_bytes)
    }
}

impl<T: Codec> Codec for Vec<T> {
    #[inline]
    fn encode(&self, out: &mut Vec<u8>) {
        T::encode_list(self, out);
    }

    #[inline]
    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        T::decode_list(reader)
    }

    fn is_exact() -> bool {
        T::is_exact()
    }
}

impl<T: Codec> Codec for Box<T> {
    fn encode(&self, out: &mut Vec<u8>) {
        T::encode(self, out);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        reader.take_room(size_of::<T>())?;
        reader.nested(T::decode).map(Box::new)
    }

    fn is_exact() -> bool {
        T::is_exact()
    }
}

impl<T: Codec> Codec for Option<T> {
    #[inline]
    fn encode(&self, out: &mut Vec<u8>) {
        self.is_some().encode(out);
        if let Some(value) = self {
            value.encode(out);
        }
    }

    #[inline(always)]
    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        match bool::decode(reader)? {
            true => T::decode(reader).map(Some),
            false => Ok(None),
        }
    }

    fn is_exact() -> bool {
        T::is_exact()
    }
}

/// An enum of `Ok` and `Err`.
impl<T: Codec, E: Codec> Codec for Result<T, E> {
    fn encode(&self, out: &mut Vec<u8>) {
        self.is_err().encode(out);
        match self {
            Ok(value) => value.encode(out),
            Err(error) => error.encode(out),
        }
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(match bool::decode(reader)? {
            false => Ok(T::decode(reader)?),
            true => Err(E::decode(reader)?),
        })
    }

    fn is_exact() -> bool {
        T::is_exact() && E::is_exact()
    }
}

impl Codec for () {
    #[inline]
    fn encode(&self, _: &mut Vec<u8>) {}

    #[inline]
    fn decode(_: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(())
    }

    fn is_exact() -> bool {
        true
    }
}

macro_rules! tuple_codec {
    ($($element:ident $position:tt),+) => {
        impl<$($element: Codec),+> Codec for ($($element,)+) {
            #[inline]
            fn encode(&self, out: &mut Vec<u8>) {
                $(self.$position.encode(out);)+
            }

            #[inline]
            fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
                Ok(($($element::decode(reader)?,)+))
            }

            fn is_exact() -> bool {
                $($element::is_exact())&&+
            }
        }
    };
}

macro_rules! for_each_tuple {
    ($implement:ident) => {
        $implement!(A 0);
        $implement!(A 0, B 1);
        $implement!(A 0, B 1, C 2);
        $implement!(A 0, B 1, C 2, D 3);
        $implement!(A 0, B 1, C 2, D 3, E 4);
        $implement!(A 0, B 1, C 2, D 3, E 4, F 5);
        $implement!(A 0, B 1, C 2, D 3, E 4, F 5, G 6);
        $implement!(A 0, B 1, C 2, D 3, E 4, F 5, G 6, H 7);
    };
}
pub(crate) use for_each_tuple;

for_each_tuple!(tuple_codec);
