//! The way from a column to a field inside it.

use crate::Scalar;
use crate::scalar::present_type;
use std::hash::{Hash, Hasher};
use std::ops::Deref;
use std::sync::Arc;
use worldkeep_schema::{Field, Reader, Type};

#[derive(Clone, Debug, Eq, PartialEq)]
pub struct FieldPath {
    /// Shared, since a type can be large and a query can name it a thousand times.
    column_type: Arc<Type>,
    /// A field's position in each struct or array on the way.
    pub(crate) steps: Vec<usize>,
}

/// The type of the values at a path's end, unless they are NULL.
#[derive(Clone, Debug)]
pub(crate) struct TypeAt {
    pub path: FieldPath,
    /// Where only equality is tested, a value with one of these equals no row's. Each is the rest of
    /// its enum's place, and its name, as in `.kind:Axe`.
    pub dropped_variants: Vec<String>,
}

impl Hash for FieldPath {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.steps.hash(state);
    }
}

impl Deref for TypeAt {
    type Target = Type;

    fn deref(&self) -> &Type {
        present_type(self.path.ty())
    }
}

impl PartialEq for TypeAt {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(&**self, &**other) || **self == **other
    }
}

/// None unless it is a struct, or an optional one.
pub(crate) fn fields_of(ty: &Type) -> &[Field] {
    match present_type(ty) {
        Type::Struct(inner) => &inner.fields,
        _ => &[],
    }
}

fn part_of(ty: &Type, step: usize) -> &Type {
    present_type(ty).part(step).expect("a step that was found")
}

impl FieldPath {
    /// To the column itself.
    pub(crate) fn new(column_type: Arc<Type>) -> FieldPath {
        FieldPath {
            column_type,
            steps: Vec::new(),
        }
    }

    pub(crate) fn ty(&self) -> &Type {
        (self.steps.iter()).fold(&*self.column_type, |ty, &step| part_of(ty, step))
    }

    /// As a schema writes it, where an array's first element stands for all.
    pub(crate) fn place(&self, column: &str) -> String {
        let (mut place, mut ty) = (format!(".{column}"), &*self.column_type);
        for &step in &self.steps {
            place.extend([".", fields_of(ty).get(step).map_or("0", |it| &it.name)]);
            ty = part_of(ty, step);
        }
        place
    }

    /// From the column's encoding. Every field of a missing struct is NULL.
    pub(crate) fn read(&self, column: &[u8]) -> Scalar {
        let (mut ty, mut reader) = (&*self.column_type, Reader::new(column));
        for &step in &self.steps {
            if matches!(ty, Type::Option(_)) && reader.byte() == Ok(0) {
                return Scalar::Null;
            }
            for earlier in 0..step {
                part_of(ty, earlier)
                    .skip(&mut reader)
                    .expect("a valid value");
            }
            ty = part_of(ty, step);
        }
        Scalar::read(ty, reader.span(|it| ty.skip(it)).expect("a valid value"))
    }

    pub(crate) fn of(&self, column: &Scalar) -> Scalar {
        let mut bytes = Vec::new();
        match !self.steps.is_empty() && column.write(&self.column_type, &mut bytes) {
            true => self.read(&bytes),
            false => column.clone(),
        }
    }
}
