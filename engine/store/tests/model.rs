//! Compares a table with a plain map under random writes.

use fastrand::Rng;
use std::collections::BTreeMap;
use std::ops::{Bound, RangeBounds};
use worldkeep_schema::{
    Codec, ColumnMask, Field, IndexDef, IndexKind, Reader, TableDef, TableId, TableKind, Type,
    Visibility, write_bytes,
};
use worldkeep_store::{CaptureId, Fill, LoadError, SlotId, SlotIndex, Store, Table, parallel};

/// A name, the key, a group and a score. The key does not lead, and names make some rows long.
type Row = (String, u32, u8, i32);
type Model = BTreeMap<u32, Row>;

const BY_GROUP: usize = 0;
const BY_NAME: usize = 1;
const BY_GROUP_AND_SCORE: usize = 2;

fn index(name: &str, columns: &[u16], kind: IndexKind, unique: bool) -> IndexDef {
    IndexDef {
        name: name.into(),
        columns: columns.into(),
        kind,
        unique,
        grid: None,
    }
}

fn def(id: u16) -> TableDef {
    let columns = [
        ("name", Type::String),
        ("id", Type::U32),
        ("group", Type::U8),
        ("score", Type::I32),
    ];
    TableDef {
        id: TableId(id),
        name: "player".into(),
        kind: TableKind::Rows,
        columns: columns.map(|(name, ty)| Field::new(name, ty)).into(),
        key: vec![1],
        indexes: vec![
            index("group", &[2], IndexKind::Hash, false),
            index("name", &[0], IndexKind::Hash, true),
            index("ranking", &[2, 3], IndexKind::Ordered, false),
        ],
        visibility: Visibility::Public,
        gone: Vec::new(),
    }
}

fn random_row(rng: &mut Rng, keys: u32) -> Row {
    let name = rng.u32(..keys).to_string().repeat(rng.usize(1..12));
    (name, rng.u32(..keys), rng.u8(252..), rng.i32(-300..300))
}

fn write_at_random(rng: &mut Rng, keys: u32, table: &mut Table, model: &mut Model) {
    let row = random_row(rng, keys);
    let bytes = row.to_bytes();
    let slot = table.find(&row.1.to_bytes());
    assert_eq!(
        slot.map(|slot| decode(table.row(slot))).as_ref(),
        model.get(&row.1)
    );
    match slot {
        Some(slot) if rng.u8(..3) == 0 => {
            table.remove(slot);
            model.remove(&row.1);
            return;
        }
        Some(slot) => table.replace(
            slot,
            &bytes,
            table.layout().changed(table.row(slot), &bytes),
        ),
        None => _ = table.insert(&bytes),
    }
    model.insert(row.1, row);
}

fn decode(row: &[u8]) -> Row {
    Row::from_bytes(row).unwrap()
}

fn by_key<'a>(rows: impl Iterator<Item = &'a [u8]>) -> Vec<Row> {
    let mut rows: Vec<Row> = rows.map(decode).collect();
    rows.sort_by_key(|row| row.1);
    rows
}

fn matching(model: &Model, test: impl Fn(&Row) -> bool) -> Vec<Row> {
    model.values().filter(|row| test(row)).cloned().collect()
}

fn random_bound(rng: &mut Rng) -> Bound<(u8, i32)> {
    let value = (rng.u8(252..), rng.i32(-300..300));
    [
        Bound::Included(value),
        Bound::Excluded(value),
        Bound::Unbounded,
    ][rng.usize(..3)]
}

fn check_reads(rng: &mut Rng, keys: u32, table: &Table, model: &Model) {
    let probe = random_row(rng, keys);
    assert_eq!(table.len(), model.len());
    let group = matching(model, |row| row.2 == probe.2);
    assert_eq!(by_key(table.lookup(BY_GROUP, &[probe.2])), group);
    assert_eq!(by_key(table.lookup(BY_GROUP_AND_SCORE, &[probe.2])), group);

    let namesakes = matching(model, |row| row.0 == probe.0);
    let found = table
        .lookup(BY_NAME, &probe.0.to_bytes())
        .next()
        .map(decode);
    assert!(found.map_or(namesakes.is_empty(), |row| namesakes.contains(&row)));
    if namesakes.len() < 2 {
        let conflict = table.conflict(&probe.to_bytes(), ColumnMask(u128::MAX), &mut Vec::new());
        assert_eq!(
            conflict.is_some(),
            namesakes.iter().any(|row| row.1 != probe.1)
        );
    }

    let bounds = (random_bound(rng), random_bound(rng));
    let mut expected = matching(model, |row| bounds.contains(&(row.2, row.3)));
    expected.sort_by_key(|row| (row.2, row.3, row.1));
    let [lower, upper] = [bounds.0, bounds.1].map(|bound| {
        bound.map(|values| {
            let mut key = Vec::new();
            table
                .write_sort_key(BY_GROUP_AND_SCORE, &values.to_bytes(), &mut key)
                .unwrap();
            key
        })
    });
    let (lower, upper) = (
        lower.as_ref().map(Vec::as_slice),
        upper.as_ref().map(Vec::as_slice),
    );
    let rows = table.range(BY_GROUP_AND_SCORE, lower, upper);
    assert_eq!(rows.clone().map(decode).collect::<Vec<_>>(), expected);
    assert!(rows.rev().map(decode).eq(expected.into_iter().rev()));
}

#[test]
fn every_read_matches_the_model() {
    for seed in 0..20 {
        let (mut rng, mut table, mut model) =
            (Rng::with_seed(seed), Table::new(def(1)), Model::new());
        let keys = rng.u32(2..300);
        for _ in 0..1000 {
            write_at_random(&mut rng, keys, &mut table, &mut model);
            check_reads(&mut rng, keys, &table, &model);
        }
    }
}

#[test]
fn a_table_of_many_pages_and_segments_matches_the_model() {
    let (mut rng, mut table, mut model) = (Rng::with_seed(1), Table::new(def(1)), Model::new());
    for _ in 0..400_000 {
        write_at_random(&mut rng, 200_000, &mut table, &mut model);
    }
    check_reads(&mut rng, 200_000, &table, &model);
    assert_eq!(by_key(table.rows()), matching(&model, |_| true));

    let mut rebuilt = Table::new(def(1));
    for row in model.values() {
        rebuilt.insert(&row.to_bytes());
    }
    assert_eq!(rebuilt.checksum(), table.checksum());
    rebuilt.remove(
        rebuilt
            .find(&model.keys().next().unwrap().to_bytes())
            .unwrap(),
    );
    assert_ne!(rebuilt.checksum(), table.checksum());
}

#[test]
fn overlapping_captures_each_see_their_own_instant() {
    let (mut rng, mut table, mut model) = (Rng::with_seed(2), Table::new(def(1)), Model::new());
    let (mut open, mut ended) = (Vec::new(), 0);
    for step in 0..60_000 {
        write_at_random(&mut rng, 2000, &mut table, &mut model);
        if step % 700 == 0 {
            table.begin_capture(CaptureId(step));
            open.push((CaptureId(step), matching(&model, |_| true), Vec::new()));
        }
        open.retain_mut(|(id, expected, bytes)| {
            if rng.u8(..20) > 0 || table.read_capture(*id, rng.usize(..400), bytes) {
                return true;
            }
            let mut reader = Reader::new(bytes);
            assert_eq!(
                by_key(std::iter::from_fn(|| reader.bytes().ok())),
                *expected
            );
            ended += 1;
            false
        });
    }
    assert!(ended > 50, "only {ended} captures ended");
}

#[test]
fn bytes_that_are_no_key_find_nothing() {
    let mut table = Table::new(def(1));
    table.insert(&("a".to_owned(), 300u32, 1u8, 0i32).to_bytes());
    let key = 300u32.to_bytes();
    assert!(table.get(&key).is_some());
    for bytes in [&[][..], &key[..1], &[key[0], key[1], 1], &[0xff; 40]] {
        assert_eq!(table.get(bytes), None);
        assert_eq!(table.lookup(BY_GROUP, bytes).count(), 0);
    }
    assert_eq!(table.lookup(BY_GROUP_AND_SCORE, &[1, 0xff]).count(), 0);
    let top = Bound::Excluded(&[0xff][..]);
    assert_eq!(table.range(BY_GROUP_AND_SCORE, top, top).count(), 0);
}

#[test]
fn redefining_builds_new_indexes_and_reports_duplicates() {
    let mut table = Table::new(TableDef {
        indexes: Vec::new(),
        ..def(1)
    });
    for (name, id) in [("a", 1u32), ("b", 2)] {
        table.insert(&(name.to_owned(), id, 7u8, 0i32).to_bytes());
    }
    assert_eq!(table.redefine(def(1)), None);
    assert_eq!(table.lookup(BY_GROUP, &[7]).count(), 2);
    for kind in [IndexKind::Hash, IndexKind::Ordered] {
        let indexes = vec![index("one_each", &[2], kind, true)];
        assert_eq!(
            table.redefine(TableDef { indexes, ..def(1) }),
            Some("one_each".into())
        );
    }
}

#[test]
fn a_store_finds_tables_after_removals() {
    let mut store = Store::default();
    [3, 900, 0]
        .into_iter()
        .for_each(|id| store.add(Table::new(def(id))));
    assert!(store.remove(TableId(3)).is_some() && store.remove(TableId(3)).is_none());
    let found = [0, 3, 900, 901].map(|id| store.table(TableId(id)).map(|table| table.def().id.0));
    assert_eq!(found, [Some(0), None, Some(900), None]);
}

#[test]
fn indexes_that_catch_up_end_as_if_they_had_never_waited() {
    let mut sides = [(); 2].map(|()| (Rng::with_seed(5), Table::new(def(0)), Model::new()));
    for writes in 0..300 {
        assert!(sides[1].1.postpone_indexing() && !sides[1].1.postpone_indexing());
        for (rng, table, model) in &mut sides {
            (0..writes).for_each(|_| write_at_random(rng, 40, table, model));
            table.catch_up();
            check_reads(rng, 40, table, model);
        }
        let [eager, postponed] = sides.each_ref().map(|side| side.1.lookup(BY_GROUP, &[253]));
        assert!(eager.eq(postponed));
    }
}

/// Keys with many slots overflow their buckets, into each other's and around the end.
#[test]
fn a_slot_index_finds_exactly_what_is_in_it() {
    for (seed, keys) in (0..40).zip([3, 20, 300].into_iter().cycle()) {
        let (mut rng, mut index) = (Rng::with_seed(seed), SlotIndex::default());
        let (mut is_in, key_of) = (vec![false; rng.usize(30..400)], |slot: usize| slot % keys);
        for _ in 0..5000 {
            let slot = rng.usize(..is_in.len());
            let (key, id) = (key_of(slot).to_le_bytes(), SlotId(slot as u32));
            assert_eq!(index.find(&key, |each| each == id).is_some(), is_in[slot]);
            match is_in[slot] {
                true => index.remove(&key, id),
                false => index.insert(&key, id),
            }
            is_in[slot] ^= true;
        }
    }
}

/// Fills and drains by turns, so that rows and groups move while captures are open.
#[test]
fn a_table_that_shrinks_gives_up_its_slots_and_still_matches_the_model() {
    const KEYS: u32 = 60_000;
    let mut def = def(1);
    def.indexes
        .push(index("pairs", &[0, 3], IndexKind::Hash, false));
    let (mut rng, mut table, mut model) =
        (Rng::with_seed(3), Table::new(def.clone()), Model::new());
    for round in 0..4 {
        let (before, mut captured) = (matching(&model, |_| true), Vec::new());
        table.begin_capture(CaptureId(0));
        (0..KEYS).for_each(|_| write_at_random(&mut rng, KEYS, &mut table, &mut model));
        let mut keys = Vec::from_iter(model.keys().copied());
        match round % 2 {
            0 => rng.shuffle(&mut keys),
            _ => keys.sort_by_key(|key| u32::MAX - table.find(&key.to_bytes()).unwrap().0),
        }
        let (full, mut captured_full) = (matching(&model, |_| true), Vec::new());
        table.begin_capture(CaptureId(1));
        table.read_capture(CaptureId(1), 20_000, &mut captured_full);
        table.postpone_indexing();
        for key in &keys[10 + round * 3000..] {
            table.remove(table.find(&key.to_bytes()).unwrap());
            model.remove(key);
            assert!(table.slot_count() as usize <= table.len() * 5 / 4 + 1024);
        }
        (0..5000).for_each(|_| write_at_random(&mut rng, KEYS, &mut table, &mut model));
        table.catch_up();

        while table.read_capture(CaptureId(0), 4096, &mut captured) {}
        while table.read_capture(CaptureId(1), 4096, &mut captured_full) {}
        for (bytes, expected) in [(captured, before), (captured_full, full)] {
            let mut reader = Reader::new(&bytes);
            assert!(by_key(std::iter::from_fn(|| reader.bytes().ok())) == expected);
        }
        check_reads(&mut rng, KEYS, &table, &model);
        let mut rebuilt = Table::new(def.clone());
        for row in model.values() {
            let bytes = row.to_bytes();
            let mut pair = table.lookup(3, &(row.0.clone(), row.3).to_bytes());
            assert!(pair.any(|each| each == bytes));
            rebuilt.insert(&bytes);
        }
        assert_eq!(rebuilt.size_bytes(), table.size_bytes());
    }
}

#[test]
fn a_dropped_unique_index_is_given_up_when_its_keys_agree_and_can_come_back() {
    let with = |indexes| TableDef { indexes, ..def(1) };
    let unique = index("score", &[3], IndexKind::Hash, true);
    let mut table = Table::new(with(vec![unique.clone()]));
    let row = |id: u32, score: i32| (String::new(), id, 0u8, score).to_bytes();
    let set_scores = |table: &mut Table, score: fn(u32) -> i32| {
        for id in 0..3000u32 {
            if let Some(slot) = table.find(&id.to_bytes()) {
                table.remove(slot);
            }
            table.insert(&row(id, score(id)));
        }
    };
    set_scores(&mut table, |id| id as i32);
    table.redefine(with(Vec::new()));
    set_scores(&mut table, |_| -1);
    assert!(table.index_progress(&unique).unwrap().slots_left >= 3000);
    set_scores(&mut table, |id| id as i32);
    assert_eq!(table.redefine(with(vec![unique])), None);
    assert!((0..3000i32).all(|score| table.lookup(0, &score.to_bytes()).count() == 1));
}

#[test]
fn an_index_that_is_built_within_a_limit_stops_just_past_it() {
    let bare = TableDef {
        indexes: Vec::new(),
        ..def(0)
    };
    for kind in [IndexKind::Hash, IndexKind::Ordered] {
        let (mut table, wanted) = (Table::new(bare.clone()), index("name", &[0], kind, false));
        for id in 0..20_000u32 {
            let row: Row = (format!("{id:050}"), id, 0, 0);
            _ = table.insert(&row.to_bytes());
        }
        let mut whole = table.clone();
        let needed = whole.build_index_within(&wanted, usize::MAX);
        whole.add_extra_index(wanted.clone());
        assert_eq!(whole.index_bytes(), needed);
        assert!(table.build_index_within(&wanted, needed / 10) > needed / 10);
        assert!(table.index_bytes() < needed / 8);
    }
}

#[test]
fn rows_with_none_in_a_unique_index_are_all_found_as_the_table_shrinks() {
    let mut def = def(1);
    def.columns[0].ty = Type::Option(Box::new(Type::String));
    let mut table = Table::new(def);
    let name = |id: u32| id.is_multiple_of(3).then(|| id.to_string());
    for id in 0..9000u32 {
        let row = (name(id), id, 0u8, 0i32).to_bytes();
        assert!(
            table
                .conflict(&row, ColumnMask::ALL, &mut Vec::new())
                .is_none()
        );
        table.insert(&row);
    }
    (0..8700u32).for_each(|id| table.remove(table.find(&id.to_bytes()).unwrap()));
    assert!(table.slot_count() < 2000);
    for (id, count) in [(1, 200), (8997, 1), (3, 0)] {
        let key = name(id).to_bytes();
        assert!(table.lookup(BY_NAME, &key).all(|row| row.starts_with(&key)));
        assert_eq!(table.lookup(BY_NAME, &key).count(), count);
    }
}

/// In chunks and rounds of any sizes.
fn load(rng: &mut Rng, def: &TableDef, rows: &[Vec<u8>]) -> Result<Table, LoadError> {
    parallel::allow_helpers(3, || {});
    let (mut table, mut chunks) = (Table::new(def.clone()), vec![Vec::new()]);
    for run in rows.chunks(rng.usize(1..=rows.len() / 3 + 1)) {
        let chunk = chunks.push_mut(Vec::new());
        run.iter().for_each(|row| write_bytes(chunk, row));
    }
    for round in chunks.chunks(rng.usize(1..9)) {
        table.load_rows(round, 100)?;
    }
    table.index_keys()?;
    table.fill_indexes(0..usize::MAX)?;
    Ok(table)
}

#[test]
fn a_table_that_is_loaded_and_copied_is_like_one_that_was_written() {
    let mut def = def(1);
    (def.indexes).push(index("pairs", &[2, 3], IndexKind::Hash, false));
    for count in [0, 1, 6, 7, 3071, 3072, 16_384, 16_385, 98_000] {
        let mut rng = Rng::with_seed(count.into());
        let row = |id: u32| {
            let (name, _, group, score) = random_row(&mut rng, 9999);
            (id, (format!("{name} {id}"), id, group, score))
        };
        let mut model = Model::from_iter((0..count).map(row));
        let rows = Vec::from_iter(model.values().map(Codec::to_bytes));
        let (loaded, mut written) = (load(&mut rng, &def, &rows), Table::new(def.clone()));
        let mut table = loaded.as_ref().unwrap().clone();
        rows.iter().for_each(|row| _ = written.insert(row));
        assert!(table.rows().eq(written.rows()));
        assert_eq!(table.checksum(), written.checksum());
        assert_eq!(table.size_bytes(), written.size_bytes());
        for (index, key) in [
            (BY_GROUP, &[253][..]),
            (BY_GROUP_AND_SCORE, &[]),
            (3, &[253, 4]),
        ] {
            assert!(table.lookup(index, key).eq(written.lookup(index, key)));
        }
        check_reads(&mut rng, count + 1, &table, &model);
        (0..count).for_each(|_| write_at_random(&mut rng, 3 * count, &mut table, &mut model));
        check_reads(&mut rng, count + 1, &table, &model);
        // This panics on a row that any index lacks.
        (model.keys()).for_each(|id| table.remove(table.find(&id.to_bytes()).unwrap()));
        assert_eq!((table.size_bytes(), table.checksum()), (0, 0));
    }
}

#[test]
fn loading_finds_the_one_row_that_breaks_a_rule() {
    let (mut rng, mut def) = (Rng::with_seed(1), def(1));
    def.columns[0].ty = Type::Option(Box::new(Type::String));
    let row = |name: Option<String>, id: u32| (name, id, 0u8, 0i32).to_bytes();
    let named = |id: u32| row(id.is_multiple_of(2).then(|| id.to_string()), id);
    let mut rows = Vec::from_iter((0..60_000).map(named));
    for kind in [IndexKind::Hash, IndexKind::Ordered] {
        def.indexes = vec![index("name", &[0], kind, true)];
        let table = load(&mut rng, &def, &rows).unwrap();
        assert_eq!(table.lookup(0, &[0]).count(), 30_000);
        for (extra, error) in [
            (row(None, 59_998), LoadError::DuplicateKey),
            (
                row(Some("8".into()), 1 << 20),
                LoadError::NotUnique("name".into()),
            ),
            (
                row(Some("x".repeat(94)), 1 << 20),
                LoadError::RowTooLarge(101),
            ),
            (
                vec![0],
                LoadError::BadRow(def.layout().check(&[0]).unwrap_err()),
            ),
        ] {
            let place = rng.usize(..rows.len());
            rows.insert(place, extra);
            assert_eq!(load(&mut rng, &def, &rows).err(), Some(error));
            rows.remove(place);
        }
    }
}

#[test]
fn rows_get_an_added_column_once_while_they_move_and_many_threads_read() {
    let (mut table, mut wider) = (Table::new(def(1)), def(1));
    let row = |id: u32| (id.to_string().repeat(5), id, 0u8, 0i32).to_bytes();
    (0..20_000).for_each(|id| _ = table.insert(&row(id)));
    wider.columns.push(Field::new("level", Type::U8));
    table.add_columns(
        &wider,
        vec![Fill {
            column: 4,
            value: vec![7],
        }],
    );
    assert_eq!(table.redefine(wider), None);
    (0..8000u32).for_each(|id| table.remove(table.find(&id.to_bytes()).unwrap()));
    let filled = |id| [row(id), vec![7]].concat();
    (20_000..30_000).for_each(|id| _ = table.insert(&filled(id)));
    let check = |table: &Table| {
        assert!((8000..30_000u32).all(|id| table.get(&id.to_bytes()).unwrap() == filled(id)));
    };
    std::thread::scope(|scope| {
        (0..3).for_each(|_| _ = scope.spawn(|| check(&table)));
        let mut copy = table.clone();
        while copy.fill_rows(1000) {}
        check(&copy);
    });
}

/// Rows change, go and move to other slots between the steps, before and after they are dealt.
#[test]
fn an_ordered_index_that_is_built_in_steps_beside_writes_matches_the_model() {
    for (seed, keys) in (0..40).zip(
        [60_000]
            .into_iter()
            .chain([5, 300, 3000].into_iter().cycle()),
    ) {
        let (whole, mut bare) = (def(1), def(1));
        let wanted = bare.indexes.pop().unwrap();
        let (mut rng, mut table, mut model) =
            (Rng::with_seed(seed), Table::new(bare), Model::new());
        (0..2 * keys).for_each(|_| write_at_random(&mut rng, keys, &mut table, &mut model));
        // A node that has missed the last steps builds the rest at the publish.
        let (missed, drained_at) = (rng.u32(..2) * rng.u32(..20), rng.u32(..40));
        for steps_left in (missed + 1..=20).rev() {
            table.build_index(&wanted, steps_left, usize::MAX);
            (0..keys / 20 + 1)
                .for_each(|_| write_at_random(&mut rng, keys, &mut table, &mut model));
            for (key, _) in model.extract_if(.., |key, _| steps_left == drained_at && key % 4 > 0) {
                table.remove(table.find(&key.to_bytes()).unwrap());
            }
        }
        assert!(missed > 0 || table.index_progress(&wanted).unwrap().slots_left == 0);
        assert_eq!(table.redefine(whole.clone()), None);
        (0..20).for_each(|_| check_reads(&mut rng, keys, &table, &model));
        let mut rebuilt = Table::new(whole);
        model
            .values()
            .for_each(|row| _ = rebuilt.insert(&row.to_bytes()));
        assert_eq!(table.size_bytes(), rebuilt.size_bytes());
        let all = |it: &Table| Vec::from_iter(it.lookup(BY_GROUP_AND_SCORE, &[]).map(decode));
        assert!(all(&table) == all(&rebuilt), "seed {seed}");
    }
}
