//! Rows as Rust structs, bound to the world's tables by name.
//!
//! A struct may leave columns out, and list them in another order. That is what lets a client keep
//! playing after the schema has grown. Each of its fields needs a column, even an `Option`: one that
//! was renamed or not selected is not `None`.

use super::store::{AnyStore, Binding, Store};
use super::{DynamicRow, DynamicTable};
use crate::Reason;
use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::sync::Arc;
use worldkeep_protocol::{TableShape, splice};
use worldkeep_schema::{Codec, DecodeError, Field, Reader, Row, RowLayout, Type};

/// A view of one table in the cache.
pub struct Table<'a, R: Row>(Option<&'a Store<TypedTable<R>>>);

impl<'a, R: Row> Table<'a, R> {
    pub(super) fn new(store: Option<&'a Store<TypedTable<R>>>) -> Self {
        Table(store)
    }

    pub fn get(&self, key: &R::Key) -> Option<&'a R> {
        self.0?.get(key)
    }

    /// In no particular order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &'a R> + Clone + use<'a, R> {
        self.0.map(|store| store.rows.iter()).unwrap_or_default()
    }

    pub fn len(&self) -> usize {
        self.0.map_or(0, |store| store.rows.len())
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }
}

type Bind = fn(&TableShape) -> Result<Box<dyn AnyStore>, Reason>;

/// The program's row types, by table name.
#[derive(Clone, Default)]
pub(crate) struct RowTypes(Arc<BTreeMap<&'static str, Bind>>);

impl RowTypes {
    pub fn register<R: Row + Send>(&mut self) {
        Arc::make_mut(&mut self.0).insert(R::TABLE, |shape| {
            check_key::<R>(shape)?;
            Ok(Box::new(Store::new(TypedTable::<R>::new(shape)?, shape)))
        });
    }

    pub(super) fn bind(&self, shape: &TableShape) -> Result<Box<dyn AnyStore>, Reason> {
        match self.0.get(shape.name.as_str()) {
            Some(bind) => bind(shape),
            None => Ok(Box::new(Store::new(
                DynamicTable::new(shape.clone())?,
                shape,
            ))),
        }
    }
}

pub(crate) fn decode_rows<R: Row>(
    shape: &TableShape,
    rows: &[DynamicRow],
) -> Result<Vec<R>, Reason> {
    let table = TypedTable::<R>::new(shape)?;
    let decode = |row: &DynamicRow| table.read_row(&mut Reader::new(row.bytes()));
    rows.iter().map(decode).collect()
}

/// Whether two types encode alike, but for the width of integers and variants at an enum's end.
/// A value that the narrower type cannot hold fails when it is decoded.
pub(crate) fn types_agree(left: &Type, right: &Type) -> bool {
    left.encodes_like(right)
}

pub(super) struct TypedTable<R> {
    column_count: usize,
    /// `None` if the struct is exactly the shape, which is the fast path.
    mapping: Option<Box<Mapping>>,
    row: PhantomData<fn() -> R>,
}

struct Mapping {
    layout: RowLayout,
    /// For each field of the struct, its type and its column in the shape.
    fields: Vec<(Type, usize)>,
}

impl<R: Row> TypedTable<R> {
    fn new(shape: &TableShape) -> Result<Self, Reason> {
        let fields = R::columns();
        let mut mapping = None;
        if fields != shape.columns {
            let mapped = |field: Field| find_column(shape, &field).map(|at| (field.ty, at));
            mapping = Some(Box::new(Mapping {
                layout: shape.layout(),
                fields: fields.into_iter().map(mapped).collect::<Result<_, _>>()?,
            }));
        }
        Ok(TypedTable {
            column_count: shape.columns.len(),
            mapping,
            row: PhantomData,
        })
    }
}

fn find_column(shape: &TableShape, field: &Field) -> Result<usize, Reason> {
    let (table, name) = (&shape.name, &field.name);
    let mut columns = shape.columns.iter().enumerate();
    // Without a part of its key, a row could be taken for another.
    let reads = |at: usize, ty: &Type| match shape.key.contains(&(at as u16)) {
        true => ty.agrees_with(&field.ty),
        false => ty.trimmed_to(&field.ty).agrees_with(&field.ty),
    };
    let problem = match columns.find(|(_, column)| column.name == *name) {
        Some((at, column)) if reads(at, &column.ty) => return Ok(at),
        Some((_, column)) => format!("`{table}.{name}` is {:#}, not {:#}", column.ty, field.ty),
        None => format!("`{table}` has no column `{name}`, or the queries do not select it"),
    };
    Err(Reason::Incompatible(problem))
}

fn check_key<R: Row>(shape: &TableShape) -> Result<(), Reason> {
    let names = |fields: &[Field], key: &[u16]| {
        let names = key.iter().map(|&at| fields[usize::from(at)].name.as_str());
        names.collect::<Vec<_>>().join(", ")
    };
    let (theirs, ours) = (
        names(&shape.columns, &shape.key),
        names(&R::columns(), R::KEY),
    );
    if theirs != ours {
        let problem = format!("the key of `{}` is ({theirs}), not ({ours})", shape.name);
        return Err(Reason::Incompatible(problem));
    }
    Ok(())
}

/// For bytes that are valid in the world's types but not in the program's.
fn does_not_fit<R: Row>(error: DecodeError) -> Reason {
    Reason::Incompatible(format!("a value in `{}` does not fit: {error}", R::TABLE))
}

/// Reads with a row type that has exactly the world's types. Its codec may still refuse a valid value,
/// and then another connection would not help. `check` tells that from a node's fault.
#[inline]
fn read_own<R: Row, T>(
    reader: &mut Reader<'_>,
    read: impl FnOnce(&mut Reader<'_>) -> Result<T, DecodeError>,
    check: fn(&RowLayout, &mut Reader<'_>) -> Result<(), DecodeError>,
) -> Result<T, Reason> {
    let start = reader.rest();
    read(reader).map_err(|error| {
        let layout = RowLayout::new(&R::columns(), R::KEY);
        check(&layout, &mut Reader::new(start))
            .map_or_else(Reason::from, |()| does_not_fit::<R>(error))
    })
}

impl Mapping {
    /// Reads a field's column, which has been checked, and writes it as the field's type.
    fn convert<R: Row>(
        &self,
        field: usize,
        value: &mut Reader<'_>,
        out: &mut Vec<u8>,
    ) -> Result<(), Reason> {
        let (ty, column) = &self.fields[field];
        (self.layout.column_type(*column))
            .convert(ty, value, out)
            .map_err(does_not_fit::<R>)
    }

    fn read_row<R: Row>(&self, reader: &mut Reader<'_>) -> Result<R, Reason> {
        R::from_bytes(&self.convert_row::<R>(reader)?).map_err(does_not_fit::<R>)
    }

    fn convert_row<R: Row>(&self, reader: &mut Reader<'_>) -> Result<Vec<u8>, Reason> {
        let values: Vec<_> = self.layout.split(self.layout.read_row(reader)?).collect();
        let mut row = Vec::new();
        for (field, (_, column)) in self.fields.iter().enumerate() {
            self.convert::<R>(field, &mut Reader::new(values[*column]), &mut row)?;
        }
        Ok(row)
    }

    fn read_key<R: Row>(&self, reader: &mut Reader<'_>) -> Result<R::Key, Reason> {
        let (mut values, mut key) = (Reader::new(self.layout.read_key(reader)?), Vec::new());
        for &field in R::KEY {
            self.convert::<R>(field.into(), &mut values, &mut key)?;
        }
        R::Key::from_bytes(&key).map_err(does_not_fit::<R>)
    }

    fn patch<R: Row>(&self, row: &mut R, reader: &mut Reader<'_>) -> Result<bool, Reason> {
        let mask = self.layout.read_mask(reader)?;
        let mut touched = false;
        for column in (0..self.layout.column_count()).filter(|&column| mask.contains(column)) {
            let value = reader.span(|reader| self.layout.column_type(column).skip(reader))?;
            if let Some(field) = self.fields.iter().position(|(_, at)| *at == column) {
                let mut bytes = Vec::new();
                self.convert::<R>(field, &mut Reader::new(value), &mut bytes)?;
                (row.decode_column(field, &mut Reader::new(&bytes))).map_err(does_not_fit::<R>)?;
                touched = true;
            }
        }
        Ok(touched)
    }
}

impl<R: Row> Binding for TypedTable<R> {
    type Row = R;
    type Key = R::Key;

    fn name(&self) -> &str {
        R::TABLE
    }

    #[inline]
    fn key(row: &R) -> R::Key {
        row.key()
    }

    #[inline]
    fn read_row(&self, reader: &mut Reader<'_>) -> Result<R, Reason> {
        match &self.mapping {
            None => read_own::<R, _>(reader, R::decode, |layout, it| {
                layout.read_row(it).map(drop)
            }),
            Some(mapping) => mapping.read_row(reader),
        }
    }

    #[inline]
    fn read_key(&self, reader: &mut Reader<'_>) -> Result<R::Key, Reason> {
        match &self.mapping {
            None => read_own::<R, _>(reader, R::Key::decode, |layout, it| {
                layout.read_key(it).map(drop)
            }),
            Some(mapping) => mapping.read_key::<R>(reader),
        }
    }

    #[inline]
    fn patch(&self, row: &mut R, reader: &mut Reader<'_>) -> Result<bool, Reason> {
        if let Some(mapping) = &self.mapping {
            return mapping.patch(row, reader);
        }
        let patch = |reader: &mut Reader<'_>| {
            let mask = reader.take(self.column_count.div_ceil(8))?;
            for (at, mut bits) in mask.iter().copied().enumerate() {
                while bits != 0 {
                    row.decode_column(at * 8 + bits.trailing_zeros() as usize, reader)?;
                    bits &= bits - 1;
                }
            }
            Ok(true)
        };
        read_own::<R, _>(reader, patch, |layout, it| layout.skip_patch(it).map(drop))
    }

    fn splice_to_patch(&self, row: &R, reader: &mut Reader<'_>) -> Result<Vec<u8>, Reason> {
        let (layout, row) = (RowLayout::new(&R::columns(), R::KEY), row.to_bytes());
        let old_value = |column| match &self.mapping {
            None => Some(layout.column(&row, column).to_vec()),
            Some(mapping) => {
                let field = mapping.fields.iter().position(|(_, at)| *at == column)?;
                let (ours, theirs) = (
                    layout.column_type(field),
                    mapping.layout.column_type(column),
                );
                let value = ours.convert_bytes(theirs, layout.column(&row, field));
                Some(value.expect("it was converted from that type"))
            }
        };
        Ok(splice::to_patch(reader, self.column_count, old_value)?)
    }

    fn is_exact(&self) -> bool {
        let has_all_fields = |mapping: &Mapping| {
            (mapping.fields.iter()).all(|(ty, at)| mapping.layout.column_type(*at).agrees_with(ty))
        };
        R::is_exact() && self.mapping.as_deref().is_none_or(has_all_fields)
    }

    fn same(left: &R, right: &R) -> bool {
        left.to_bytes() == right.to_bytes()
    }

    fn has_own_codec() -> bool {
        !R::is_exact()
    }

    fn source(&self, row: &[u8]) -> Result<Vec<u8>, Reason> {
        match &self.mapping {
            None => Ok(row.to_vec()),
            Some(mapping) => mapping.convert_row::<R>(&mut Reader::new(row)),
        }
    }

    fn owns(&self, _: &R) -> bool {
        true
    }
}
