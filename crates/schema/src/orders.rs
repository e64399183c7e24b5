//! Marks that stand for the order of a tuple's fields, which a schema's types do not show.
//!
//! Bindings have a mark for each tuple. A publish that reorders one puts its marks in the `gone` of its
//! table or call, and a client that has any of them must not use that. SDKs only compare marks.

use crate::former_names::add_mark;
use crate::{CallDef, Field, Schema, Type};

/// The parts of a call's [signature](CallDef::signature), as they begin a tuple's place in it.
pub const CALL_PARTS: [&str; 3] = [".arguments", ".value", ".error"];
/// Begins a present order's entry in `gone`. Its column and its mark follow.
const PRESENT: &str = "order:";

/// Which tuples have marks.
#[derive(Clone, Copy)]
pub enum Orders<'a> {
    /// All those of a module's or a world's definition, which has this `gone`.
    Defined(&'a [String]),
    /// Those of a program's Rust types that have a type of the game's. It may write any release's
    /// wrappers as `(u32, u32)`.
    Compiled,
}

impl Orders<'_> {
    pub fn in_columns(self, table: &str, columns: &[Field]) -> Vec<String> {
        let listed = columns.iter().flat_map(|it| self.listed(&it.name));
        listed.chain(self.in_fields(columns, table)).collect()
    }

    pub fn in_call(self, name: &str, signature: &[Type; 3]) -> Vec<String> {
        let parts = signature.iter().zip(CALL_PARTS);
        let marks = parts.flat_map(|(ty, part)| self.in_type(ty, &format!("{name}{part}")));
        marks.chain(self.listed("")).collect()
    }

    /// `place` is like `shop.stall.Offer`. Only unnamed fields that have their Rust types have a mark.
    pub fn of(self, fields: &[Field], place: &str) -> Option<String> {
        let types = fields.iter().map(|it| it.rust_type.as_deref());
        let types = types.collect::<Option<Vec<_>>>()?.join(", ");
        let counts = match self {
            Orders::Defined(_) => !fields.is_empty(),
            Orders::Compiled => own_paths(&types).next().is_some(),
        };
        counts.then(|| mark(place, &types))
    }

    fn listed(self, column: &str) -> Vec<String> {
        let Orders::Defined(gone) = self else {
            return Vec::new();
        };
        let prefix = format!("{PRESENT}{column}:");
        let marks = gone.iter().filter_map(|it| it.strip_prefix(&prefix));
        marks.map(String::from).collect()
    }

    fn in_fields(self, fields: &[Field], place: &str) -> Vec<String> {
        let inside = |it: &Field| self.in_type(&it.ty, &format!("{place}.{}", it.name));
        fields.iter().flat_map(inside).collect()
    }

    fn in_type(self, ty: &Type, place: &str) -> Vec<String> {
        match ty {
            Type::Option(inner) | Type::List(inner) => self.in_type(inner, place),
            Type::Array(element, _) => self.in_type(element, &format!("{place}.0")),
            Type::Struct(inner) | Type::Enum(inner) => (self.of(&inner.fields, place).into_iter())
                .chain(self.in_fields(&inner.fields, place))
                .collect(),
            _ => Vec::new(),
        }
    }
}

impl CallDef {
    pub fn orders(&self) -> Vec<String> {
        Orders::Defined(&self.gone).in_call(&self.name, &self.signature())
    }
}

impl Schema {
    /// Lets bindings that are made from this one, which lacks its `module`'s Rust types, have the same marks.
    pub fn list_orders_of(&mut self, module: &Schema) {
        let list = |gone: &mut Vec<String>, column: &str, marks: Vec<String>| {
            (marks.iter()).for_each(|mark| add_mark(gone, format!("{PRESENT}{column}:{mark}")));
        };
        for (table, own) in self.tables.iter_mut().zip(&module.tables) {
            table.gone.retain(|it| !it.starts_with(PRESENT));
            for column in own.columns.chunks(1) {
                let marks = Orders::Defined(&own.gone).in_columns(&own.name, column);
                list(&mut table.gone, &column[0].name, marks);
            }
        }
        for (call, own) in self.calls.iter_mut().zip(&module.calls) {
            call.gone.retain(|it| !it.starts_with(PRESENT));
            list(&mut call.gone, "", own.orders());
        }
    }
}

/// The marks of the orders that publishes have given up.
pub fn former_orders(gone: &[String]) -> Vec<&String> {
    gone.iter().filter(|it| it.starts_with('(')).collect()
}

/// A hash (FNV-1a), since the world keeps pairs of marks in its counters' names, which are short.
fn mark(place: &str, order: &str) -> String {
    let step = |hash: u64, byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
    let hash = (format!("{place} {order}").bytes()).fold(0xcbf2_9ce4_8422_2325, step);
    format!("({hash:016x})")
}

pub fn ends_a_path(sign: char) -> bool {
    "<>()[],; ".contains(sign)
}

/// Those in a Rust type's name that are not the language's.
pub fn own_paths(rust_type: &str) -> impl Iterator<Item = &str> {
    let paths = rust_type.split(ends_a_path);
    paths.filter(|path| {
        (path.split_once("::")).is_some_and(|(root, _)| !["core", "alloc", "std"].contains(&root))
    })
}
