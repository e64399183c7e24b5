//! Whatever a publish does to columns, a cache has what a node that has just started would give it.
//!
//! Queries name columns as any release has, and columns are renamed, converted, widened, added and dropped.

use super::seeds;
use crate::stage::{Stage, Writes, connection};
use crate::tables::{encode, schema, table};
use fastrand::Rng;
use worldkeep_protocol::{Query, QueryId};
use worldkeep_schema::{Field, Grid, IndexDef, IndexKind, Schema, Type, Value};
use worldkeep_state::Migration;

const TABLES: [&str; 2] = ["hero", "orc"];
/// Both tables draw on these, so that a new column can take a name from the other.
const NAMES: [&str; 8] = [
    "gold", "level", "rank", "zone", "hp", "mana", "power", "luck",
];
const ROWS: u32 = 12;
const CLIENTS: u32 = 12;
const FIRST_CLIENT: u32 = 10;

#[derive(Clone)]
struct Column {
    field: Field,
    values: Vec<u32>,
}

#[derive(Clone)]
struct Game {
    /// Besides the key.
    tables: [Vec<Column>; 2],
    /// Of a grid on the orcs' first two columns.
    cell_size: Option<f64>,
}

fn values(rng: &mut Rng) -> Vec<u32> {
    Vec::from_iter((0..ROWS).map(|_| rng.u32(..10)))
}

impl Game {
    fn new(rng: &mut Rng) -> Game {
        let mut game = Game {
            tables: Default::default(),
            cell_size: rng.bool().then_some(2.0),
        };
        (0..6).for_each(|n| game.add_column(rng, n % 2));
        game
    }

    fn free_name(&self, rng: &mut Rng, at: usize) -> Option<&'static str> {
        let fields = self.tables[at].iter().map(|it| &it.field);
        let taken = Vec::from_iter(fields.flat_map(|it| it.was.iter().chain([&it.name])));
        let free = (NAMES.into_iter()).filter(|name| !taken.iter().any(|it| it == name));
        rng.choice(Vec::from_iter(free))
    }

    fn add_column(&mut self, rng: &mut Rng, at: usize) {
        if let Some(name) = self.free_name(rng, at) {
            let (field, values) = (Field::new(name, Type::U32), values(rng));
            let position = rng.usize(..=self.tables[at].len());
            self.tables[at].insert(position, Column { field, values });
        }
    }

    fn schema(&self) -> Schema {
        let mut tables = [0, 1].map(|at| {
            let mut table = table(TABLES[at], &[("id", Type::U32)]);
            (table.0.columns).extend(self.tables[at].iter().map(|it| it.field.clone()));
            table
        });
        tables[1]
            .0
            .indexes
            .extend(self.cell_size.map(|size| IndexDef {
                name: "by_place".into(),
                columns: vec![1, 2],
                kind: IndexKind::Hash,
                unique: false,
                grid: Some(Grid::new(2, size)),
            }));
        schema(tables)
    }

    fn row(&self, at: usize, id: u32) -> Vec<Value> {
        let columns = self.tables[at].iter().map(|it| match it.field.ty {
            Type::U32 => it.values[id as usize].into(),
            _ => f64::from(it.values[id as usize]).into(),
        });
        [id.into()].into_iter().chain(columns).collect()
    }

    fn write(&mut self, rng: &mut Rng, writes: &mut Writes) {
        let (at, id) = (rng.usize(..2), rng.u32(..ROWS));
        let column = rng.usize(..self.tables[at].len());
        self.tables[at][column].values[id as usize] = rng.u32(..10);
        writes.put(TABLES[at], self.row(at, id));
    }

    fn release(&mut self, rng: &mut Rng) -> Migration {
        let (before, at) = (self.clone(), rng.usize(..2));
        let (name, position) = (self.free_name(rng, at), rng.usize(..self.tables[at].len()));
        let (count, column) = (self.tables[at].len(), &mut self.tables[at][position]);
        let mut is_rewritten = true;
        match (rng.u8(..8), name) {
            (0..3, Some(name)) => {
                column.field.was = Some(std::mem::replace(&mut column.field.name, name.into()));
                is_rewritten = false;
            }
            (3, _) => column.field.ty = Type::F64,
            (4, _) => self.add_column(rng, at),
            (5, _) if count > 2 => drop(self.tables[at].remove(position)),
            (6, _) => {
                self.cell_size = rng.choice([None, Some(2.0), Some(5.0)]).unwrap();
                is_rewritten = false;
            }
            _ => column.values = values(rng),
        }
        let schema = self.schema();
        let (table, mut migration) = (&schema.tables[at], Migration::new(&schema));
        if is_rewritten {
            let is_kept = |new: &&Column| {
                let mut old = before.tables[at].iter();
                old.any(|it| (&it.field, &it.values) == (&new.field, &new.values))
            };
            let kept = (self.tables[at].iter().filter(is_kept)).map(|it| it.field.name.clone());
            migration.keep_columns(table.id, kept.chain(["id".into()]).collect());
            migration.rewrite(table.id, ROWS as usize);
            (0..ROWS).for_each(|id| migration.push_row(&encode(table, &self.row(at, id))));
        }
        migration
    }

    /// The present or the former name of one of a table's columns.
    fn name(&self, rng: &mut Rng, at: usize, position: Option<usize>) -> String {
        let position = position.unwrap_or(rng.usize(..self.tables[at].len()));
        let field = &self.tables[at][position].field;
        let name = field.was.as_ref().filter(|_| rng.u8(..4) > 0);
        format!("\"{}\"", name.unwrap_or(&field.name))
    }

    fn query(&self, rng: &mut Rng) -> Query {
        let [hero, shown, orc] = [0, 0, 1].map(|at| self.name(rng, at, None));
        let [x, y] = [0, 1].map(|axis| self.name(rng, 1, Some(axis)));
        let text = match rng.u8(..8) {
            0 => format!("SELECT id FROM hero WHERE {hero} < 5"),
            1 => format!("SELECT {shown} FROM hero WHERE {hero} > 3"),
            2 => format!("SELECT id FROM hero ORDER BY {hero}, id LIMIT 4"),
            3 => format!("SELECT COUNT(*) FROM hero WHERE {hero} >= 5"),
            4 => format!("SELECT id FROM hero WHERE id IN (SELECT {orc} FROM orc)"),
            5 => format!(
                "SELECT h.id FROM hero h JOIN orc o ON h.{hero} < o.{orc} / 2 WHERE o.id = 1"
            ),
            6 => format!("SELECT id FROM orc WHERE NEAR(({x}, {y}), (4, 4), 1)"),
            _ => format!(
                "SELECT h.id FROM hero h WHERE EXISTS (SELECT 1 FROM orc o WHERE o.id = h.id AND {hero} < 5)"
            ),
        };
        Query {
            list: Some(0),
            ..Query::new(text)
        }
    }
}

/// Returns how many caches outlasted a publish without a snapshot.
fn play(seed: u64) -> usize {
    let rng = &mut Rng::with_seed(seed);
    let mut game = Game::new(rng);
    let mut stage = Stage::new(game.schema());
    (0..2).for_each(|at| stage.fill(TABLES[at], ROWS, |id| game.row(at, id)));
    let (mut queries, mut kept) = (vec![Vec::new(); CLIENTS as usize], 0);
    for turn in 0..12 {
        for (client, own) in (FIRST_CLIENT..).zip(&mut queries) {
            if turn == 0 || rng.u8(..3) == 0 {
                *own = vec![(QueryId(0), game.query(rng))];
                stage.disconnect(client);
                stage.connect(client, own);
            }
        }
        let migration = game.release(rng);
        stage.publish(migration, |writes| game.write(rng, writes));
        kept += stage.catch_up();
        let mut fresh = stage.afresh();
        for (client, own) in (FIRST_CLIENT..).zip(&mut queries) {
            if stage.views.is_behind(connection(client)) {
                stage.settle(client, |_| {});
            }
            let is_served = |stage: &Stage| !stage.caches[&client].shapes.is_empty();
            // A query that has been suspended stays so until it is restored, which is not played here.
            if is_served(&stage) {
                fresh.connect(client, own);
                let [rows, expected] = [&stage, &fresh].map(|it| it.caches[&client].rows());
                assert_eq!(rows, expected, "seed {seed}, turn {turn}: {own:?}");
            }
        }
    }
    kept
}

#[test]
fn a_cache_is_that_of_a_fresh_node_whatever_names_its_query_has_for_the_columns() {
    let seeds = seeds(200);
    let count = seeds.clone().count();
    assert!(seeds.map(play).sum::<usize>() > 10 * count);
}
