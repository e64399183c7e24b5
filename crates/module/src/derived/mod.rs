//! Data that is worked out from constants and tables, and kept until what it was made from changes.

mod cache;
mod sources;

pub(crate) use cache::Cache;
pub(crate) use sources::Recorder;

use crate::abi::{Op, Subject};
use crate::declare::{Listed, decode};
use crate::grid::Search;
use crate::{Context, Grid, Index, Ordered, Rows, Scan, Table, Unique};
use cache::Built;
use std::any::type_name;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use worldkeep_schema::Codec;

/// A call checks this much of the [work](Op::Digest) of earlier reads on its own time, which is a few
/// milliseconds. It leaves any more to the entries that build, so no check can cost it its deadline.
const CHECKED_WORK_MAX: u64 = 4 << 20;

/// Data that is costly to work out, such as a navigation mesh. List the type under `derived` in
/// [`module!`](crate::module), and read it with [`Context::derived`].
pub trait Derived: Listed + Send + Sync + Sized + 'static {
    fn build(tables: &Tables) -> Self;
}

/// Data of which there is one value for each key, such as the navigation grid of each chunk. List the
/// type under `derived` in [`module!`](crate::module), and read it with [`Context::derived_for`].
pub trait DerivedFor: Listed + Send + Sync + Sized + 'static {
    type Key: Codec;

    fn build(key: &Self::Key, tables: &Tables) -> Self;
}

/// What `module!` needs of either kind. `Kind` only keeps the two implementations apart.
#[doc(hidden)]
#[diagnostic::on_unimplemented(message = "`{Self}` implements neither `Derived` nor `DerivedFor`")]
pub trait Buildable<Kind> {
    /// Runs an [`Entry::Derive`](crate::abi::Entry::Derive).
    fn bring_up_to_date(cx: &Context, key: &[u8]);
}

impl<D: Derived> Buildable<()> for D {
    fn bring_up_to_date(cx: &Context, _: &[u8]) {
        cx.derived::<D>();
    }
}

impl<D: DerivedFor> Buildable<u8> for D {
    fn bring_up_to_date(cx: &Context, key: &[u8]) {
        // The host learns whether a module has derived data from an entry that has no key.
        cx.ask_to_build(Wanted::of::<D>(Some(key)));
        cx.keyed::<D>(&decode(key), None);
    }
}

/// One value of derived data.
#[derive(Clone, Copy)]
struct Wanted<'k> {
    position: u32,
    name: &'static str,
    key: Option<&'k [u8]>,
}

/// What a build may read. The methods are those of [`Context`].
pub struct Tables<'c, 'a> {
    cx: &'c Context<'a>,
    wanted: Wanted<'c>,
    /// The build that needs this one's data.
    outer: Option<&'c Tables<'c, 'a>>,
    reads: &'c Recorder,
}

impl<'k> Wanted<'k> {
    fn of<D: Listed>(key: Option<&'k [u8]>) -> Self {
        Wanted {
            position: D::POSITION,
            name: type_name::<D>(),
            key,
        }
    }

    fn key(self) -> &'k [u8] {
        self.key.unwrap_or_default()
    }
}

impl Built {
    fn value<D: Send + Sync + 'static>(&self) -> Arc<D> {
        (self.value.clone().downcast()).expect("each type has its own place")
    }
}

impl<'a> Context<'a> {
    /// The data as [`Derived::build`] would give it now. It is built when it is first needed, and
    /// again only after a table that it read has changed.
    pub fn derived<D: Derived>(&self) -> Arc<D> {
        self.up_to_date(Wanted::of::<D>(None), None, D::build)
            .value()
    }

    /// The data as [`DerivedFor::build`] would give it now for this key. It is built when it is first
    /// needed, and again only after one of its reads has come to have another answer, or after it was
    /// dropped to make room for other keys.
    pub fn derived_for<D: DerivedFor>(&self, key: &D::Key) -> Arc<D> {
        self.keyed::<D>(key, None).value()
    }

    fn keyed<D: DerivedFor>(&self, key: &D::Key, outer: Option<&Tables<'_, 'a>>) -> Arc<Built> {
        let encoded = key.to_bytes();
        self.up_to_date(Wanted::of::<D>(Some(&encoded)), outer, |tables| {
            D::build(key, tables)
        })
    }

    fn up_to_date<D: Send + Sync + 'static>(
        &self,
        wanted: Wanted<'_>,
        outer: Option<&Tables<'_, 'a>>,
        build: impl FnOnce(&Tables) -> D,
    ) -> Arc<Built> {
        self.still_holding(wanted).unwrap_or_else(|| {
            self.build(wanted, outer, Box::new(|tables| Arc::new(build(tables))))
        })
    }

    fn still_holding(&self, wanted: Wanted<'_>) -> Option<Arc<Built>> {
        let built = self.with_derived(|cache| cache.get(wanted.position, wanted.key()))?;
        let before_reading = |work| {
            self.checked_work.set(self.checked_work.get() + work);
            if self.checked_work.get() > CHECKED_WORK_MAX {
                self.ask_to_build(wanted);
            }
        };
        (built
            .sources
            .iter()
            .all(|it| it.holds(self, before_reading)))
        .then_some(built)
    }

    /// Returns only if this entry is to build it, and then with the cap on the module's memory.
    #[cold]
    fn ask_to_build(&self, wanted: Wanted<'_>) -> Option<u64> {
        let write = |out: &mut Vec<u8>| {
            out.extend_from_slice(wanted.name.as_bytes());
            out.extend(
                wanted
                    .key
                    .map(|key| [&[0], key].concat())
                    .unwrap_or_default(),
            );
        };
        let subject = subject(wanted.position);
        self.request(Op::Build, subject, write, |_, cap| {
            u64::from_bytes(cap).ok()
        })
    }

    #[cold]
    fn build(
        &self,
        wanted: Wanted<'_>,
        outer: Option<&Tables<'_, 'a>>,
        build: Build<'_>,
    ) -> Arc<Built> {
        // A module without statics loses its memory at a panic, and this data must outlast that.
        static KEEPS_MEMORY: AtomicBool = AtomicBool::new(true);
        std::hint::black_box(&KEEPS_MEMORY);

        let Wanted {
            position,
            name,
            key,
        } = wanted;
        let mut under_way = std::iter::successors(outer, |it| it.outer).map(|it| it.wanted);
        assert!(
            !under_way.any(|it| (it.position, it.key) == (position, key)),
            "`{name}` is built from itself"
        );
        let cap = self.ask_to_build(wanted);
        // The old and the new might not fit together.
        self.with_derived(|cache| cache.remove(position, wanted.key()));
        let reads = Recorder::new(key.is_some());
        let value = build(&Tables {
            cx: self,
            wanted,
            outer,
            reads: &reads,
        });
        let sources = reads.into_sources();
        let built = Arc::new(Built { value, sources });
        self.with_derived(|cache| {
            cache.insert(position, wanted.key(), key.is_some(), built.clone());
            if let (Some(_), Some(cap)) = (key, cap) {
                cache.note_memory(memory_bytes(), cap);
            }
        });
        built
    }
}

type Build<'b> = Box<dyn FnOnce(&Tables) -> Arc<dyn std::any::Any + Send + Sync> + 'b>;

/// A native module has no memory of its own.
fn memory_bytes() -> u64 {
    #[cfg(target_arch = "wasm32")]
    return (std::arch::wasm32::memory_size(0) as u64) << 16;
    #[cfg(not(target_arch = "wasm32"))]
    0
}

fn subject(table: u32) -> Subject {
    Subject { table, index: 0 }
}

impl<'c, 'a> Tables<'c, 'a> {
    fn reading(&self, op: Op, subject: Subject, input: &impl Codec) -> &'c Context<'a> {
        self.reads
            .note(self.cx, op, subject, |out| input.encode(out));
        self.cx
    }

    pub fn get<T: Table>(&self, key: &T::Key) -> Option<T> {
        self.reading(Op::Get, subject(T::POSITION), key).get(key)
    }

    pub fn contains<T: Table>(&self, key: &T::Key) -> bool {
        self.reading(Op::Get, subject(T::POSITION), key)
            .contains::<T>(key)
    }

    pub fn count<T: Table>(&self) -> u64 {
        self.reading(Op::Count, subject(T::POSITION), &())
            .count::<T>()
    }

    pub fn all<T: Table>(&self) -> Rows<T> {
        self.reads.note_table(self.cx, T::POSITION);
        self.cx.all()
    }

    pub fn find<T: Table, V: Codec, O>(
        &self,
        index: Index<T, V, O, Unique>,
        value: &V,
    ) -> Option<T> {
        self.reading(Op::Find, index.subject(), value)
            .find(index, value)
    }

    pub fn filter<T: Table, V: Codec, O, U>(&self, index: Index<T, V, O, U>, value: &V) -> Rows<T> {
        self.reading(Op::Filter, index.subject(), value)
            .filter(index, value)
    }

    pub fn within<T: Table, const AXES: usize>(
        &self,
        grid: Grid<T, (), AXES>,
        centre: [impl Into<f64> + Copy; AXES],
        radius: impl Into<f64>,
    ) -> Rows<T> {
        self.search(&grid.search([centre; 2], radius.into()))
    }

    pub fn in_box<T: Table, C: Into<f64> + Copy, const AXES: usize>(
        &self,
        grid: Grid<T, (), AXES>,
        low: [C; AXES],
        high: [C; AXES],
    ) -> Rows<T> {
        self.search(&grid.search([low, high], 0.0))
    }

    fn search<T: Table>(&self, search: &Search) -> Rows<T> {
        (self.reads).note(self.cx, Op::Within, search.subject, |out| {
            search.encode(out)
        });
        Rows::of(self.cx.search(search))
    }

    pub fn scan<T: Table, V, Columns, U>(
        &self,
        index: Index<T, V, Ordered<Columns>, U>,
    ) -> Scan<'c, 'a, T, Columns> {
        self.cx.scan(index).noted_in(self.reads)
    }

    /// Other derived data, whose tables then count as read.
    pub fn derived<D: Derived>(&self) -> Arc<D> {
        self.using(
            self.cx
                .up_to_date(Wanted::of::<D>(None), Some(self), D::build),
        )
    }

    /// Other derived data, whose reads then count as this build's.
    pub fn derived_for<D: DerivedFor>(&self, key: &D::Key) -> Arc<D> {
        self.using(self.cx.keyed::<D>(key, Some(self)))
    }

    fn using<D: Send + Sync + 'static>(&self, built: Arc<Built>) -> Arc<D> {
        self.reads.note_all(self.cx, &built.sources);
        built.value()
    }

    /// What [`info!`](crate::info) and its kin call.
    pub fn log(&self, level: crate::Level, message: std::fmt::Arguments<'_>) {
        self.cx.log(level, message);
    }
}
