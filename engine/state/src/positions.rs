//! Which positions in the columns' enums and structs have ever had another name.
//!
//! A query may give such a value by position, and says nothing of the order that its client was
//! built with. So each publish leaves a counter for every position that loses its name. A world
//! whose types only grow at their ends has none.

use crate::{Transaction, TransactionError, World};
use std::collections::HashSet;
use worldkeep_schema::{Codec, Composite, Schema, Type};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A counter holds the hash of the position's former name, or this if it has had several.
const SEVERAL_NAMES: u64 = u64::MAX;

/// One variant or field of a column's type.
struct Position<'a> {
    within: &'a Composite,
    number: usize,
    /// Made of the names that lead here from the table's, since a query goes by those.
    counter: String,
    name_hash: u64,
}

fn positions(schema: &Schema) -> Vec<Position<'_>> {
    let mut found = Vec::new();
    for table in &schema.tables {
        for column in &table.columns {
            let path = xxh3_64_with_seed(column.name.as_bytes(), xxh3_64(table.name.as_bytes()));
            add_positions(&column.ty, path, &mut found);
        }
    }
    found
}

fn add_positions<'a>(ty: &'a Type, path: u64, found: &mut Vec<Position<'a>>) {
    match ty {
        Type::Option(inner) | Type::List(inner) => add_positions(inner, path, found),
        Type::Struct(within) | Type::Enum(within) => {
            for (number, field) in within.fields.iter().enumerate() {
                let name_hash = xxh3_64_with_seed(field.name.as_bytes(), path);
                found.push(Position {
                    within,
                    number,
                    counter: format!("position {path:x} {number}"),
                    name_hash,
                });
                add_positions(&field.ty, name_hash, found);
            }
        }
        _ => {}
    }
}

impl World {
    /// Each is a type of today's schema, and the number of one of its variants or fields.
    pub fn ambiguous_positions(&self) -> impl Iterator<Item = (&Composite, usize)> {
        let ambiguous = positions(self.schema()).into_iter().filter(|position| {
            let former = self.counter_with_key(&(true, position.counter.clone()).to_bytes());
            ![0, position.name_hash].contains(&former)
        });
        ambiguous.map(|position| (position.within, position.number))
    }
}

impl Transaction<'_> {
    /// Follows a change from the schema `old`.
    pub(crate) fn note_lost_positions(&mut self, old: &Schema) -> Result<(), TransactionError> {
        let new = positions(self.world().schema()).into_iter();
        let kept = HashSet::<_>::from_iter(new.map(|it| (it.name_hash, it.number)));
        for lost in positions(old) {
            if !kept.contains(&(lost.name_hash, lost.number)) {
                self.change_counter(true, lost.counter.as_bytes(), |former| {
                    let is_only_name = [0, lost.name_hash].contains(&former);
                    Some(if is_only_name {
                        lost.name_hash
                    } else {
                        SEVERAL_NAMES
                    })
                })?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ImageLoader, Migration, Undo};
    use worldkeep_schema::{Field, TableDef, TableId, TableKind, Visibility};

    /// Publishes each order of variants in turn. An empty one drops the table.
    fn ambiguous_after(orders: &[&str]) -> Vec<usize> {
        let mut world = World::new();
        for order in orders {
            let variants = order.chars().map(|name| Field::new(name, Type::unit()));
            let kind = Type::Enum(Composite {
                name: "Kind".into(),
                fields: variants.collect(),
            });
            let item = (!order.is_empty()).then(|| TableDef {
                id: TableId(0),
                name: "item".into(),
                kind: TableKind::Rows,
                columns: vec![Field::new("id", Type::U32), Field::new("kind", kind)],
                key: vec![0],
                indexes: Vec::new(),
                visibility: Visibility::Public,
            });
            let schema = Schema {
                tables: Vec::from_iter(item),
                calls: Vec::new(),
            };
            let mut migration = Migration::new(&schema);
            (schema.tables.iter()).for_each(|table| migration.rewrite(table.id, 0));
            (world.migrate(migration, &mut Undo::default(), |_| Ok(()))).unwrap();
        }
        let world = ImageLoader::load(world.image()).unwrap();
        world.ambiguous_positions().map(|it| it.1).collect()
    }

    #[test]
    fn a_position_is_ambiguous_once_it_has_had_two_names() {
        assert_eq!(ambiguous_after(&["ab", "abc", "ab", "", "abc"]), [0; 0]);
        assert_eq!(ambiguous_after(&["abc", "acb", "acbd"]), [1, 2]);
        assert_eq!(ambiguous_after(&["ab", "ba", "ab"]), [0, 1]);
        assert_eq!(ambiguous_after(&["ab", "", "ac"]), [1]);
        assert_eq!(ambiguous_after(&["a", "b", "a", "", "a"]), [0]);
    }
}
