//! Arrays. A value is stored, ordered and migrated as a struct of numbered fields is, and takes no bytes
//! for its length.
//!
//! In memory, an array's type has its element's once. Encoded, it is such a struct with a name that no
//! game's type can have, since shipped clients read that form and stored checksums cover it.

use crate::limits::ARRAY_LENGTH_MAX;
use crate::{Codec, Composite, DecodeError, Field, Reader, Type, Typed, write_varint};

const NAME: &str = "[]";
const ENCODED_NAME: &[u8] = b"\x02[]";

impl Type {
    pub fn array(element: &Type, length: usize) -> Type {
        Type::Array(Box::new(element.clone()), length)
    }

    /// The type of its elements, and their number.
    pub fn as_array(&self) -> Option<(&Type, usize)> {
        match self {
            Type::Array(element, length) => Some((element, *length)),
            _ => None,
        }
    }

    /// The position of an array's element, whose name is that number.
    pub fn element_named(&self, name: &str) -> Option<usize> {
        let ((_, length), at) = (self.as_array()?, name.parse::<usize>().ok()?);
        (at < length && at.to_string() == name).then_some(at)
    }

    /// The type of a struct's field or an array's element.
    pub fn part(&self, at: usize) -> Option<&Type> {
        match self {
            Type::Struct(inner) => Some(&inner.fields.get(at)?.ty),
            Type::Array(element, length) => (at < *length).then_some(element),
            _ => None,
        }
    }

    /// An array's elements as fields to match with those of another version, which is a struct or an
    /// array. Neighbours that must fare alike are one field, which has the name of the first.
    pub fn elements_beside(&self, other: &Type) -> Vec<Field> {
        let Some((element, length)) = self.as_array() else {
            return Vec::new();
        };
        let mut bounds = vec![0, length];
        match other {
            Type::Array(_, other_length) => bounds.push(length.min(*other_length)),
            Type::Struct(other) => {
                let names = (other.fields.iter()).flat_map(|it| it.was.iter().chain([&it.name]));
                let named = names.filter_map(|name| self.element_named(name));
                bounds.extend(named.flat_map(|at| [at, at + 1]));
            }
            _ => {}
        }
        bounds.sort_unstable();
        bounds.dedup();
        let field = |bounds: &[usize]| match bounds[1] - bounds[0] {
            1 => Field::new(bounds[0].to_string(), element.clone()),
            count => Field {
                default: matches!(element, Type::Option(_)).then(|| vec![0; count]),
                ..Field::new(bounds[0].to_string(), Type::array(element, count))
            },
        };
        bounds.windows(2).map(field).collect()
    }
}

/// Writes the [`Composite`] that stands for an array.
pub(crate) fn encode_as_struct(element: &Type, length: usize, out: &mut Vec<u8>) {
    out.extend_from_slice(ENCODED_NAME);
    write_varint(out, length as u64);
    let element = element.to_bytes();
    for at in 0..length {
        at.to_string().encode(out);
        out.extend_from_slice(&element);
    }
}

/// Reads a struct's [`Composite`]. Of an array's elements it decodes the first, and compares the others' bytes.
pub(crate) fn decode_struct_or_array(reader: &mut Reader<'_>) -> Result<Type, DecodeError> {
    if !reader.rest().starts_with(ENCODED_NAME) {
        return Composite::decode(reader).map(Type::Struct);
    }
    reader.take(ENCODED_NAME.len())?;
    let length = reader.length()?;
    reader.nested(|reader| {
        let mut fields = Vec::new();
        if length > 0 && take_element(reader, 0, &[]) {
            let start = reader.rest();
            let element = Type::decode(reader)?;
            let bytes = reader.read_since(start);
            match (1..length).find(|&at| !take_element(reader, at, bytes)) {
                None => return Ok(Type::Array(Box::new(element), length)),
                // Former signatures were grown element by element, so a stored one may differ.
                Some(alike) => {
                    fields.extend((0..alike).map(|at| Field::new(at.to_string(), element.clone())));
                }
            }
        }
        while fields.len() < length {
            fields.push(Field::decode(reader)?);
        }
        Ok(Type::structure(NAME, fields))
    })
}

/// Reads past the name of this element and these bytes, if they come next.
fn take_element(reader: &mut Reader<'_>, at: usize, bytes: &[u8]) -> bool {
    let mut ahead = reader.clone();
    let comes = ahead.str() == Ok(&at.to_string()) && ahead.take(bytes.len()) == Ok(bytes);
    if comes {
        *reader = ahead;
    }
    comes
}

impl<T: Typed, const N: usize> Typed for [T; N] {
    const SORTS_AS_DERIVED: bool = T::SORTS_AS_DERIVED;

    fn ty() -> Type {
        const {
            assert!(
                0 < N && N <= ARRAY_LENGTH_MAX,
                "an array has 1 to 1,024 elements; use a `Vec`"
            )
        };
        Type::array(&T::ty(), N)
    }
}

impl<T: Codec, const N: usize> Codec for [T; N] {
    #[inline]
    fn encode(&self, out: &mut Vec<u8>) {
        T::encode_array(self, out);
    }

    #[inline]
    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        T::decode_array(reader)
    }

    fn is_exact() -> bool {
        T::is_exact()
    }
}

#[inline]
pub(crate) fn read_array<T: Codec, const N: usize>(
    reader: &mut Reader<'_>,
) -> Result<[T; N], DecodeError> {
    let mut elements = [const { None }; N];
    for element in &mut elements {
        *element = Some(T::decode(reader)?);
    }
    Ok(elements.map(|element| element.expect("each has been read")))
}
