//! Fills worlds of random schemas. Each pair of sizes is doubled in turn, since a product of two is
//! what a bound on each alone misses.

use crate::{ALONE, LIMIT, Voter, allocated, most_held};
use fastrand::Rng;
use worldkeep_logic::limits::Limits;
use worldkeep_logic::{Context, Description, Entry, Failure, LogLine, Logic};
use worldkeep_module::abi::Subject;
use worldkeep_schema::{
    CallId, Codec, Composite, Field, IndexDef, IndexKind, Schema, TableDef, TableId, Type,
};
use worldkeep_state::Transaction;

const TABLES: usize = 0;
const COLUMNS: usize = 1;
const FIELDS: usize = 2;
const ELEMENTS: usize = 3;
const INDEXES: usize = 4;
const NAME_LENGTH: usize = 5;
const TEXT_LENGTH: usize = 6;
const ROWS_OF_CALL: usize = 7;
type Sizes = [usize; 8];
/// With any two doubled, the schema is still small enough to be published.
const USUAL: Sizes = [14, 16, 16, 16, 3, 12, 40, 8];

fn name(random: &mut Rng, sizes: &Sizes) -> String {
    (0..sizes[NAME_LENGTH])
        .map(|_| random.lowercase())
        .collect()
}

fn scalar(random: &mut Rng) -> Type {
    let types = [Type::U8, Type::U32, Type::String, Type::Identity];
    random.choice(types).unwrap()
}

fn column_type(random: &mut Rng, sizes: &Sizes) -> Type {
    match random.u8(..8) {
        0 => Type::Option(scalar(random).into()),
        1 => Type::Array(Type::U32.into(), sizes[ELEMENTS]),
        2 | 3 => Type::Struct(Composite {
            name: name(random, sizes).to_uppercase(),
            fields: (0..sizes[FIELDS])
                .map(|_| Field::new(name(random, sizes), Type::U8))
                .collect(),
        }),
        _ => scalar(random),
    }
}

fn write_value(ty: &Type, random: &mut Rng, sizes: &Sizes, row: &mut Vec<u8>) {
    match ty {
        Type::U8 => row.push(random.u8(..)),
        Type::U32 => random.u32(..200).encode(row),
        Type::Identity => row.extend(random.u128(..).to_le_bytes()),
        Type::Option(_) if random.bool() => row.push(0),
        Type::Option(inner) => {
            row.push(1);
            write_value(inner, random, sizes, row);
        }
        Type::Array(inner, length) => {
            (0..*length).for_each(|_| write_value(inner, random, sizes, row))
        }
        Type::Struct(inner) => {
            (inner.fields.iter()).for_each(|it| write_value(&it.ty, random, sizes, row))
        }
        _ => {
            let length = random.usize(..sizes[TEXT_LENGTH]);
            String::from_iter((0..length).map(|_| random.lowercase())).encode(row);
        }
    }
}

/// Each call adds rows to random tables.
struct RandomGame {
    description: Description,
    sizes: Sizes,
    random: Rng,
}

impl RandomGame {
    fn new(sizes: Sizes, mut random: Rng) -> Self {
        let mut description = crate::game::MODULE.describe();
        let plain = description.schema.table_named("region").unwrap().clone();
        let table = |id| {
            let random = &mut random;
            let mut columns = vec![Field::new("id", Type::Identity)];
            for position in 0..sizes[COLUMNS] {
                let ty = match position < sizes[INDEXES] {
                    true => scalar(random),
                    false => column_type(random, &sizes),
                };
                columns.push(Field::new(name(random, &sizes), ty));
            }
            let index = |column| IndexDef {
                name: name(random, &sizes),
                columns: vec![column as u16],
                kind: random
                    .choice([IndexKind::Hash, IndexKind::Ordered])
                    .unwrap(),
                unique: false,
                grid: None,
            };
            TableDef {
                id: TableId(id as u16),
                indexes: (1..=sizes[INDEXES]).map(index).collect(),
                name: name(random, &sizes),
                columns,
                ..plain.clone()
            }
        };
        description.schema.tables = (0..sizes[TABLES]).map(table).collect();
        RandomGame {
            description,
            sizes,
            random,
        }
    }
}

impl Logic for RandomGame {
    fn invoke(
        &mut self,
        _: Entry,
        _: &Context,
        _: &[u8],
        transaction: &mut Transaction<'_>,
        _: &mut Vec<u8>,
    ) -> Result<(), Failure> {
        let schema = transaction.world().schema().clone();
        for _ in 0..self.sizes[ROWS_OF_CALL] {
            let (table, mut row) = (self.random.choice(&schema.tables).unwrap(), Vec::new());
            for column in &table.columns {
                write_value(&column.ty, &mut self.random, &self.sizes, &mut row);
            }
            let inserted = transaction.insert(table.id, &row);
            inserted.map_err(|error| Failure::Failed(error.to_string()))?;
        }
        Ok(())
    }

    fn description(&self) -> &Description {
        &self.description
    }

    fn convert(&mut self, _: u32, _: &[u8], _: &mut Vec<u8>) -> Result<(), String> {
        unreachable!("it has no conversions")
    }

    fn take_log(&mut self) -> Vec<LogLine> {
        Vec::new()
    }

    fn is_job(&self, _: CallId) -> bool {
        false
    }

    fn first_scan(&self) -> Option<Subject> {
        None
    }

    fn bind(&mut self, _: &Schema) {}

    fn limit_migrations(&mut self, _: Limits) {}

    fn reset(&mut self) {}

    fn set_apart(&mut self, _: bool) {}
}

/// Returns what the voter held at most, and what its world counted in the end.
fn fill(sizes: Sizes, seed: u64, calls_max: usize) -> (usize, usize) {
    let (before, mut voter) = (allocated(), Voter::new());
    voter.logic = Some(Box::new(RandomGame::new(sizes, Rng::with_seed(seed))));
    let admin = voter.open(0).unwrap();
    voter.publish(admin);
    let put = voter.call("put", (0u32, 0u32));
    for _ in 0..calls_max {
        voter.ask(admin, &put, 1, true);
        if voter.writer.memory_refusals().0 >= 100 {
            break;
        }
    }
    let counted = voter.committed.memory_bytes();
    (most_held(voter, before), counted)
}

#[test]
fn no_schema_with_two_sizes_doubled_holds_more_than_is_counted() {
    let _alone = ALONE.lock();
    let pairs = (0..USUAL.len()).flat_map(|first| (0..first).map(move |second| [first, second]));
    for (pair, seed) in pairs.zip(0..) {
        let mut sizes = USUAL;
        pair.iter().for_each(|&it| sizes[it] *= 2);
        let (held, counted) = fill(sizes, seed, 1);
        println!("{sizes:?}, empty: {held} held, {counted} counted");
        assert!(held <= counted + LIMIT / 32);
        let (held, counted) = fill(sizes, seed, 100_000);
        println!("{sizes:?}, full: {held} held, {counted} counted");
        assert!(counted >= LIMIT * 7 / 8 && held <= LIMIT * 9 / 8);
    }
}
