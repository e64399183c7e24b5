//! A client's cache, which refuses any operation that is not a net change to it.

use std::collections::{BTreeMap, BTreeSet};
use worldkeep_protocol::TableShape;
use worldkeep_protocol::ops::{self, Item};
use worldkeep_schema::{Reader, TableId, Value};
use worldkeep_views::Update;

pub type Rows = BTreeSet<(TableId, Vec<u8>)>;

#[derive(Clone, Default)]
pub struct Cache {
    pub shapes: Vec<TableShape>,
    by_key: BTreeMap<(TableId, Vec<u8>), Vec<u8>>,
    /// Those of the latest transaction.
    pub events: Vec<(TableId, Vec<u8>)>,
    /// The latest operations, such as `+item 1 2 3`, sorted.
    pub told: Vec<String>,
    /// The same as they were sent.
    pub ops: Vec<u8>,
    /// Kept only if a test sets it.
    pub journal: Option<Journal>,
}

/// What a client has been told over many updates.
#[derive(Clone, Default)]
pub struct Journal {
    pub events: Vec<Vec<u8>>,
    pub lacks_events: bool,
    pub has_kept_tables: bool,
}

impl Cache {
    pub fn rows(&self) -> Rows {
        let rows = self.by_key.iter();
        rows.map(|((table, _), row)| (*table, row.clone()))
            .collect()
    }

    /// In the order that its shape gives.
    pub fn list(&self, id: TableId) -> Vec<Vec<u8>> {
        let shape = self.shapes.iter().find(|it| it.table == id).unwrap();
        let mut rows = Vec::from_iter(
            self.rows()
                .into_iter()
                .filter(|it| it.0 == id)
                .map(|it| it.1),
        );
        let layout = shape.layout();
        for &(column, descends) in shape.order.iter().rev() {
            rows.sort_by_cached_key(|row| {
                let mut key = Vec::new();
                layout.write_ordered(row, &[column], &mut key);
                Vec::from_iter(key.into_iter().map(|it| if descends { !it } else { it }))
            });
        }
        rows
    }

    pub fn reshape(&mut self, shapes: Vec<TableShape>) {
        let stays = |table| {
            (self.shapes.iter())
                .any(|old| old.table == table && shapes.iter().any(|it| it.is_same_as(old)))
        };
        self.by_key.retain(|(table, _), _| stays(*table));
        self.shapes = shapes;
    }

    pub fn update(&mut self, update: &Update) {
        if let Update::Snapshot {
            kept,
            rows,
            has_all_events,
            ..
        } = update
        {
            if let Some(journal) = &mut self.journal {
                journal.lacks_events |= !has_all_events;
                journal.has_kept_tables |= !kept.is_empty();
            }
            self.shapes.retain(|it| kept.contains(&it.table));
            let stays = |old: &&TableShape| rows.shapes.iter().any(|it| it.is_same_as(old));
            assert_eq!(self.shapes.iter().filter(stays).count(), kept.len());
        }
        match update {
            Update::Resumed(shapes) => self.reshape(shapes.clone()),
            Update::Transaction(transaction) => self.apply(&transaction.ops),
            Update::Snapshot { rows, .. }
            | Update::Changed(Ok(rows))
            | Update::Restored(_, rows) => {
                self.reshape(rows.shapes.clone());
                self.apply(rows.ops.bytes());
            }
            Update::Refused(_) | Update::Changed(Err(_)) | Update::NotRestored(..) => {}
        }
    }

    pub fn apply(&mut self, ops: &[u8]) {
        self.events.clear();
        self.told.clear();
        self.ops = ops.to_vec();
        let (mut reader, mut written) = (Reader::new(ops), BTreeSet::new());
        while !reader.is_empty() {
            if let Some(key) = self.apply_one(&mut reader) {
                assert!(written.insert(key), "two operations on one row");
            }
        }
        self.told.sort();
        if let Some(journal) = &mut self.journal {
            (journal.events).extend(self.events.iter().map(|it| it.1.clone()));
        }
    }

    fn apply_one(&mut self, reader: &mut Reader) -> Option<(TableId, Vec<u8>)> {
        let (sign, table) = match ops::read_item(reader).unwrap() {
            Item::Insert(table) => ('+', table),
            Item::Update(table) => ('~', table),
            Item::Delete(table) => ('-', table),
            Item::Event(table) => ('!', table),
            other => panic!("{other:?} is no row operation"),
        };
        let shape = self.shapes.iter().find(|s| s.table == table).unwrap();
        let (layout, mut key, mut row) = (shape.layout(), Vec::new(), Vec::new());
        if matches!(sign, '+' | '!') {
            row = layout.read_row(reader).unwrap().to_vec();
            layout.write_key(&row, &mut key);
        } else {
            key = layout.read_key(reader).unwrap().to_vec();
        }
        let key = (table, key);
        match (sign, self.by_key.remove(&key)) {
            ('+' | '!', None) => {}
            ('-', Some(old)) => row = old,
            ('~', Some(old)) => {
                let patched = layout.apply_patch(&old, reader, &mut row).unwrap();
                assert_eq!(patched, layout.changed(&old, &row), "an idle patch");
                assert_ne!(old, row);
            }
            (_, old) => panic!("`{sign}` on {key:?}, which holds {old:?}"),
        }
        self.told.push(format!("{sign}{}", describe(shape, &row)));
        match sign {
            '!' => self.events.push((table, row)),
            '-' => {}
            _ => drop(self.by_key.insert(key.clone(), row)),
        }
        (sign != '!').then_some(key)
    }
}

pub fn describe(shape: &TableShape, row: &[u8]) -> String {
    fn plain(value: Value) -> String {
        match value {
            Value::Option(value) => value.map_or("null".into(), |value| plain(*value)),
            Value::Float(float) => float.to_string(),
            Value::String(text) => text,
            value => (value.as_integer()).map_or(format!("{value:?}"), |n| n.to_string()),
        }
    }
    let mut reader = Reader::new(row);
    let values = (shape.columns.iter()).map(|c| plain(Value::read(&c.ty, &mut reader).unwrap()));
    format!("{} {}", shape.name, values.collect::<Vec<_>>().join(" "))
}
