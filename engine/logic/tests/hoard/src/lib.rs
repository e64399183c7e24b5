//! A game whose module takes much memory.

use std::hint::black_box;
use std::sync::Mutex;
use worldkeep_module::prelude::*;

static PILES: Mutex<Vec<Vec<u8>>> = Mutex::new(Vec::new());

fn mebibytes(count: u32) -> Vec<Vec<u8>> {
    (0..count).map(|_| black_box(vec![1; 1 << 20])).collect()
}

pub struct Mesh(Vec<Vec<u8>>);

impl Derived for Mesh {
    fn build(_: &Tables) -> Self {
        Mesh(mebibytes(100))
    }
}

#[table]
pub struct Wall {
    #[key]
    pub id: u32,
}

pub struct Map(Vec<u8>);

impl Derived for Map {
    fn build(tables: &Tables) -> Self {
        Map(vec![1 + tables.count::<Wall>() as u8; 100 << 20])
    }
}

#[call]
pub fn add_wall(cx: &Context, id: u32) {
    cx.insert(&Wall { id });
}

#[call]
pub fn walk(cx: &Context, walls: u32) {
    assert_eq!(u32::from(cx.derived::<Map>().0[7]), 1 + walls);
}

#[call(admin, deadline_ms = 1000, writes_mib = 1)]
pub fn hoard(_: &Context, mib: u32) {
    PILES.lock().unwrap().extend(mebibytes(mib));
}

#[call(admin, deadline_ms = 1000)]
pub fn wipe(_: &Context, mib: u32) {
    for pile in &mut PILES.lock().unwrap()[..mib as usize] {
        assert_eq!(pile[0], 1);
        pile.fill(0);
    }
}

#[call(admin, deadline_ms = 1000)]
pub fn report(_: &Context, mib: u32) {
    black_box(mebibytes(mib));
}

fn connect(cx: &Context) -> Result<()> {
    black_box(cx.derived::<Mesh>().0.len());
    Ok(())
}

module! {
    tables: [Wall],
    calls: [Hoard, Wipe, AddWall, Walk, Report],
    derived: [Mesh, Map],
    connect: connect
}
