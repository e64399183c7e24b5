//! Types that have only grown: integers got wider, and enums gained variants at the end.

use crate::{Composite, Type, counterpart};

impl Type {
    /// Whether every value of `older` is, byte for byte, the same value of this type.
    pub fn reads(&self, older: &Type) -> bool {
        use Type::*;
        let fields_grew = |new: &Composite, old: &Composite| {
            let mut pairs = new.fields.iter().zip(&old.fields);
            pairs.all(|(new, old)| new.name == old.name && new.ty.reads(&old.ty))
        };
        match (self, older) {
            // An 8-bit integer is one plain byte, and the wider ones are varints.
            (U32, U16) | (U64, U16 | U32) | (I32, I16) | (I64, I16 | I32) => true,
            (Option(new), Option(old)) | (List(new), List(old)) => new.reads(old),
            (Struct(new), Struct(old)) => {
                new.fields.len() == old.fields.len() && fields_grew(new, old)
            }
            (Enum(new), Enum(old)) => new.fields.len() >= old.fields.len() && fields_grew(new, old),
            (Array(new, length), Array(old, old_length)) => length == old_length && new.reads(old),
            (Array(new, length), Struct(old)) => is_tuple_of(old, *length, |old| new.reads(old)),
            (Struct(new), Array(old, length)) => is_tuple_of(new, *length, |new| new.reads(old)),
            _ => self == older,
        }
    }

    /// Takes on the variants and the wider integers of `other`, so that it still
    /// [reads](Type::reads) what it was.
    pub fn grow_towards(&mut self, other: &Type) {
        use Type::*;
        let is_enum = matches!(self, Enum(_));
        match (self, other) {
            (Option(ours), Option(theirs))
            | (List(ours), List(theirs))
            | (Array(ours, _), Array(theirs, _)) => {
                ours.grow_towards(theirs);
            }
            (Struct(ours), Struct(theirs)) | (Enum(ours), Enum(theirs)) => {
                for field in &theirs.fields {
                    match counterpart(field, &theirs.fields, &ours.fields) {
                        Some(at) => ours.fields[at].ty.grow_towards(&field.ty),
                        None => ours.fields.extend(is_enum.then(|| field.clone())),
                    }
                }
            }
            (ours, theirs) if theirs.reads(ours) => *ours = theirs.clone(),
            _ => {}
        }
    }
}

fn is_tuple_of(tuple: &Composite, length: usize, test: impl Fn(&Type) -> bool) -> bool {
    let mut fields = tuple.fields.iter().enumerate();
    fields.len() == length && fields.all(|(at, it)| it.name == at.to_string() && test(&it.ty))
}
