//! Row types that are described at run time, as the bindings of another language are. They meet other
//! releases as a Rust struct does, but a row is a [`DynamicRow`] with the described shape.

use super::mapping::{Mapping, check_orders};
use super::store::{Binding, RowStore};
use super::{Cache, DynamicRow, DynamicTable};
use crate::{Config, Reason};
use std::any::Any;
use std::sync::Arc;
use worldkeep_protocol::TableShape;
use worldkeep_schema::Orders;
use worldkeep_schema::Reader;

struct DescribedTable {
    own: DynamicTable,
    /// `None` if the world's shape has the same bytes.
    mapping: Option<Mapping>,
}

impl Config {
    /// As [`Config::table`], for a row type with this name, these columns and this key. Its changes
    /// are among [`Changes::dynamic`](crate::Changes::dynamic).
    pub fn described_table(mut self, shape: TableShape) -> Result<Self, Reason> {
        let (name, own) = (shape.name.clone(), DynamicTable::new(shape)?);
        self.row_types.insert(
            name,
            Arc::new(move |worlds| {
                check_orders(worlds, || orders_of(own.shape()))?;
                let mapping = Mapping::new(worlds, &own.shape().columns, Some(&own.shape().key))?;
                let own = own.clone();
                Ok(Box::new(RowStore::new(
                    DescribedTable { own, mapping },
                    worlds,
                )))
            }),
        );
        Ok(self)
    }
}

fn orders_of(own: &TableShape) -> Vec<String> {
    Orders::Defined(&own.gone).in_columns(&own.name, &own.columns)
}

impl Cache {
    /// The rows of a [`Config::described_table`], in no particular order.
    pub fn described(&self, table: &str) -> impl Iterator<Item = &DynamicRow> + use<'_> {
        self.described_store(table)
            .into_iter()
            .flat_map(|it| &it.rows)
    }

    /// The rows of all such tables.
    pub fn described_rows(&self) -> impl Iterator<Item = &DynamicRow> {
        self.described_stores().flat_map(|it| &it.rows)
    }

    /// `key` is the encoded values of the key's columns.
    pub fn described_row(&self, table: &str, key: &[u8]) -> Option<&DynamicRow> {
        self.described_store(table)?.get(&key.to_vec())
    }

    fn described_store(&self, table: &str) -> Option<&RowStore<DescribedTable>> {
        self.described_stores()
            .find(|it| it.binding.name() == table)
    }

    fn described_stores(&self) -> impl Iterator<Item = &RowStore<DescribedTable>> {
        self.stores().filter_map(<dyn Any>::downcast_ref)
    }
}

impl Binding for DescribedTable {
    type Row = DynamicRow;
    type Key = Vec<u8>;

    fn name(&self) -> &str {
        self.own.name()
    }

    fn key(row: &DynamicRow) -> Vec<u8> {
        DynamicTable::key(row)
    }

    fn read_row(&self, reader: &mut Reader<'_>) -> Result<DynamicRow, Reason> {
        match &self.mapping {
            None => self.own.read_row(reader),
            Some(mapping) => mapping.read_row(reader, |own| Ok(self.own.row(own.into()))),
        }
    }

    fn read_key(&self, reader: &mut Reader<'_>) -> Result<Vec<u8>, Reason> {
        match &self.mapping {
            None => self.own.read_key(reader),
            Some(mapping) => mapping.read_key(reader, |own| Ok(own.into())),
        }
    }

    fn read_event(&self, reader: &mut Reader<'_>) -> Result<Option<DynamicRow>, Reason> {
        match &self.mapping {
            None => self.own.read_event(reader),
            Some(mapping) => mapping.read_event(reader, |own| Ok(self.own.row(own.into()))),
        }
    }

    fn patch(&self, row: &mut DynamicRow, reader: &mut Reader<'_>) -> Result<bool, Reason> {
        let Some(mapping) = &self.mapping else {
            return self.own.patch(row, reader);
        };
        mapping.patch(reader, |field, value| {
            let mut values = Vec::from_iter(self.own.layout().split(row.bytes()));
            values[field] = value;
            *row = self.own.row(values.concat());
            Ok(())
        })
    }

    fn splice_to_patch(
        &self,
        row: &DynamicRow,
        reader: &mut Reader<'_>,
    ) -> Result<Vec<u8>, Reason> {
        self.own.splice_to_patch(row, reader)
    }

    fn is_exact(&self) -> bool {
        self.mapping.is_none()
    }

    fn same(left: &DynamicRow, right: &DynamicRow) -> bool {
        left.bytes() == right.bytes()
    }

    fn owns(&self, row: &DynamicRow) -> bool {
        self.own.owns(row)
    }
}

/// Reads the rows of one list or one answer as a described row type.
pub struct RowConverter {
    sample: DynamicRow,
    mapping: Option<Mapping>,
}

impl RowConverter {
    pub fn new(sample: &DynamicRow, wanted: &TableShape) -> Result<Self, Reason> {
        check_orders(sample.shape(), || orders_of(wanted))?;
        let mapping = Mapping::new(sample.shape(), &wanted.columns, None)?;
        let sample = sample.clone();
        Ok(Self { sample, mapping })
    }

    /// Whether the row came with the same shape as the sample.
    pub fn is_for(&self, row: &DynamicRow) -> bool {
        std::ptr::eq(self.sample.shape(), row.shape())
    }

    pub fn convert(&self, row: &DynamicRow) -> Result<Vec<u8>, Reason> {
        (self.mapping.as_ref())
            .map_or_else(|| Ok(row.bytes().into()), |it| it.convert_row(row.bytes()))
    }
}
