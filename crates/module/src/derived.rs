//! Data that is worked out from constants and tables, and kept until one of those tables changes.

use crate::abi::{Op, Subject};
use crate::declare::{Listed, decode};
use crate::{Context, Index, Ordered, Rows, Scan, Table, Unique};
use std::any::{Any, type_name};
use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use worldkeep_schema::Codec;

/// Data that is costly to work out, such as a navigation mesh. List the type under `derived` in
/// [`module!`](crate::module), and read it with [`Context::derived`].
pub trait Derived: Listed + Send + Sync + Sized + 'static {
    fn build(tables: &Tables) -> Self;
}

/// What [`Derived::build`] may read. The methods are those of [`Context`].
pub struct Tables<'c, 'a> {
    cx: &'c Context<'a>,
    /// The kinds of data that are being built, each for the one before.
    under_way: Vec<u32>,
    sources: RefCell<Vec<Source>>,
}

#[derive(Clone, Copy)]
struct Source {
    table: u32,
    checksum: u64,
}

#[derive(Clone)]
pub(crate) struct Built {
    value: Arc<dyn Any + Send + Sync>,
    sources: Arc<[Source]>,
}

impl Built {
    fn value<D: Derived>(self) -> Arc<D> {
        self.value.downcast().expect("each type has its own place")
    }
}

impl Context<'_> {
    /// The data as [`Derived::build`] would give it now. It is built when it is first needed, and
    /// again only after a table that it read has changed.
    pub fn derived<D: Derived>(&self) -> Arc<D> {
        self.up_to_date::<D>(&[]).value()
    }

    fn up_to_date<D: Derived>(&self, under_way: &[u32]) -> Built {
        let holds = |source: &Source| self.checksum(source.table) == source.checksum;
        let kept = self.with_built(D::POSITION, |built| built.clone());
        (kept.filter(|built| built.sources.iter().all(holds)))
            .unwrap_or_else(|| self.build::<D>(under_way))
    }

    #[cold]
    fn build<D: Derived>(&self, under_way: &[u32]) -> Built {
        // A module without statics loses its memory at a panic, and this data must outlast that.
        static KEEPS_MEMORY: AtomicBool = AtomicBool::new(true);
        std::hint::black_box(&KEEPS_MEMORY);

        let name = type_name::<D>();
        assert!(
            !under_way.contains(&D::POSITION),
            "`{name}` is built from itself"
        );
        let write = |out: &mut Vec<u8>| out.extend_from_slice(name.as_bytes());
        self.request(Op::Build, subject(D::POSITION), write, |_, _| ());
        // The old and the new might not fit together.
        drop(self.with_built(D::POSITION, Option::take));
        let tables = Tables {
            cx: self,
            under_way: [under_way, &[D::POSITION]].concat(),
            sources: RefCell::default(),
        };
        let built = Built {
            value: Arc::new(D::build(&tables)),
            sources: tables.sources.into_inner().into(),
        };
        self.with_built(D::POSITION, |place| place.insert(built).clone())
    }

    fn checksum(&self, table: u32) -> u64 {
        let read = |_, checksum: &[u8]| u64::from_le_bytes(decode(checksum));
        self.request(Op::Checksum, subject(table), |_| (), read)
    }
}

fn subject(table: u32) -> Subject {
    Subject { table, index: 0 }
}

impl<'c, 'a> Tables<'c, 'a> {
    fn reading(&self, table: u32) -> &'c Context<'a> {
        let mut sources = self.sources.borrow_mut();
        if sources.iter().all(|source| source.table != table) {
            let checksum = self.cx.checksum(table);
            sources.push(Source { table, checksum });
        }
        self.cx
    }

    pub fn get<T: Table>(&self, key: &T::Key) -> Option<T> {
        self.reading(T::POSITION).get(key)
    }

    pub fn contains<T: Table>(&self, key: &T::Key) -> bool {
        self.reading(T::POSITION).contains::<T>(key)
    }

    pub fn count<T: Table>(&self) -> u64 {
        self.reading(T::POSITION).count::<T>()
    }

    pub fn all<T: Table>(&self) -> Rows<T> {
        self.reading(T::POSITION).all()
    }

    pub fn find<T: Table, V: Codec, O>(
        &self,
        index: Index<T, V, O, Unique>,
        value: &V,
    ) -> Option<T> {
        self.reading(T::POSITION).find(index, value)
    }

    pub fn filter<T: Table, V: Codec, O, U>(&self, index: Index<T, V, O, U>, value: &V) -> Rows<T> {
        self.reading(T::POSITION).filter(index, value)
    }

    pub fn scan<T: Table, V, Columns, U>(
        &self,
        index: Index<T, V, Ordered<Columns>, U>,
    ) -> Scan<'c, 'a, T, Columns> {
        self.reading(T::POSITION).scan(index)
    }

    /// Other derived data, whose tables then count as read.
    pub fn derived<D: Derived>(&self) -> Arc<D> {
        let built = self.cx.up_to_date::<D>(&self.under_way);
        (built.sources.iter()).for_each(|source| _ = self.reading(source.table));
        built.value()
    }

    /// What [`info!`](crate::info) and its kin call.
    pub fn log(&self, level: crate::Level, message: std::fmt::Arguments<'_>) {
        self.cx.log(level, message);
    }
}
