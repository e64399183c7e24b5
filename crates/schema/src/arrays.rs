//! Arrays. One is a struct of numbered fields with a name that no game's type can have, so it is
//! stored, ordered and migrated as any struct, and takes no bytes for its length.

use crate::limits::ARRAY_LENGTH_MAX;
use crate::{Codec, Composite, DecodeError, Field, Reader, Type, Typed};

const NAME: &str = "[]";

impl Type {
    pub fn array(element: &Type, length: usize) -> Type {
        let fields = (0..length).map(|at| Field::new(at.to_string(), element.clone()));
        Type::structure(NAME, fields.collect())
    }

    /// The type of its elements, and their number.
    pub fn as_array(&self) -> Option<(&Type, usize)> {
        match self {
            Type::Struct(Composite { name, fields }) if name == NAME => {
                Some((&fields.first()?.ty, fields.len()))
            }
            _ => None,
        }
    }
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
