//! A game whose tables say how much memory its derived data takes, and in what way.

use std::hint::black_box;
use std::sync::atomic::{AtomicU32, Ordering};
use worldkeep_module::prelude::*;

type Blocks = Vec<Vec<[u8; 256]>>;

/// Some shapes write little of what they take, or take less where memory has been freed.
fn take(shape: u8, mib: u32) -> Blocks {
    let count = (mib as usize) << 12;
    black_box(match shape {
        0 => vec![vec![[1; 256]; count]],
        1 => Vec::from_iter((0..count).map(|_| vec![[1; 256]])),
        3 => vec![Vec::with_capacity(count)],
        _ => {
            let mut pushed = Vec::new();
            (0..count / 2).for_each(|_| pushed.push(black_box([1; 256])));
            vec![pushed]
        }
    })
}

fn build(shape: u8, mib: u32, is_scratch: bool) -> Blocks {
    Some(take(shape, mib))
        .filter(|_| !is_scratch)
        .unwrap_or_default()
}

#[table]
pub struct MapPlan {
    #[key]
    pub id: u8,
    pub shape: u8,
    pub mib: u32,
    pub is_scratch: bool,
}

#[table]
pub struct MeshPlan {
    #[key]
    pub id: u8,
    pub shape: u8,
    pub mib: u32,
    pub is_scratch: bool,
}

#[table]
pub struct Blob {
    #[key]
    pub id: u64,
    pub text: String,
}

#[table]
pub struct Visit {
    #[key]
    pub id: u64,
}

pub struct Map(Blocks);
pub struct Mesh(Blocks);
pub struct Paths(usize);
pub struct Routes(usize);
pub struct Spawns(usize);

impl Derived for Map {
    fn build(tables: &Tables) -> Self {
        let plan = tables.get::<MapPlan>(&0);
        Map(plan.map_or(Vec::new(), |it| build(it.shape, it.mib, it.is_scratch)))
    }
}

impl Derived for Mesh {
    fn build(tables: &Tables) -> Self {
        let plan = tables.get::<MeshPlan>(&0);
        Mesh(plan.map_or(Vec::new(), |it| build(it.shape, it.mib, it.is_scratch)))
    }
}

impl Derived for Paths {
    fn build(tables: &Tables) -> Self {
        Paths(tables.derived::<Map>().0.len() + tables.count::<Visit>() as usize)
    }
}

impl Derived for Routes {
    fn build(tables: &Tables) -> Self {
        Routes(tables.derived::<Paths>().0 + tables.derived::<Mesh>().0.len())
    }
}

impl Derived for Spawns {
    fn build(tables: &Tables) -> Self {
        Spawns(tables.derived::<Map>().0.len())
    }
}

#[call(admin, deadline_ms = 1000)]
pub fn plan(cx: &Context, kind: u8, shape: u8, mib: u32, is_scratch: bool) {
    let id = 0;
    match kind {
        0 => cx.upsert(&MapPlan {
            id,
            shape,
            mib,
            is_scratch,
        }),
        _ => cx.upsert(&MeshPlan {
            id,
            shape,
            mib,
            is_scratch,
        }),
    }
}

#[call(admin, deadline_ms = 1000)]
pub fn read(cx: &Context, kind: u8) {
    black_box(match kind {
        0 => cx.derived::<Map>().0.len(),
        1 => cx.derived::<Mesh>().0.len(),
        2 => cx.derived::<Paths>().0,
        3 => cx.derived::<Routes>().0,
        _ => cx.derived::<Spawns>().0,
    });
}

#[call(admin, deadline_ms = 1000)]
pub fn plan_and_read(cx: &Context, kind: u8, mib: u32, scratch_mib: u32) {
    report(cx, scratch_mib);
    plan(cx, kind, 3, mib, false);
    read(cx, kind);
}

#[call(admin, deadline_ms = 1000)]
pub fn report(_: &Context, mib: u32) {
    take(3, mib);
}

#[call(admin, deadline_ms = 1000, writes_mib = 1)]
pub fn fill(cx: &Context) {
    for _ in 0..4 {
        let (id, text) = (cx.next_id::<Blob>(), "a".repeat(50_000));
        cx.insert(&Blob { id, text });
    }
}

#[call(admin, deadline_ms = 1000)]
pub fn arrive(cx: &Context) {
    let id = cx.next_id::<Visit>();
    cx.insert(&Visit { id });
}

#[call(admin, deadline_ms = 1000)]
pub fn count_in_static(_: &Context) -> Result<u32> {
    static COUNT: AtomicU32 = AtomicU32::new(0);
    Ok(COUNT.fetch_add(1, Ordering::Relaxed))
}

module! {
    tables: [MapPlan, MeshPlan, Blob, Visit],
    calls: [Plan, Read, PlanAndRead, Report, Fill, Arrive, CountInStatic],
    derived: [Map, Mesh, Paths, Routes, Spawns]
}
