//! What ties Rust types to a schema: column types, rows and calls.

use crate::codec::for_each_tuple;
use crate::{Codec, DecodeError, Field, Identity, Reader, Timestamp, Type};
use std::hash::Hash;
use std::time::Duration;

/// A type that can be a column, an argument or a result.
#[diagnostic::on_unimplemented(
    message = "`{Self}` cannot be stored or sent",
    note = "for a struct or enum of your own, add #[data], or in a client #[derive(Codec, Typed)]"
)]
pub trait Typed {
    /// Whether an index sorts the values as a derived `Ord` does. An index goes by the places of an
    /// enum's variants, and Rust by their discriminants.
    #[doc(hidden)]
    const SORTS_AS_DERIVED: bool = true;

    fn ty() -> Type;

    /// Lets `Vec<u8>` be bytes rather than a list.
    #[doc(hidden)]
    fn list_ty() -> Type {
        Type::List(Box::new(Self::ty()))
    }
}

/// A table's row. Its encoding is its columns in order.
pub trait Row: Codec + Clone + 'static {
    const TABLE: &'static str;

    /// The positions of the key's columns.
    const KEY: &'static [u16];

    /// The [marks](crate::Orders) of its tuples, if it is generated and so lacks their wrappers.
    const ORDERS: &'static [&'static str] = &[];

    /// The key's columns in order: one value, a tuple, or `()` for an event.
    type Key: Codec + Clone + Eq + Hash + Ord;

    fn key(&self) -> Self::Key;

    fn columns() -> Vec<Field>;

    /// Replaces one column, numbered as in [`Row::columns`].
    fn decode_column(&mut self, column: usize, reader: &mut Reader<'_>) -> Result<(), DecodeError>;
}

/// A call, as a struct whose fields are its arguments.
pub trait Call: Codec + Typed {
    const NAME: &'static str;
    /// Its name in a world of an earlier release.
    const WAS: Option<&'static str> = None;
    /// Whether another call of its release says that it had this name. One that no module lists cannot tell.
    const REUSES_NAME: Option<bool> = Some(false);
    /// As [`Row::ORDERS`].
    const ORDERS: &'static [&'static str] = &[];
    type Value: Codec + Typed;
    type Error: Codec + Typed;
}

macro_rules! typed {
    ($($rust:ty => $ty:expr),+ $(,)?) => {$(
        impl Typed for $rust {
            fn ty() -> Type {
                $ty
            }
        }
    )+};
}

typed! {
    () => Type::unit(), bool => Type::Bool,
    u16 => Type::U16, u32 => Type::U32, u64 => Type::U64,
    i8 => Type::I8, i16 => Type::I16, i32 => Type::I32, i64 => Type::I64,
    f32 => Type::F32, f64 => Type::F64,
    String => Type::String, Identity => Type::Identity,
    Timestamp => Type::Timestamp, Duration => Type::Duration,
}

impl Typed for u8 {
    fn ty() -> Type {
        Type::U8
    }

    fn list_ty() -> Type {
        Type::Bytes
    }
}

impl<T: Typed> Typed for Vec<T> {
    const SORTS_AS_DERIVED: bool = T::SORTS_AS_DERIVED;

    fn ty() -> Type {
        T::list_ty()
    }
}

impl<T: Typed> Typed for Option<T> {
    const SORTS_AS_DERIVED: bool = T::SORTS_AS_DERIVED;

    fn ty() -> Type {
        Type::Option(Box::new(T::ty()))
    }
}

macro_rules! tuple_typed {
    ($($element:ident $position:tt),+) => {
        impl<$($element: Typed),+> Typed for ($($element,)+) {
            const SORTS_AS_DERIVED: bool = $($element::SORTS_AS_DERIVED)&&+;

            fn ty() -> Type {
                Type::structure("", vec![$(Field::unnamed::<$element>($position)),+])
            }
        }
    };
}

for_each_tuple!(tuple_typed);
