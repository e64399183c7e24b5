//! Rows whose type is known only at run time, for tools.

use super::store::Binding;
use crate::Reason;
use std::fmt;
use std::sync::Arc;
use worldkeep_protocol::{TableShape, splice};
use worldkeep_schema::{Codec, Crossing, Reader, RowLayout, Type, Value};

/// A row that carries its shape. It is checked when it arrives and decoded when it is read.
#[derive(Clone)]
pub struct DynamicRow {
    table: DynamicTable,
    bytes: Vec<u8>,
}

#[derive(Clone)]
pub(crate) struct DynamicTable(Arc<(TableShape, RowLayout)>);

impl DynamicRow {
    pub fn table(&self) -> &str {
        &self.shape().name
    }

    pub fn shape(&self) -> &TableShape {
        self.table.shape()
    }

    /// The columns in Worldkeep's encoding.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn get(&self, column: &str) -> Option<Value> {
        let columns = &self.shape().columns;
        let at = columns.iter().position(|field| field.name == column)?;
        Some(read(
            &columns[at].ty,
            self.table.layout().column(&self.bytes, at),
        ))
    }

    /// In the order of the shape's columns.
    pub fn values(&self) -> Vec<Value> {
        let columns = self.shape().columns.iter();
        let pairs = columns.zip(self.table.layout().split(&self.bytes));
        pairs.map(|(field, bytes)| read(&field.ty, bytes)).collect()
    }

    /// Bytes that sort as its list's rows do.
    pub(super) fn sort_key(&self) -> Vec<u8> {
        let mut key = Vec::new();
        for &(column, descends) in &self.shape().order {
            let start = key.len();
            let (layout, column) = (self.table.layout(), usize::from(column));
            let mut value = Reader::new(layout.column(&self.bytes, column));
            (layout
                .column_type(column)
                .write_query_key(&mut value, &mut key))
            .expect("a valid row");
            key[start..]
                .iter_mut()
                .filter(|_| descends)
                .for_each(|it| *it = !*it);
        }
        key
    }

    /// No other stored row lacks a key.
    pub(crate) fn as_count(&self) -> Option<u64> {
        u64::from_bytes(&self.bytes)
            .ok()
            .filter(|_| self.shape().key.is_empty())
    }

    /// The whole row as a struct, with its type.
    pub fn to_value(&self) -> (Value, Type) {
        let ty = Type::structure("", self.shape().columns.clone());
        (Value::Struct(self.values()), ty)
    }
}

fn copies(from: &Type, to: &Type) -> bool {
    to.reads(from) || (Crossing::Reading(&[]).recode(from, to)).is_ok_and(|it| it.is_copy())
}

fn read(ty: &Type, bytes: &[u8]) -> Value {
    Value::read(ty, &mut Reader::new(bytes)).expect("the row was checked when it arrived")
}

impl PartialEq for DynamicRow {
    fn eq(&self, other: &Self) -> bool {
        let (ours, theirs) = (self.shape(), other.shape());
        self.bytes == other.bytes && (&ours.name, &ours.columns) == (&theirs.name, &theirs.columns)
    }
}

impl fmt::Debug for DynamicRow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut row = f.debug_struct(self.table());
        for (field, value) in self.shape().columns.iter().zip(self.values()) {
            row.field(&field.name, &value);
        }
        row.finish()
    }
}

impl DynamicTable {
    pub fn new(shape: TableShape) -> Result<Self, Reason> {
        super::check_shape(&shape)?;
        let layout = shape.layout();
        Ok(DynamicTable(Arc::new((shape, layout))))
    }

    pub fn shape(&self) -> &TableShape {
        &self.0.0
    }

    /// The bytes must be a row of this shape.
    pub(super) fn row(&self, bytes: Vec<u8>) -> DynamicRow {
        let table = self.clone();
        DynamicRow { table, bytes }
    }

    pub(super) fn layout(&self) -> &RowLayout {
        &self.0.1
    }

    /// Reads `count` rows that fill `bytes`.
    pub fn read_all(&self, count: u64, bytes: &[u8]) -> Result<Vec<DynamicRow>, Reason> {
        // Rows have distinct keys, so only one can be empty: that of the key `()` alone.
        if count > bytes.len().max(1) as u64 {
            return Err(Reason::Protocol(
                "a result has fewer rows than it says".into(),
            ));
        }
        let mut reader = Reader::new(bytes);
        let rows = (0..count).map(|_| self.read_row(&mut reader));
        let rows = rows.collect::<Result<_, _>>()?;
        reader.finish()?;
        Ok(rows)
    }
}

impl Binding for DynamicTable {
    type Row = DynamicRow;
    type Key = Vec<u8>;

    fn name(&self) -> &str {
        &self.shape().name
    }

    fn key(row: &DynamicRow) -> Vec<u8> {
        let mut key = Vec::new();
        row.table.layout().write_key(&row.bytes, &mut key);
        key
    }

    fn read_row(&self, reader: &mut Reader<'_>) -> Result<DynamicRow, Reason> {
        Ok(self.row(self.layout().read_row(reader)?.to_vec()))
    }

    fn read_key(&self, reader: &mut Reader<'_>) -> Result<Vec<u8>, Reason> {
        Ok(self.layout().read_key(reader)?.to_vec())
    }

    fn patch(&self, row: &mut DynamicRow, reader: &mut Reader<'_>) -> Result<bool, Reason> {
        let mut new = Vec::with_capacity(row.bytes.len());
        self.layout().apply_patch(&row.bytes, reader, &mut new)?;
        row.bytes = new;
        Ok(true)
    }

    fn splice_to_patch(
        &self,
        row: &DynamicRow,
        reader: &mut Reader<'_>,
    ) -> Result<Vec<u8>, Reason> {
        let old_value = |column| Some(self.layout().column(&row.bytes, column).to_vec());
        Ok(splice::to_patch(
            reader,
            self.layout().column_count(),
            old_value,
        )?)
    }

    fn same(left: &DynamicRow, right: &DynamicRow) -> bool {
        left == right
    }

    fn owns(&self, row: &DynamicRow) -> bool {
        row.table() == self.name()
    }

    fn shares_key(&self, row: &DynamicRow) -> bool {
        let (ours, theirs) = (self.shape(), row.shape());
        let agree = |(&left, &right): (&u16, &u16)| {
            let (left, right) = (
                &ours.columns[usize::from(left)],
                &theirs.columns[usize::from(right)],
            );
            left.name == right.name && (copies(&left.ty, &right.ty) || copies(&right.ty, &left.ty))
        };
        self.owns(row)
            && ours.key.len() == theirs.key.len()
            && ours.key.iter().zip(&theirs.key).all(agree)
    }
}
