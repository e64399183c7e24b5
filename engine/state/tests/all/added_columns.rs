//! A world whose added and widened columns are filled in as it goes, against one whose rows are rewritten.

use crate::history::{ACCOUNTS, CALL, schema};
use fastrand::Rng;
use std::collections::BTreeSet;
use std::mem;
use worldkeep_schema::{
    Codec, Crossing, Field, Grid, Identity, IndexDef, IndexKind, Outcome, RequestId, Schema,
    StreamId, TableDef, Timestamp, Type,
};
use worldkeep_state::{
    Applied, Attachment, Cause, Fill, ImageChecker, ImageId, ImageLoader, Migration, Session,
    SessionStatus, Table, Transaction, Undo, WiderColumn, World,
};

const KEYS: u32 = 900;
const STREAM: StreamId = StreamId(1);

struct Primary {
    world: World,
    undo: Undo,
    batch: Vec<u8>,
    rewrites: bool,
    /// A widening ends all fills, so some worlds have none.
    widens: bool,
}

/// Values are few, so that rows often have a column's fill, or come back to it.
fn value(rng: &mut Rng, ty: &Type) -> Vec<u8> {
    match ty {
        Type::U8 => vec![rng.u8(..2) * 200],
        Type::U32 => (rng.u32(..3) * 100).to_bytes(),
        Type::String => "x".repeat(rng.usize(..4) * 7).to_bytes(),
        Type::I64 => rng.i64(-1..2).wrapping_mul(1 << 40).to_bytes(),
        Type::Option(inner) if rng.bool() => [vec![1], value(rng, inner)].concat(),
        Type::Option(_) => vec![0],
        _ => Vec::new(),
    }
}

/// Returns all that it has read.
fn work_at_random(rng: &mut Rng, transaction: &mut Transaction<'_>, count: u32) -> Vec<Vec<u8>> {
    let def = transaction.world().table(ACCOUNTS).unwrap().def().clone();
    let mut seen = Vec::new();
    for _ in 0..count {
        let (key, table) = (
            rng.u32(..KEYS).to_bytes(),
            transaction.world().table(ACCOUNTS).unwrap(),
        );
        let old = table.get(&key);
        let values = def
            .columns
            .iter()
            .enumerate()
            .map(|(position, column)| match old {
                _ if def.key == [position as u16] => key.clone(),
                Some(old) if rng.bool() => table.layout().column(old, position).to_vec(),
                _ => value(rng, &column.ty),
            });
        let row = Vec::from_iter(values.flatten());
        seen.extend(old.map(<[u8]>::to_vec));
        match rng.u8(..6) {
            0 => _ = transaction.delete(ACCOUNTS, &key).unwrap(),
            1 => {}
            _ => transaction.upsert(ACCOUNTS, &row).unwrap(),
        }
    }
    seen
}

/// A third of the time, up to two columns get wider, be they indexed or not.
fn wider_columns(rng: &mut Rng, old: &Schema) -> Vec<WiderColumn> {
    let def = &old.tables[0];
    let widen = |ty: &Type| match ty {
        Type::U8 => Some(Type::U32),
        Type::U32 => Some(Type::I64),
        Type::I64 | Type::String => Some(Type::Option(Box::new(ty.clone()))),
        Type::Option(inner) if **inner == Type::U8 => Some(Type::Option(Box::new(Type::I64))),
        _ => None,
    };
    let count = 2 * usize::from(rng.u8(..3) == 0);
    let mut columns = rng.choose_multiple(0..def.columns.len() as u16, count);
    columns.sort_unstable();
    let wider = columns.into_iter().filter_map(|column| {
        let ty = widen(&def.columns[usize::from(column)].ty)?;
        // A publish rewrites a table in which an axis stops being a number.
        let is_axis = (def.grid_index()).is_some_and(|it| it.columns.contains(&column));
        (def.key != [column] && (!is_axis || Grid::takes(&ty)))
            .then_some(WiderColumn { column, ty })
    });
    wider.collect()
}

/// Also adds up to two columns anywhere, and now and then changes an index.
fn next_schema(rng: &mut Rng, old: &Schema, widens: bool) -> (Schema, Vec<WiderColumn>, Vec<Fill>) {
    let (mut schema, mut fills) = (old.clone(), Vec::<Fill>::new());
    let (def, wider) = (&mut schema.tables[0], wider_columns(rng, old));
    let wider = if widens { wider } else { Vec::new() };
    *def = WiderColumn::apply_all(&wider, def).unwrap();
    for _ in 0..rng.u8(..3) {
        let types = [
            Type::U8,
            Type::U32,
            Type::String,
            Type::Option(Box::new(Type::U8)),
            Type::unit(),
        ];
        let (ty, column) = (
            rng.choice(types).unwrap(),
            rng.u16(..=def.columns.len() as u16),
        );
        let indexed = def.indexes.iter_mut().flat_map(|it| &mut it.columns);
        let positions =
            (def.key.iter_mut().chain(indexed)).chain(fills.iter_mut().map(|it| &mut it.column));
        positions.for_each(|it| *it += u16::from(*it >= column));
        let value = value(rng, &ty);
        fills.push(Fill { column, value });
        (def.columns).insert(
            column.into(),
            Field::new(format!("c{}", def.columns.len()), ty),
        );
    }
    if rng.u8(..3) == 0 {
        def.indexes.truncate(2);
        def.indexes.insert(
            0,
            IndexDef {
                name: format!("i{}", rng.u32(..)),
                columns: vec![rng.u16(..def.columns.len() as u16)],
                kind: rng.choice([IndexKind::Hash, IndexKind::Ordered]).unwrap(),
                unique: false,
                grid: None,
            },
        );
    }
    change_grid(rng, def);
    fills.sort_by_key(|fill| fill.column);
    (schema, wider, fills)
}

/// Now and then adds a grid, or replaces it.
fn change_grid(rng: &mut Rng, def: &mut TableDef) {
    let all = 0..def.columns.len() as u16;
    let numbers = Vec::from_iter(all.filter(|&it| Grid::takes(&def.columns[usize::from(it)].ty)));
    let is_new = rng.u8(..3) == 0 && numbers.len() > 1;
    def.indexes.retain(|it| it.grid.is_none() || !is_new);
    def.indexes.extend(is_new.then(|| IndexDef {
        name: "grid".into(),
        columns: rng.choose_multiple(numbers, 2),
        kind: IndexKind::Hash,
        unique: false,
        grid: Some(Grid::new(2, rng.choice([64.0, 150.0]).unwrap())),
    }));
}

/// Each row of the first one's cell must be found there, and no other.
fn check_grid(table: &Table, position: usize, grid: Grid) {
    let cell = |row: &[u8]| {
        let axes = table.def().indexes[position].columns.iter();
        let cells = axes.map(|&it| grid.cell_at(table.layout().coordinate(row, it)));
        Vec::from_iter(cells.flat_map(|it| it.to_bytes()))
    };
    let key = table.rows().next().map(cell).unwrap_or_default();
    let expected = BTreeSet::from_iter(table.rows().filter(|it| cell(it) == key));
    assert_eq!(BTreeSet::from_iter(table.lookup(position, &key)), expected);
}

impl Primary {
    fn new(seed: u64, rewrites: bool) -> Self {
        let mut schema = schema();
        schema.tables[0].indexes[0].unique = false;
        let (world, undo, batch) = (World::with_schema(schema), Undo::default(), Vec::new());
        let mut primary = Primary {
            world,
            undo,
            batch,
            rewrites,
            widens: !seed.is_multiple_of(4),
        };
        primary.record(&Cause::Session(Session {
            stream: STREAM,
            owner: Identity([0; 16]),
            admin: true,
            presence: false,
            epoch: 1,
            attachment: Attachment {
                node_boot: 1,
                connection: 1,
            },
            status: SessionStatus::Attached,
        }));
        primary.call(&mut Rng::with_seed(seed), 2 * KEYS);
        primary.undo.clear();
        primary.batch.clear();
        primary
    }

    fn record(&mut self, cause: &Cause<'_>) {
        self.world.record(cause, &mut self.undo, &mut self.batch);
    }

    fn call(&mut self, rng: &mut Rng, count: u32) -> Vec<Vec<u8>> {
        let mut transaction = self.world.begin(&mut self.undo);
        let seen = work_at_random(rng, &mut transaction, count);
        transaction.commit(&Cause::Timer(CALL), &mut self.batch);
        seen
    }

    /// Returns all that it has read.
    fn step(&mut self, rng: &mut Rng) -> Vec<Vec<u8>> {
        match rng.u8(..8) {
            0 => self.record(&Cause::Time(Timestamp(1))),
            1..4 => return self.publish(rng, |_| {}),
            _ => return self.call(rng, 40),
        }
        Vec::new()
    }

    /// Takes some of the steps, with calls between them. Returns all that those have read.
    fn survey(&mut self, rng: &mut Rng, wider: &[WiderColumn]) -> Vec<Vec<u8>> {
        let mut seen = Vec::new();
        for steps_left in (rng.u32(1..6)..5).rev().filter(|_| !wider.is_empty()) {
            let (table, wider) = (ACCOUNTS, wider.to_vec());
            self.record(&Cause::Survey {
                table,
                wider,
                steps_left,
            });
            seen.extend(self.call(rng, 40));
        }
        seen
    }

    fn publish(&mut self, rng: &mut Rng, spoil: impl FnOnce(&mut Vec<u8>)) -> Vec<Vec<u8>> {
        let (schema, wider, fills) = next_schema(rng, self.world.schema(), self.widens);
        self.record(&Cause::Piece(b"module"));
        self.record(&Cause::Stage);
        let mut seen = self.survey(rng, &wider);
        let (mut migration, table) = (Migration::new(&schema), self.world.table(ACCOUNTS).unwrap());
        if self.rewrites {
            migration.rewrite(ACCOUNTS, table.len());
            for row in table.rows() {
                let mut values = Vec::from_iter(table.layout().split(row).map(<[u8]>::to_vec));
                for WiderColumn { column, ty } in &wider {
                    let (at, crossing) = (usize::from(*column), Crossing::Reading(&[]));
                    let recode = crossing.recode(table.layout().column_type(at), ty);
                    values[at] = recode.unwrap().convert(&values[at]).unwrap();
                }
                (fills.iter()).for_each(|it| values.insert(it.column.into(), it.value.clone()));
                migration.push_row(&values.concat());
            }
        } else {
            migration.change_in_place(table, wider, fills);
        }
        let migrated = self
            .world
            .migrate(migration, &mut self.undo, |transaction| {
                seen.extend(work_at_random(rng, transaction, 20));
                (rng.u8(..4) > 0).then_some(()).ok_or("no".into())
            });
        let Ok(mut bytes) = migrated.inspect_err(|problem| assert_eq!(problem, "no")) else {
            return seen;
        };
        spoil(&mut bytes);
        self.record(&Cause::Piece(&bytes));
        let sequence = self.world.stream(STREAM).unwrap().next_sequence();
        let transaction = self.world.begin(&mut self.undo);
        let (offset, value) = (transaction.offset(), Vec::new());
        let cause = Cause::Publish {
            request: RequestId {
                stream: STREAM,
                sequence,
            },
            acknowledged: sequence - 1,
            outcome: &Outcome::Committed { offset, value }.to_bytes(),
        };
        transaction.commit(&cause, &mut self.batch);
        seen
    }
}

/// The rows, also through each index, and the size. It reads a copy, which leaves the rows unfilled.
fn contents(world: &World) -> (Vec<Vec<Vec<u8>>>, usize) {
    let table = world.table(ACCOUNTS).unwrap().clone();
    let sorted = |rows: &mut dyn Iterator<Item = &[u8]>| {
        let mut rows = Vec::from_iter(rows.map(<[u8]>::to_vec));
        rows.sort();
        rows
    };
    let found = table
        .def()
        .indexes
        .iter()
        .enumerate()
        .map(|(position, index)| {
            index.grid.inspect(|&it| check_grid(&table, position, it));
            let ty = table.layout().column_type(index.columns[0].into());
            sorted(&mut table.lookup(position, &value(&mut Rng::with_seed(world.offset().0), ty)))
        });
    let mut all = Vec::from_iter(found);
    all.push(sorted(&mut table.rows()));
    (
        all,
        table.size_bytes() - table.index_bytes() + table.row_bytes(),
    )
}

/// An image that is being read, and the world as it was at its start.
struct OpenImage(ImageId, World, ImageLoader, ImageChecker);

/// Returns how many have ended.
fn read_images(rng: &mut Rng, world: &mut World, open: &mut Vec<OpenImage>) -> usize {
    if rng.u8(..6) == 0 {
        open.push(OpenImage(
            world.begin_image(),
            world.clone(),
            Default::default(),
            Default::default(),
        ));
    }
    let ended = open.extract_if(.., |OpenImage(id, _, loader, checker)| {
        let chunk = world.image_slice(*id, rng.usize(..8000)).unwrap();
        loader.push(&chunk).and(checker.push(&chunk)).unwrap();
        loader.is_complete()
    });
    let ended = Vec::from_iter(ended);
    let count = ended.len();
    for OpenImage(_, expected, loader, _) in ended {
        assert!(contents(&loader.finish().unwrap()) == contents(&expected));
    }
    count
}

#[test]
fn every_reader_finds_what_it_would_in_rewritten_rows() {
    let (mut images_read, mut most_fills) = (0, 0);
    for seed in 0..30 {
        let mut rng = Rng::with_seed(seed);
        let mut pair = [false, true].map(|rewrites| Primary::new(seed, rewrites));
        let mut standbys = pair.each_ref().map(|it| it.world.clone());
        let mut images = [Vec::new(), Vec::new()];
        for _ in 0..60 {
            let step = rng.u64(..);
            let [filled, rewritten] = pair.each_mut().map(|it| it.step(&mut Rng::with_seed(step)));
            assert_eq!(filled, rewritten, "seed {seed}");
            match rng.u8(..6) {
                0 => pair.iter_mut().for_each(|it| {
                    it.world.undo(&mut it.undo);
                    it.batch.clear();
                }),
                1 | 2 => {
                    let [filled, rewritten] = [0, 1].map(|side| {
                        let (batch, mut applied) =
                            (mem::take(&mut pair[side].batch), Applied::default());
                        pair[side].undo.clear();
                        standbys[side].apply_batch(&batch, &mut applied).unwrap();
                        assert_eq!(standbys[side].checksum(), pair[side].world.checksum());
                        applied
                    });
                    assert!(filled.changes().eq(rewritten.changes()), "seed {seed}");
                    assert_eq!(filled.published, rewritten.published);
                    assert!(
                        contents(&standbys[0]) == contents(&standbys[1]),
                        "seed {seed}"
                    );
                }
                3 if images[1].is_empty() => {
                    standbys[0] = ImageLoader::load(standbys[0].image()).unwrap()
                }
                _ => {}
            }
            assert!(
                contents(&pair[0].world) == contents(&pair[1].world),
                "seed {seed}"
            );
            for (world, open) in [&mut pair[0].world, &mut standbys[0]]
                .into_iter()
                .zip(&mut images)
            {
                images_read += read_images(&mut rng, world, open);
            }
        }
        most_fills = most_fills.max(standbys[0].table(ACCOUNTS).unwrap().fills().len());
    }
    assert!(
        images_read > 100 && most_fills > 8,
        "{images_read}, {most_fills}"
    );
}

#[test]
fn spoiled_fills_are_refused_or_give_a_sound_world() {
    let (mut rng, mut primary, mut refused) = (Rng::with_seed(1), Primary::new(1, false), 0);
    let start = primary.world.clone();
    for seed in 0..1500 {
        let (schema, ..) = next_schema(&mut Rng::with_seed(seed), start.schema(), true);
        primary.batch.clear();
        primary.publish(&mut Rng::with_seed(seed), |bytes| {
            bytes[schema.to_bytes().len() + rng.usize(..14)] = rng.u8(..) >> rng.u8(..8);
        });
        let mut world = start.clone();
        match world.apply_batch(&primary.batch, &mut Applied::default()) {
            Ok(()) => {
                assert!(contents(&ImageLoader::load(world.image()).unwrap()) == contents(&world))
            }
            Err(_) => refused += 1,
        }
        let mut image = Vec::from_iter(primary.world.image().map(|chunk| chunk.to_vec()));
        if let Some(fills) = image.iter_mut().find(|chunk| chunk[0] == 21) {
            *rng.choice(&mut fills[1..]).unwrap() ^= 1 << rng.u8(..8);
            let mut checker = ImageChecker::default();
            assert!(image.iter().any(|chunk| checker.push(chunk).is_err()));
            assert!(ImageLoader::load(image).is_err());
        }
        primary.world.undo(&mut primary.undo);
    }
    assert!(refused > 500, "only {refused} were refused");
}

#[test]
fn the_checksum_tells_which_added_column_holds_a_value() {
    let mut def = schema().tables.swap_remove(0);
    def.columns = ["id", "gold", "gems"]
        .map(|it| Field::new(it, Type::U32))
        .into();
    def.indexes.clear();
    let mut table = worldkeep_state::Table::new(def);
    assert!(
        table.load_fills(
            [1, 2]
                .map(|column| Fill {
                    column,
                    value: vec![0]
                })
                .into()
        )
    );
    let mut seen = std::collections::BTreeSet::new();
    for row in (1..70_000u32).flat_map(|it| [(0u32, it, 0u32), (0, 0, it)]) {
        let slot = table.insert(&row.to_bytes());
        assert!(seen.insert(table.checksum()), "{row:?}");
        table.remove(slot);
    }
}
