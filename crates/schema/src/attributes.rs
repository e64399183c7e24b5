//! How the definitions in a schema gain fields.
//!
//! The name of a table, index, call, type or field may be preceded by the string `#` and a list of
//! attributes, each a tag and some bytes. A definition without attributes has the bytes that it always
//! had, so stored schemas keep their checksums. A reader passes over the tags that it does not know.
//!
//! To add a field, give it `#[codec(attribute = TAG)]`, with the struct's next tag. It is written only
//! if it is not its type's default. `#[codec(attributes_first)]` marks the name that they precede.

use crate::{Codec, DecodeError, Reader};

/// The string `#`, which is no valid name.
const MARKER: &[u8] = b"\x01#";

#[derive(Default)]
pub struct Attributes(Vec<(u32, Vec<u8>)>);

impl Attributes {
    pub fn with<T: Codec + Default + PartialEq>(mut self, tag: u32, value: &T) -> Self {
        if *value != T::default() {
            self.0.push((tag, value.to_bytes()));
        }
        self
    }

    pub fn write(self, out: &mut Vec<u8>) {
        if !self.0.is_empty() {
            out.extend_from_slice(MARKER);
            self.0.encode(out);
        }
    }

    pub fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        if !reader.rest().starts_with(MARKER) {
            return Ok(Attributes::default());
        }
        reader.take(MARKER.len())?;
        Codec::decode(reader).map(Attributes)
    }

    /// `outer` bounds the nesting, since an attribute may hold definitions with their own.
    pub fn get<T: Codec + Default>(&self, tag: u32, outer: &Reader<'_>) -> Result<T, DecodeError> {
        let Some((_, bytes)) = self.0.iter().find(|(each, _)| *each == tag) else {
            return Ok(T::default());
        };
        let mut reader = outer.over(bytes);
        let value = T::decode(&mut reader)?;
        reader.finish().map(|()| value)
    }
}
