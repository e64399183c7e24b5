//! A game whose derived data has any size that a test asks for.

use std::hint::black_box;
use worldkeep_module::prelude::*;

#[table]
pub struct MapSize {
    #[key]
    pub id: u8,
    pub kept_mib: u32,
    pub scratch_mib: u32,
}

#[table]
pub struct RoutesSize {
    #[key]
    pub id: u8,
    pub kept_mib: u32,
    pub scratch_mib: u32,
}

#[table]
pub struct Blob {
    #[key]
    pub id: u64,
    pub data: Vec<u8>,
}

#[table]
pub struct Visit {
    #[key]
    pub id: u64,
}

fn build(kept_mib: u32, scratch_mib: u32) -> Vec<Vec<u8>> {
    let mebibytes = |count| Vec::from_iter((0..count).map(|_| black_box(vec![1u8; 1 << 20])));
    let _scratch = black_box(mebibytes(scratch_mib));
    mebibytes(kept_mib)
}

pub struct Map(Vec<Vec<u8>>);

impl Derived for Map {
    fn build(tables: &Tables) -> Self {
        let size = tables.get::<MapSize>(&0);
        Map(size.map_or(Vec::new(), |it| build(it.kept_mib, it.scratch_mib)))
    }
}

pub struct Routes(Vec<Vec<u8>>);

impl Derived for Routes {
    fn build(tables: &Tables) -> Self {
        tables.derived::<Map>();
        let size = tables.get::<RoutesSize>(&0);
        Routes(size.map_or(Vec::new(), |it| build(it.kept_mib, it.scratch_mib)))
    }
}

#[call(admin)]
pub fn resize(cx: &Context, is_map: bool, kept_mib: u32, scratch_mib: u32) {
    let id = 0;
    match is_map {
        true => cx.upsert(&MapSize {
            id,
            kept_mib,
            scratch_mib,
        }),
        false => cx.upsert(&RoutesSize {
            id,
            kept_mib,
            scratch_mib,
        }),
    }
}

/// Returns the MiB that the data has.
#[call(admin, deadline_ms = 1000)]
pub fn walk(cx: &Context, is_map: bool) -> Result<u32> {
    Ok(match is_map {
        true => cx.derived::<Map>().0.len() as u32,
        false => cx.derived::<Routes>().0.len() as u32,
    })
}

#[call(admin, deadline_ms = 1000, writes_mib = 2)]
pub fn fill(cx: &Context) {
    for _ in 0..4 {
        let (id, data) = (cx.count::<Blob>(), vec![1; 50_000]);
        cx.insert(&Blob { id, data });
    }
}

#[call(admin, deadline_ms = 1000, writes_mib = 2)]
pub fn trim(cx: &Context) {
    cx.delete::<Blob>(&cx.count::<Blob>().saturating_sub(1));
}

fn connect(cx: &Context) -> Result<()> {
    cx.derived::<Routes>();
    let id = cx.next_id::<Visit>();
    cx.insert(&Visit { id });
    Ok(())
}

module! {
    tables: [MapSize, RoutesSize, Blob, Visit],
    calls: [Resize, Walk, Fill, Trim],
    derived: [Map, Routes],
    memory_mib: 160,
    connect: connect,
}
