//! What a step, and a search around its end, cost through a grid and through cells that are kept by hand.

use crate::calls::Host;
use crate::report;
use swarm::{CELL_SIZE, Crawl, Fly};
use worldkeep_logic::{Compiler, WasmCompiler};

const ROWS: u32 = 100_000;
/// There are ten rows in each cell.
const SIDE: f32 = 100.0 * CELL_SIZE;
const STEP: f32 = CELL_SIZE / 8.0;
const ROUNDS: usize = 3;

pub fn run() {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/swarm");
    let module = worldkeep_devtools::build_module(directory).unwrap();
    let mut host = Host::empty(
        "wasm",
        WasmCompiler::new().unwrap().compile(&module).unwrap(),
    );
    let mut places = Vec::from_iter((0..ROWS).map(|_| [(); 2].map(|()| fastrand::f32() * SIDE)));
    let mut ids = Vec::from_iter(0..ROWS);
    let mut step_all = |radius| {
        fastrand::shuffle(&mut ids);
        let (flights, crawls): (Vec<_>, Vec<_>) = (ids.iter())
            .map(|&id| {
                let place = &mut places[id as usize];
                *place = place.map(|it| it + (2.0 * fastrand::f32() - 1.0) * STEP);
                let [x, y] = *place;
                (Fly { id, x, y, radius }, Crawl { id, x, y, radius })
            })
            .unzip();
        [
            ("grid", host.time(&flights)),
            ("by_hand", host.time(&crawls)),
        ]
    };
    step_all(Some(0.0));
    for (what, radius) in [
        ("step", None),
        ("radius_16", Some(16.0)),
        ("radius_64", Some(64.0)),
    ] {
        for (way, took) in (0..ROUNDS).flat_map(|_| step_all(radius)) {
            let nanoseconds = took.as_secs_f64() * 1e9 / f64::from(ROWS);
            report(&format!("grid/{what}/{way}"), nanoseconds, "ns");
        }
    }
}
