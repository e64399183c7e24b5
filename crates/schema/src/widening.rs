//! Types that have only grown: integers got wider, and enums gained variants at the end.

use crate::{Codec, Composite, DecodeError, Reader, Type, Value, write_varint};

/// What must be the same in two types, from the most to the least.
#[derive(Clone, Copy, PartialEq)]
enum Sameness {
    /// The bytes, and what an index or a query makes of them.
    Stored,
    Bytes,
    Values,
}

impl Type {
    /// Whether every value of `older` is, byte for byte, the same value of this type.
    pub fn reads(&self, older: &Type) -> bool {
        self.grew_from(older, Sameness::Stored)
    }

    /// Whether the types [agree](Type::agrees_with), and a value that both have is the same bytes in each.
    pub fn encodes_like(&self, other: &Type) -> bool {
        self.grew_from(other, Sameness::Bytes) || other.grew_from(self, Sameness::Bytes)
    }

    /// Whether one of the two types is the other, grown. A program with either type can then use
    /// the other's values, through [`Type::convert`].
    pub fn agrees_with(&self, other: &Type) -> bool {
        self.grew_from(other, Sameness::Values) || other.grew_from(self, Sameness::Values)
    }

    /// This type without the fields of structs, at any depth, that `other` lacks. A tuple keeps its
    /// own, since a position does not tell which of them is new.
    pub fn trimmed_to(&self, other: &Type) -> Type {
        use Type::*;
        let trim = |ours: &Composite, theirs: &Composite, keeps_all: bool| {
            let mut trimmed = ours.clone();
            trimmed.fields.retain_mut(|field| {
                let same = theirs.fields.iter().find(|it| it.name == field.name);
                same.inspect(|it| field.ty = field.ty.trimmed_to(&it.ty))
                    .is_some()
                    || keeps_all
            });
            trimmed
        };
        match (self, other) {
            (Option(ours), Option(theirs)) => Option(ours.trimmed_to(theirs).into()),
            (List(ours), List(theirs)) => List(ours.trimmed_to(theirs).into()),
            (Struct(ours), Struct(theirs)) => {
                let is_tuple = ours.fields.first().is_some_and(|it| it.name == "0");
                Struct(trim(ours, theirs, is_tuple))
            }
            (Enum(ours), Enum(theirs)) => Enum(trim(ours, theirs, true)),
            _ => self.clone(),
        }
    }

    fn grew_from(&self, older: &Type, sameness: Sameness) -> bool {
        use Type::*;
        let fields_grew = |new: &Composite, old: &Composite| {
            let mut pairs = new.fields.iter().zip(&old.fields);
            pairs.all(|(new, old)| new.name == old.name && new.ty.grew_from(&old.ty, sameness))
        };
        // An 8-bit integer is one plain byte, and the wider ones are varints.
        let may_widen = sameness == Sameness::Values || !matches!(older, U8 | I8);
        match (self, older) {
            (U16, U8) | (U32, U8 | U16) | (U64, U8 | U16 | U32) => may_widen,
            (I16, I8) | (I32, I8 | I16) | (I64, I8 | I16 | I32) => may_widen,
            (Option(new), Option(old)) | (List(new), List(old)) => new.grew_from(old, sameness),
            (List(element), Bytes) | (Bytes, List(element)) if **element == U8 => {
                sameness != Sameness::Stored
            }
            (List(new), Bytes) => new.grew_from(&U8, sameness),
            (Struct(new), Struct(old)) => {
                new.fields.len() == old.fields.len() && fields_grew(new, old)
            }
            (Enum(new), Enum(old)) => new.fields.len() >= old.fields.len() && fields_grew(new, old),
            _ => self == older,
        }
    }

    /// The type of a list's elements. Bytes are a list of `u8`.
    pub fn element(&self) -> Option<&Type> {
        match self {
            Type::List(element) => Some(element),
            Type::Bytes => Some(&Type::U8),
            _ => None,
        }
    }

    /// As [`Type::convert`], for one value that fills `bytes`.
    pub fn convert_bytes(&self, to: &Type, bytes: &[u8]) -> Result<Vec<u8>, DecodeError> {
        let (mut reader, mut out) = (Reader::new(bytes), Vec::new());
        self.convert(to, &mut reader, &mut out)?;
        reader.finish().map(|()| out)
    }

    /// Reads a value of this type and writes it as `to`, with which this type must
    /// [agree](Type::agrees_with), at least once this one is [trimmed](Type::trimmed_to). Fails if `to` has no such value.
    pub fn convert(
        &self,
        to: &Type,
        reader: &mut Reader<'_>,
        out: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        match (self, to) {
            _ if self == to => out.extend_from_slice(reader.span(|value| self.skip(value))?),
            (Type::Option(from), Type::Option(to)) => {
                let is_some = bool::decode(reader)?;
                is_some.encode(out);
                if is_some {
                    from.convert(to, reader, out)?;
                }
            }
            (Type::Struct(from), Type::Struct(to)) => {
                let mut kept = to.fields.iter().peekable();
                for from in &from.fields {
                    match kept.next_if(|to| to.name == from.name) {
                        Some(to) => from.ty.convert(&to.ty, reader, out)?,
                        None => from.ty.skip(reader)?,
                    }
                }
            }
            (Type::Enum(from), Type::Enum(to)) => {
                let (_, to) = to.read_variant(&mut reader.clone())?;
                let (number, from) = from.read_variant(reader)?;
                number.encode(out);
                from.convert(to, reader, out)?;
            }
            _ => match self.element().zip(to.element()) {
                Some((from, to)) => {
                    let length = reader.length()?;
                    write_varint(out, length as u64);
                    (0..length).try_for_each(|_| from.convert(to, reader, out))?;
                }
                None => {
                    (Value::read(self, reader)?.write(to, out)).or(Err(DecodeError::BadInteger))?
                }
            },
        }
        Ok(())
    }
}
