//! The types that a column, an argument or a result can have.

use crate::{Codec, DecodeError, Reader, Typed, arrays, write_varint};
use std::fmt;
use std::hash::{Hash, Hasher};

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub enum Type {
    Bool,
    U8,
    U16,
    U32,
    U64,
    I8,
    I16,
    I32,
    I64,
    F32,
    F64,
    String,
    Bytes,
    Timestamp,
    Duration,
    Identity,
    Option(Box<Type>),
    List(Box<Type>),
    Struct(Composite),
    /// Each field is a variant and its payload, which is [`Type::unit`] if it has none.
    Enum(Composite),
    /// With its length.
    Array(Box<Type>, usize),
}

/// In the order of their tags.
static SCALARS: [Type; 16] = {
    use Type::*;
    [
        Bool, U8, U16, U32, U64, I8, I16, I32, I64, F32, F64, String, Bytes, Timestamp, Duration,
        Identity,
    ]
};
const OPTION_TAG: u64 = 16;
const LIST_TAG: u64 = 17;
const STRUCT_TAG: u64 = 18;
const ENUM_TAG: u64 = 19;

impl Codec for Type {
    fn encode(&self, out: &mut Vec<u8>) {
        let tag = match self {
            Type::Option(_) => OPTION_TAG,
            Type::List(_) => LIST_TAG,
            Type::Struct(_) | Type::Array(..) => STRUCT_TAG,
            Type::Enum(_) => ENUM_TAG,
            _ => SCALARS.iter().position(|it| it == self).expect("a scalar") as u64,
        };
        write_varint(out, tag);
        match self {
            Type::Option(inner) | Type::List(inner) => inner.encode(out),
            Type::Struct(inner) | Type::Enum(inner) => inner.encode(out),
            Type::Array(element, length) => arrays::encode_as_struct(element, *length, out),
            _ => {}
        }
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        match reader.varint()? {
            tag @ ..OPTION_TAG => Ok(SCALARS[tag as usize].clone()),
            OPTION_TAG => Codec::decode(reader).map(Type::Option),
            LIST_TAG => Codec::decode(reader).map(Type::List),
            STRUCT_TAG => arrays::decode_struct_or_array(reader),
            ENUM_TAG => Codec::decode(reader).map(Type::Enum),
            tag => Err(DecodeError::UnknownVariant(tag)),
        }
    }

    fn is_exact() -> bool {
        false
    }
}

#[derive(Clone, Debug, Codec, Eq, Hash, PartialEq)]
pub struct Composite {
    /// For generated code only. Empty for a tuple or a variant's payload.
    #[codec(attributes_first)]
    pub name: String,
    pub fields: Vec<Field>,
}

#[derive(Clone, Debug, Codec)]
pub struct Field {
    #[codec(attributes_first)]
    pub name: String,
    pub ty: Type,
    /// A variant's own number, unless it follows the one before: see [`Composite::numbers`].
    #[codec(attribute = 1)]
    pub number: Option<i128>,
    /// Its encoded value wherever another version of its struct lacks it.
    #[codec(attribute = 2)]
    pub default: Option<Vec<u8>>,
    /// Its name in an earlier version.
    #[codec(attribute = 3)]
    pub was: Option<String>,
    /// A Rust client reads the variants that its enum lacks as this one, which has no payload.
    #[codec(attribute = 4)]
    pub is_unknown: bool,
    /// An unnamed field's type as Rust names it, with the wrappers that `ty` leaves out. It shows
    /// their [order](crate::Orders). No world's schema has it, and fields that differ only in it are equal.
    #[codec(attribute = 5)]
    pub rust_type: Option<String>,
}

impl PartialEq for Field {
    fn eq(&self, other: &Self) -> bool {
        self.compared() == other.compared()
    }
}

impl Eq for Field {}

impl Hash for Field {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.compared().hash(state);
    }
}

impl Field {
    pub fn new(name: impl Into<String>, ty: Type) -> Self {
        Field {
            name: name.into(),
            ty,
            number: None,
            default: None,
            was: None,
            is_unknown: false,
            rust_type: None,
        }
    }

    /// One of a tuple, or of a struct or variant that is written as one.
    pub fn unnamed<T: Typed>(position: usize) -> Self {
        Field {
            rust_type: Some(std::any::type_name::<T>().into()),
            ..Field::new(position.to_string(), T::ty())
        }
    }

    fn compared(&self) -> impl Eq + Hash + '_ {
        let Field {
            name,
            ty,
            number,
            default,
            was,
            is_unknown,
            rust_type: _,
        } = self;
        (name, ty, number, default, was, is_unknown)
    }

    /// Its default, which for an option is `None` unless it has another.
    pub fn stand_in(&self) -> Option<Vec<u8>> {
        let none = || matches!(self.ty, Type::Option(_)).then(|| None::<()>.to_bytes());
        self.default.clone().or_else(none)
    }

    /// Whether it has or had this name.
    pub fn answers_to(&self, name: &str) -> bool {
        self.name == name || self.was.as_deref() == Some(name)
    }

    pub fn is_among(&self, names: &[String]) -> bool {
        names.iter().any(|name| self.answers_to(name))
    }
}

/// That of the field with this name, or else of one that had it.
pub fn position_known_as(fields: &[Field], name: &str) -> Option<usize> {
    let former = || fields.iter().position(|it| it.answers_to(name));
    (fields.iter().position(|it| it.name == name)).or_else(former)
}

impl Composite {
    /// The numbers that the game gives this enum's variants, as in `Iron = 2`. They are for generated
    /// code only: a value holds its variant's position.
    pub fn numbers(&self) -> impl Iterator<Item = i128> {
        self.fields.iter().scan(-1_i128, |last, variant| {
            *last = variant.number.unwrap_or(last.wrapping_add(1));
            Some(*last)
        })
    }

    pub fn position_known_as(&self, name: &str) -> Option<usize> {
        position_known_as(&self.fields, name)
    }

    /// Whether any variant's number is not its position.
    pub fn has_own_numbers(&self) -> bool {
        self.fields.iter().any(|variant| variant.number.is_some())
    }

    /// Reads the position of an enum's variant.
    pub(crate) fn read_variant(
        &self,
        reader: &mut Reader<'_>,
    ) -> Result<(u32, &Type), DecodeError> {
        let index = u32::decode(reader)?;
        let variant = self.fields.get(index as usize);
        Ok((
            index,
            &variant.ok_or(DecodeError::UnknownVariant(index.into()))?.ty,
        ))
    }
}

impl Type {
    pub fn unit() -> Self {
        Type::structure("", Vec::new())
    }

    pub fn structure(name: impl Into<String>, fields: Vec<Field>) -> Self {
        Type::Struct(Composite {
            name: name.into(),
            fields,
        })
    }

    pub fn enumeration(name: impl Into<String>, fields: Vec<Field>) -> Self {
        Type::Enum(Composite {
            name: name.into(),
            fields,
        })
    }

    /// An enum whose variants have these numbers.
    pub fn numbered_enumeration(
        name: impl Into<String>,
        mut variants: Vec<Field>,
        numbers: &[i128],
    ) -> Self {
        let mut next = 0;
        for (variant, &number) in variants.iter_mut().zip(numbers) {
            variant.number = (number != next).then_some(number);
            next = number.wrapping_add(1);
        }
        Type::enumeration(name, variants)
    }

    /// Keeps only the names and types of fields, at any depth. No value changes its bytes.
    pub fn clear_attributes(&mut self) {
        self.change_fields(|field| *field = Field::new(&field.name, field.ty.clone()));
    }

    /// Reaches variants too, at any depth.
    pub fn change_fields(&mut self, change: impl Fn(&mut Field) + Copy) {
        match self {
            Type::Option(inner) | Type::List(inner) | Type::Array(inner, _) => {
                inner.change_fields(change)
            }
            Type::Struct(inner) | Type::Enum(inner) => {
                for field in &mut inner.fields {
                    change(field);
                    field.ty.change_fields(change);
                }
            }
            _ => {}
        }
    }

    /// Whether values of this type take no bytes.
    pub fn is_empty(&self) -> bool {
        match self {
            Type::Struct(inner) => inner.fields.iter().all(|field| field.ty.is_empty()),
            Type::Array(element, length) => *length == 0 || element.is_empty(),
            _ => false,
        }
    }

    pub fn is_integer(&self) -> bool {
        use Type::*;
        matches!(self, U8 | U16 | U32 | U64 | I8 | I16 | I32 | I64)
    }

    pub fn is_number(&self) -> bool {
        self.is_integer() || matches!(self, Type::F32 | Type::F64)
    }

    /// The type of a list's elements. Bytes are a list of `u8`.
    pub fn element(&self) -> Option<&Type> {
        match self {
            Type::List(element) => Some(element),
            Type::Bytes => Some(&Type::U8),
            _ => None,
        }
    }

    /// The types directly inside this one.
    pub fn children(&self) -> Vec<&Type> {
        match self {
            Type::Option(inner) | Type::List(inner) | Type::Array(inner, _) => vec![inner],
            Type::Struct(inner) | Type::Enum(inner) => inner.fields.iter().map(|f| &f.ty).collect(),
            _ => Vec::new(),
        }
    }

    /// Whether this type, or any inside it, passes `test`.
    pub fn contains(&self, test: &impl Fn(&Type) -> bool) -> bool {
        test(self) || self.children().iter().any(|child| child.contains(test))
    }

    /// Reads past one value, checking that it is valid.
    #[inline]
    pub fn skip(&self, reader: &mut Reader<'_>) -> Result<(), DecodeError> {
        match self {
            Type::Bool => bool::decode(reader).map(drop),
            Type::U8 | Type::I8 => reader.byte().map(drop),
            // Zigzag maps each signed range onto the unsigned one.
            Type::U16 | Type::I16 => u16::decode(reader).map(drop),
            Type::U32 | Type::I32 => u32::decode(reader).map(drop),
            Type::U64 | Type::I64 | Type::Timestamp | Type::Duration => reader.varint().map(drop),
            Type::F32 => reader.take(4).map(drop),
            Type::F64 => reader.take(8).map(drop),
            Type::Identity => reader.take(16).map(drop),
            Type::Struct(inner) if inner.fields.is_empty() => Ok(()),
            _ => self.skip_compound(reader),
        }
    }

    fn skip_compound(&self, reader: &mut Reader<'_>) -> Result<(), DecodeError> {
        match self {
            Type::String => reader.str().map(drop),
            Type::Bytes => reader.bytes().map(drop),
            Type::Option(inner) => match bool::decode(reader)? {
                true => inner.skip(reader),
                false => Ok(()),
            },
            Type::List(element) => (0..reader.length()?).try_for_each(|_| element.skip(reader)),
            Type::Array(element, length) => (0..*length).try_for_each(|_| element.skip(reader)),
            Type::Struct(inner) => inner.fields.iter().try_for_each(|f| f.ty.skip(reader)),
            Type::Enum(inner) => inner.read_variant(reader)?.1.skip(reader),
            _ => unreachable!("{self} is a scalar"),
        }
    }

    /// Checks that `bytes` are exactly one value of this type.
    #[inline]
    pub fn check(&self, bytes: &[u8]) -> Result<(), DecodeError> {
        let mut reader = Reader::new(bytes);
        self.skip(&mut reader)?;
        reader.finish()
    }
}

/// `{:#}` also shows the fields of types that have names.
impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let is_full = f.alternate();
        let shown = |ty: &Type| match is_full {
            true => format!("{ty:#}"),
            false => ty.to_string(),
        };
        match self {
            Type::Option(inner) => write!(f, "option<{}>", shown(inner)),
            Type::Array(element, length) => {
                write!(f, "[{}; {length}]", shown(element))
            }
            Type::List(inner) => write!(f, "list<{}>", shown(inner)),
            Type::Struct(inner) | Type::Enum(inner) if !inner.name.is_empty() && !is_full => {
                f.write_str(&inner.name)
            }
            Type::Struct(inner) | Type::Enum(inner) => {
                let fields = inner
                    .fields
                    .iter()
                    .map(|f| format!("{}: {}", f.name, shown(&f.ty)));
                write!(
                    f,
                    "{}({})",
                    inner.name,
                    fields.collect::<Vec<_>>().join(", ")
                )
            }
            scalar => f.write_str(&format!("{scalar:?}").to_lowercase()),
        }
    }
}
