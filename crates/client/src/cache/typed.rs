//! Rows as Rust structs, bound to the world's tables by name.

use super::mapping::{Mapping, check_orders, does_not_fit};
use super::store::{AnyStore, Binding, RowStore};
use super::{DynamicRow, DynamicTable};
use crate::Reason;
use std::any::{TypeId, type_name};
use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::sync::Arc;
use worldkeep_protocol::{TableShape, splice};
use worldkeep_schema::{Codec, DecodeError, Orders, Reader, Row, RowLayout};

/// A view of one table in the cache.
pub struct Table<'a, R: Row>(Option<&'a RowStore<TypedTable<R>>>);

impl<'a, R: Row> Table<'a, R> {
    pub(super) fn new(store: Option<&'a RowStore<TypedTable<R>>>) -> Self {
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

type Bind = dyn Fn(&TableShape) -> Result<Box<dyn AnyStore>, Reason> + Send + Sync;

/// The program's row types, by table name.
#[derive(Clone, Default)]
pub(crate) struct RowTypes(Arc<BTreeMap<String, GivenTypes>>);

#[derive(Clone)]
struct GivenTypes {
    all: Vec<TypeId>,
    bind_last: Arc<Bind>,
}

/// The row types that a table was given before its last one.
pub(super) struct ReplacedTypes {
    table: &'static str,
    last: &'static str,
    earlier: Vec<TypeId>,
}

impl ReplacedTypes {
    /// A read as one of them would find no rows, and the program would believe it.
    #[cold]
    pub fn assert_lacks<R: 'static>(&self) {
        assert!(
            !self.earlier.contains(&TypeId::of::<R>()),
            "`{}` is cached as {}, which replaced {} in the client's `Config`",
            self.table,
            self.last,
            type_name::<R>(),
        );
    }
}

impl RowTypes {
    pub fn register<R: Row + Send>(&mut self) {
        let mut all = (self.0.get(R::TABLE)).map_or(Vec::new(), |given| given.all.clone());
        all.retain(|it| *it != TypeId::of::<R>());
        let replaced = (!all.is_empty()).then(|| {
            Arc::new(ReplacedTypes {
                table: R::TABLE,
                last: type_name::<R>(),
                earlier: all.clone(),
            })
        });
        all.push(TypeId::of::<R>());
        let bind_last: Arc<Bind> = Arc::new(move |shape| {
            let mut table = TypedTable::<R>::new(shape, true)?;
            table.replaced.clone_from(&replaced);
            Ok(Box::new(RowStore::new(table, shape)))
        });
        Arc::make_mut(&mut self.0).insert(R::TABLE.into(), GivenTypes { all, bind_last });
    }

    pub(super) fn insert(&mut self, table: String, bind_last: Arc<Bind>) {
        let all = Vec::new();
        Arc::make_mut(&mut self.0).insert(table, GivenTypes { all, bind_last });
    }

    pub(super) fn bind(&self, shape: &TableShape) -> Result<Box<dyn AnyStore>, Reason> {
        match self.0.get(shape.name.as_str()) {
            Some(given) => (given.bind_last)(shape),
            None => Ok(Box::new(RowStore::new(
                DynamicTable::new(shape.clone())?,
                shape,
            ))),
        }
    }
}

pub(crate) fn decode_rows<'r, R: Row>(
    shape: &TableShape,
    rows: impl IntoIterator<Item = &'r DynamicRow>,
) -> Result<Vec<R>, Reason> {
    let table = TypedTable::<R>::new(shape, false)?;
    let decode = |row: &DynamicRow| table.read_row(&mut Reader::new(row.bytes()));
    rows.into_iter().map(decode).collect()
}

pub(super) struct TypedTable<R> {
    column_count: usize,
    /// `None` if the struct is exactly the shape, which is the fast path.
    mapping: Option<Box<Mapping>>,
    replaced: Option<Arc<ReplacedTypes>>,
    row: PhantomData<fn() -> R>,
}

impl<R: Row> TypedTable<R> {
    fn new(shape: &TableShape, needs_key: bool) -> Result<Self, Reason> {
        check_orders(shape, || match R::ORDERS {
            [] => Orders::Compiled.in_columns(R::TABLE, &R::columns()),
            given => given.iter().map(|&it| it.into()).collect(),
        })?;
        Ok(TypedTable {
            column_count: shape.columns.len(),
            mapping: Mapping::new(shape, &R::columns(), needs_key.then_some(R::KEY))?.map(Box::new),
            replaced: None,
            row: PhantomData,
        })
    }
}

/// Reads with a row type that has exactly the world's types. Its codec may still refuse a valid value,
/// and then another connection would not help. `check` tells that from a node's fault.
#[inline(always)]
fn read_own<R: Row, T>(
    reader: &mut Reader<'_>,
    read: impl FnOnce(&mut Reader<'_>) -> Result<T, DecodeError>,
    check: Check,
) -> Result<T, Reason> {
    let start = reader.rest();
    read(reader).map_err(|error| explain::<R>(start, error, check))
}

type Check = fn(&RowLayout, &mut Reader<'_>) -> Result<(), DecodeError>;

#[cold]
fn explain<R: Row>(bytes: &[u8], error: DecodeError, check: Check) -> Reason {
    let layout = RowLayout::new(&R::columns(), R::KEY);
    check(&layout, &mut Reader::new(bytes))
        .map_or_else(Reason::from, |()| does_not_fit(R::TABLE, error))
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

    #[inline(always)]
    fn read_row(&self, reader: &mut Reader<'_>) -> Result<R, Reason> {
        match &self.mapping {
            None => read_own::<R, _>(reader, R::decode, |layout, it| {
                layout.read_row(it).map(drop)
            }),
            Some(mapping) => mapping.read_row(reader, R::from_bytes),
        }
    }

    #[inline(always)]
    fn read_key(&self, reader: &mut Reader<'_>) -> Result<R::Key, Reason> {
        match &self.mapping {
            None => read_own::<R, _>(reader, R::Key::decode, |layout, it| {
                layout.read_key(it).map(drop)
            }),
            Some(mapping) => mapping.read_key(reader, R::Key::from_bytes),
        }
    }

    fn read_event(&self, reader: &mut Reader<'_>) -> Result<Option<R>, Reason> {
        match &self.mapping {
            None => self.read_row(reader).map(Some),
            Some(mapping) => mapping.read_event(reader, R::from_bytes),
        }
    }

    #[inline(always)]
    fn patch(&self, row: &mut R, reader: &mut Reader<'_>) -> Result<bool, Reason> {
        if let Some(mapping) = &self.mapping {
            return mapping.patch(reader, |at, own| {
                row.decode_column(at, &mut Reader::new(own))
            });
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
            Some(mapping) => mapping.worlds_value(column, |field| layout.column(&row, field)),
        };
        Ok(splice::to_patch(reader, self.column_count, old_value)?)
    }

    fn is_exact(&self) -> bool {
        R::is_exact() && self.mapping.as_deref().is_none_or(Mapping::is_exact)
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
            Some(mapping) => mapping.convert_row(row),
        }
    }

    fn replaced(&self) -> Option<&Arc<ReplacedTypes>> {
        self.replaced.as_ref()
    }

    fn owns(&self, _: &R) -> bool {
        true
    }
}
