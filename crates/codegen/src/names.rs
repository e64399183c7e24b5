//! Gives every table, call and named type a distinct name in the generated code.

use heck::ToUpperCamelCase;
use std::collections::BTreeSet;
use worldkeep_schema::{Access, CallDef, Field, Schema, TableDef, Type};

/// Names that the generated code, in some language, needs for what they usually mean.
const RESERVED: [&str; 6] = ["Option", "Record", "Self", "String", "Uint8Array", "Vec"];
/// Longer tuples cannot be encoded without a struct of their own.
pub const TUPLE_MAX: usize = 8;

pub struct Names<'a> {
    pub tables: Vec<(String, &'a TableDef)>,
    pub calls: Vec<(String, &'a CallDef)>,
    /// Each comes after the types that it contains.
    pub types: Vec<NamedType<'a>>,
    taken: BTreeSet<String>,
}

pub struct NamedType<'a> {
    pub name: String,
    pub ty: &'a Type,
    /// It is a table's row, which is declared with the table.
    pub is_row: bool,
}

impl<'a> Names<'a> {
    pub fn new(schema: &'a Schema) -> Self {
        Names::avoiding(schema, &[])
    }

    /// `reserved` has further names that one language needs.
    pub fn avoiding(schema: &'a Schema, reserved: &[&str]) -> Self {
        let mut names = Names {
            tables: Vec::new(),
            calls: Vec::new(),
            types: Vec::new(),
            taken: RESERVED
                .iter()
                .chain(reserved)
                .map(|&name| name.into())
                .collect(),
        };
        let calls = || {
            schema
                .calls
                .iter()
                .filter(|call| call.access != Access::Timer)
        };
        for table in &schema.tables {
            let name = names.take(&table.name, "Row");
            names.tables.push((name, table));
        }
        for call in calls() {
            let name = names.take(&call.name, "Call");
            names.calls.push((name, call));
        }
        for table in &schema.tables {
            names.visit_fields(&table.columns);
        }
        for call in calls() {
            names.visit_fields(&call.parameters);
            names.visit(&call.value, &format!("{}_value", call.name));
            names.visit(&call.error, &format!("{}_error", call.name));
        }
        names
    }

    /// `None` for a type that is written out where it is used.
    pub fn of(&self, ty: &Type) -> Option<&str> {
        let named = self.types.iter().find(|named| named.ty == ty);
        named.map(|named| named.name.as_str())
    }

    fn take(&mut self, wanted: &str, suffix: &str) -> String {
        take_name(&mut self.taken, wanted, suffix)
    }

    fn visit_fields(&mut self, fields: &'a [Field]) {
        for field in fields {
            self.visit(&field.ty, &field.name);
        }
    }

    /// `place` names a type that needs a name and has none.
    fn visit(&mut self, ty: &'a Type, place: &str) {
        if self.of(ty).is_some() {
            return;
        }
        let composite = match ty {
            Type::Option(inner) | Type::List(inner) => return self.visit(inner, place),
            _ if let Some((element, _)) = ty.as_array() => return self.visit(element, place),
            Type::Struct(inner) => {
                self.visit_fields(&inner.fields);
                // A language's own tuples have no place for a default or a former name.
                let is_plain = |it: &Field| it.default.is_none() && it.was.is_none();
                let is_plain_tuple = is_tuple(&inner.fields)
                    && inner.fields.len() <= TUPLE_MAX
                    && inner.fields.iter().all(is_plain);
                if inner.name.is_empty() && is_plain_tuple {
                    return;
                }
                inner
            }
            Type::Enum(inner) => {
                for variant in &inner.fields {
                    match inline_payload(&variant.ty) {
                        Some(fields) => self.visit_fields(fields),
                        None => self.visit(&variant.ty, &variant.name),
                    }
                }
                inner
            }
            _ => return,
        };
        let row = self.tables.iter().find(|(name, table)| {
            matches!(ty, Type::Struct(_))
                && *name == composite.name
                && table.columns == composite.fields
        });
        let is_row = row.is_some();
        let name = match row {
            Some((name, _)) => name.clone(),
            None if composite.name.is_empty() => self.take(place, "Data"),
            None => self.take(&composite.name, "Data"),
        };
        self.types.push(NamedType { name, ty, is_row });
    }
}

/// A name like `wanted` that was not in `taken`, and now is.
pub fn take_name(taken: &mut BTreeSet<String>, wanted: &str, suffix: &str) -> String {
    let mut base = wanted.to_upper_camel_case();
    if !base.starts_with(|first: char| first.is_ascii_alphabetic()) {
        base.insert_str(0, suffix);
    }
    let numbered = (2..).map(|number| format!("{base}{suffix}{number}"));
    let mut candidates = [base.clone(), format!("{base}{suffix}")]
        .into_iter()
        .chain(numbered);
    let free = candidates.find(|name| taken.insert(name.clone()));
    free.expect("the candidates do not run out")
}

/// Whether the fields are called 0, 1, 2 and so on. That holds for none at all, too.
pub fn is_tuple(fields: &[Field]) -> bool {
    (fields.iter().enumerate()).all(|(position, field)| field.name == position.to_string())
}

/// The fields of a variant that has its own, as opposed to wrapping one value.
pub fn inline_payload(payload: &Type) -> Option<&[Field]> {
    match payload {
        Type::Struct(inner) if inner.name.is_empty() => {
            let wraps_a_tuple_of_one = inner.fields.len() == 1 && is_tuple(&inner.fields);
            (!wraps_a_tuple_of_one).then_some(&inner.fields)
        }
        _ => None,
    }
}
