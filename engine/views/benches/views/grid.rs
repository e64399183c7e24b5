//! Players who each watch the players and monsters around them: through cells that the game keeps by hand,
//! and through a grid. All ways play the same steps.

use crate::tables::{schema, table};
use crate::{Bench, numbered, report, report_time, row};
use fastrand::Rng;
use std::time::Duration;
use worldkeep_protocol::Query;
use worldkeep_schema::{Type, Value};

const PLAYERS: u32 = 3000;
const MONSTERS: u32 = 20_000;
const CELL_SIZE: f32 = 64.0;
const SIDE: f32 = 40.0 * CELL_SIZE;
/// About one step in eight leads to another cell.
const STEP: f32 = CELL_SIZE / 8.0;
const BATCH: u32 = 100;
const BY_HAND: &str = "t.cell_x BETWEEN me.cell_x - 1 AND me.cell_x + 1 \
                       AND t.cell_y BETWEEN me.cell_y - 1 AND me.cell_y + 1";
const NEAR: &str = "NEAR((t.x, t.y), (me.x, me.y), 64)";
/// Of the same area as nine cells.
const BOX: &str = "t.x BETWEEN me.x - 96 AND me.x + 96 AND t.y BETWEEN me.y - 96 AND me.y + 96";

#[derive(Clone, Copy, PartialEq)]
enum Index {
    Cells,
    Grid,
    Ordered,
}

pub fn run() {
    for _ in 0..3 {
        play("by_hand", Index::Cells, BY_HAND, 40);
        play("near", Index::Grid, NEAR, 40);
    }
    play("exact_box", Index::Grid, BOX, 3);
    play("exact_box_without_grid", Index::Ordered, BOX, 3);
}

fn values(index: Index, id: u32, [x, y]: [f32; 2]) -> Vec<Value> {
    let cells = [x, y].map(|it| Value::from((it / CELL_SIZE).floor() as i64));
    let mut values = row![id, f64::from(x), f64::from(y)];
    values.extend(cells.into_iter().filter(|_| index == Index::Cells));
    values
}

/// In a round, each player takes a step in a commit of its own, and a tick moves as many monsters.
fn play(name: &str, index: Index, condition: &str, rounds: u32) {
    let columns = [
        ("id", Type::U32),
        ("x", Type::F32),
        ("y", Type::F32),
        ("cell_x", Type::I16),
        ("cell_y", Type::I16),
    ];
    let tables = ["player", "monster"].map(|name| match index {
        Index::Cells => table(name, &columns).hashed("cell_x cell_y"),
        Index::Grid => table(name, &columns[..3]).grid("x y", 2, CELL_SIZE.into()),
        Index::Ordered => table(name, &columns[..3]).ordered("x"),
    });
    let mut rng = Rng::with_seed(1);
    let mut places =
        Vec::from_iter((0..PLAYERS + MONSTERS).map(|_| [(); 2].map(|()| rng.f32() * SIDE)));
    let mut step = |id: u32| {
        let place = &mut places[id as usize];
        *place = place.map(|it| it + (2.0 * rng.f32() - 1.0) * STEP);
        let table = if id < PLAYERS { "player" } else { "monster" };
        (table, values(index, id, *place))
    };
    let mut bench = Bench::new(schema(tables), (0..PLAYERS + MONSTERS).map(&mut step));
    let mut login_time = Duration::ZERO;
    for me in 0..PLAYERS {
        let around = |table| {
            format!("SELECT t.* FROM {table} t JOIN player me ON {condition} WHERE me.id = :me")
        };
        let queries = ["player", "monster"].map(|it| Query::new(around(it)).bind("me", me));
        login_time += bench.subscribe(me, numbered(queries));
    }
    let (mut step_time, mut tick_time) = (Duration::ZERO, Duration::ZERO);
    let mut monsters = (PLAYERS..PLAYERS + MONSTERS).cycle();
    for first in (0..rounds).flat_map(|_| (0..PLAYERS).step_by(BATCH as usize)) {
        let batch = bench.batch((first..first + BATCH).map(&mut step));
        step_time += bench.apply(&batch, true);
        let tick = bench.tick(monsters.by_ref().take(BATCH as usize).map(&mut step));
        tick_time += bench.apply(&tick, true);
        assert_eq!(bench.views.take_evicted(), []);
    }
    let steps = rounds * PLAYERS;
    report_time(&format!("grid/{name}/login"), login_time / PLAYERS);
    report_time(&format!("grid/{name}/step"), step_time / steps);
    report_time(&format!("grid/{name}/ticks_row"), tick_time / steps);
    let deliveries = bench.deliveries as f64 / f64::from(steps);
    report(&format!("grid/{name}/deliveries"), deliveries, "a step");
}
