//! What a transaction refuses, and what its record holds.

use crate::history::{ACCOUNTS, CALL, EVENTS, Row, describe, schema, table};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use worldkeep_schema::limits::{ROW_BYTES_MAX, TABLE_IDS_MAX, TRANSACTION_BYTES_MAX};
use worldkeep_schema::{
    CallId, Codec, IndexKind, Missed, Refusal, Repeat, TableId, Timestamp, Type,
};
use worldkeep_state::TransactionError as Error;
use worldkeep_state::{Applied, Cause, Migration, RowPlace, SlotId, Transaction, Undo, World};

fn row(id: u32, seat: u8, text_bytes: usize) -> Vec<u8> {
    let row: Row = (id, seat, "x".repeat(text_bytes));
    row.to_bytes()
}

/// Commits `write`, and replays its record on a copy.
fn commit(world: &mut World, write: impl FnOnce(&mut Transaction<'_>)) -> Applied {
    let (copy, applied) = commit_and_replay(world, write);
    assert_eq!(describe(&copy), describe(world));
    applied
}

fn commit_and_replay(
    world: &mut World,
    write: impl FnOnce(&mut Transaction<'_>),
) -> (World, Applied) {
    let (mut copy, mut undo) = (world.clone(), Undo::default());
    let (mut batch, mut applied) = (Vec::new(), Applied::default());
    let mut transaction = world.begin(&mut undo);
    write(&mut transaction);
    transaction.commit(&Cause::Timer(CALL), &mut batch);
    copy.apply_batch(&batch, &mut applied).unwrap();
    (copy, applied)
}

#[test]
fn bad_writes_name_their_cause_and_change_nothing() {
    let applied = commit(&mut World::with_schema(schema()), |transaction| {
        let timers = TableId(TABLE_IDS_MAX as u16);
        assert_eq!(
            transaction.delete(timers, &[1]),
            Err(Error::NoSuchTable(timers))
        );
        assert!(matches!(
            transaction.insert(ACCOUNTS, &[1, 2]),
            Err(Error::BadRow { .. })
        ));
        assert!(matches!(
            transaction.insert(EVENTS, &row(1, 1, 0)),
            Err(Error::WrongKind { .. })
        ));
        assert!(matches!(
            transaction.emit(ACCOUNTS, &row(1, 1, 0)),
            Err(Error::WrongKind { .. })
        ));
        let long = row(1, 1, ROW_BYTES_MAX);
        assert!(matches!(
            transaction.insert(ACCOUNTS, &long),
            Err(Error::RowTooLarge { .. })
        ));
        assert_eq!(transaction.set_tag(&[0; 16]), Err(Error::TagTooLong));
        let unknown = transaction.schedule(CallId(9), &[], Timestamp(0), None);
        assert_eq!(unknown, Err(Error::BadTimer(Refusal::UnknownCall)));
        let no_arguments = transaction.schedule(CALL, &[], Timestamp(0), None);
        assert!(matches!(
            no_arguments,
            Err(Error::BadTimer(Refusal::BadArguments(_)))
        ));
        let repeat = Some(Repeat {
            period: Duration::ZERO,
            missed: Missed::Skip,
        });
        assert_eq!(
            transaction.schedule(CALL, &[1], Timestamp(0), repeat),
            Err(Error::PeriodTooShort)
        );
        transaction.raise_counter(b"c", u64::MAX).unwrap();
        assert_eq!(transaction.next_value(b"c"), Err(Error::CounterExhausted));
    });
    assert_eq!(
        (
            applied.changes().len(),
            applied.events().len(),
            applied.tag()
        ),
        (0, 0, &[][..])
    );
}

#[test]
fn the_size_cap_counts_each_key_once_and_events_too() {
    let applied = commit(&mut World::with_schema(schema()), |transaction| {
        for id in [1, 2, 3, 4].repeat(10) {
            transaction
                .upsert(ACCOUNTS, &row(id, id as u8, 60_000))
                .unwrap();
        }
        let too_large = Err(Error::TooLarge {
            limit: TRANSACTION_BYTES_MAX,
        });
        assert_eq!(transaction.insert(ACCOUNTS, &row(5, 5, 60_000)), too_large);
        assert_eq!(transaction.emit(EVENTS, &row(5, 5, 60_000)), too_large);
        transaction.insert(ACCOUNTS, &row(5, 5, 10)).unwrap();
    });
    assert_eq!(applied.changes().len(), 5);
}

#[test]
fn two_rows_can_swap_unique_values() {
    let mut world = World::with_schema(schema());
    commit(&mut world, |transaction| {
        (1..3).for_each(|id| transaction.insert(ACCOUNTS, &row(id, id as u8, 0)).unwrap())
    });
    let applied = commit(&mut world, |transaction| {
        for (id, seat) in [(1, 9), (2, 1), (1, 2)] {
            transaction.update(ACCOUNTS, &row(id, seat, 0)).unwrap();
        }
        transaction.insert(ACCOUNTS, &row(3, 3, 0)).unwrap();
        transaction.delete(ACCOUNTS, &[3]).unwrap();
        transaction.emit(EVENTS, &row(7, 7, 0)).unwrap();
        transaction.set_tag(b"tag").unwrap();
    });
    let changes: Vec<_> = applied
        .changes()
        .map(|change| (change.new.unwrap().to_vec(), change.columns.0))
        .collect();
    assert_eq!(changes, [(row(1, 2, 0), 0b10), (row(2, 1, 0), 0b10)]);
    assert_eq!(
        applied.events().collect::<Vec<_>>(),
        [(EVENTS, &row(7, 7, 0)[..])]
    );
    assert_eq!(applied.tag(), b"tag");
}

#[test]
fn a_counter_is_not_used_up_by_a_dropped_transaction() {
    let mut world = World::with_schema(schema());
    assert_eq!(world.begin(&mut Undo::default()).next_value(b"id"), Ok(1));
    commit(&mut world, |transaction| {
        assert_eq!(transaction.next_value(b"id"), Ok(1))
    });
    commit(&mut world, |transaction| {
        assert_eq!(transaction.next_value(b"id"), Ok(2))
    });
}

#[test]
fn a_migration_that_breaks_a_constraint_changes_nothing() {
    let mut world = World::with_schema(schema());
    commit(&mut world, |transaction| {
        (1..3).for_each(|id| transaction.insert(ACCOUNTS, &row(id, id as u8, 0)).unwrap())
    });
    let before = (describe(&world), world.checksum());

    let mut unique_text = schema();
    unique_text.tables[0] = table(ACCOUNTS, IndexKind::Ordered);
    unique_text.tables[0].indexes[0].columns = vec![2];
    let mut retyped = schema();
    retyped.tables[0].columns[2].ty = Type::U64;
    let mut same_key = Migration::new(&schema());
    same_key.rewrite(ACCOUNTS, 2);
    (1..3).for_each(|seat| same_key.push_row(&row(1, seat, 0)));

    for (migration, problem) in [
        (
            Migration::new(&unique_text),
            "rows of `t0` clash in the unique index `seat`",
        ),
        (Migration::new(&retyped), "`t0` must be rewritten"),
        (same_key, "table `t0` already has a row with this key"),
    ] {
        assert_eq!(
            world.migrate(migration, &mut Undo::default(), |_| Ok(())),
            Err(problem.into())
        );
        assert_eq!((describe(&world), world.checksum()), before);
    }
}

#[test]
fn hints_change_no_answer() {
    let (mut world, mut undo) = (World::with_schema(schema()), Undo::default());
    let row = |id: u32| row(id, id as u8, 0);
    let mut transaction = world.begin(&mut undo);
    let places = [(ACCOUNTS, 0), (ACCOUNTS, 1), (ACCOUNTS, 99), (EVENTS, 2)];
    transaction.hint(places.map(|(table, slot)| RowPlace {
        table,
        slot: SlotId(slot),
    }));
    (1..=3).for_each(|id| transaction.insert(ACCOUNTS, &row(id)).unwrap());
    assert_eq!(transaction.get(ACCOUNTS, &[2]), Ok(Some(&row(2)[..])));
    assert!(transaction.found().unhinted_reads().is_empty());
    assert_eq!(transaction.get(ACCOUNTS, &[3]), Ok(Some(&row(3)[..])));
    assert_eq!(transaction.found().unhinted_reads().len(), 1);

    // One slot is left vacant, and the other goes to another row.
    (2..=3).for_each(|id| assert_eq!(transaction.delete(ACCOUNTS, &[id]), Ok(true)));
    transaction.insert(ACCOUNTS, &row(4)).unwrap();
    for key in [&[2][..], &[3], &[], &[1, 1]] {
        assert_eq!(transaction.get(ACCOUNTS, key), Ok(None));
        assert_eq!(transaction.delete(ACCOUNTS, key), Ok(false));
    }
    assert_eq!(transaction.get(ACCOUNTS, &[4]), Ok(Some(&row(4)[..])));
}

#[test]
fn a_transaction_reads_its_own_writes_through_an_index_that_waits() {
    let mut schema = schema();
    schema.tables[0].indexes[0].unique = false;
    let (mut world, mut undo) = (World::with_schema(schema), Undo::default());
    let row = |id: u32| row(id, 7, 0);
    world.postpone_indexing(usize::MAX);
    let mut transaction = world.begin(&mut undo);
    for count in 1..=3 {
        transaction.insert(ACCOUNTS, &row(count)).unwrap();
        let table = transaction.table_to_look_up(ACCOUNTS, 0).unwrap();
        assert_eq!(table.lookup(0, &[7]).count() as u32, count);
    }
    transaction.commit(&Cause::Timer(CALL), &mut Vec::new());
    world.begin(&mut undo).insert(ACCOUNTS, &row(4)).unwrap();
    world.catch_up_indexes();
    assert_eq!(world.table(ACCOUNTS).unwrap().lookup(0, &[7]).count(), 3);
}

/// Long transactions on a large table, with their keys in runs, at random, repeated or absent.
#[test]
fn guessed_slots_and_repeated_writes_change_no_answer_and_no_record() {
    let mut plain = schema();
    (plain.tables[0].indexes.iter_mut()).for_each(|index| index.unique = false);
    let (mut world, mut rng) = (World::with_schema(plain), fastrand::Rng::with_seed(1));
    let mut model = BTreeMap::from_iter((0..6000).map(|id| (id, row(id, 0, 0))));
    commit_and_replay(&mut world, |transaction| {
        (model.values()).for_each(|row| transaction.insert(ACCOUNTS, row).unwrap());
    });
    for round in 0..24 {
        let before = model.clone();
        let (copy, applied) = commit_and_replay(&mut world, |transaction| {
            let first = rng.u32(..6000);
            for step in 0..400 {
                let id = match round % 4 {
                    0 => first + step,
                    1 => first + 3 * step,
                    2 => first + rng.u32(..20),
                    _ => rng.u32(..6500),
                };
                let key = id.to_bytes();
                if rng.u8(..4) > 0 {
                    let expected = model.get(&id).map(Vec::as_slice);
                    assert_eq!(transaction.get(ACCOUNTS, &key), Ok(expected));
                }
                let new = row(id, rng.u8(..3), [0, 1, rng.usize(..90)][rng.usize(..3)]);
                match rng.u8(..16) {
                    0 => assert_eq!(
                        transaction.delete(ACCOUNTS, &key),
                        Ok(model.remove(&id).is_some())
                    ),
                    1 => assert!(transaction.upsert(ACCOUNTS, &new[..new.len() - 1]).is_err()),
                    2 if model.contains_key(&id) => {
                        assert!(transaction.insert(ACCOUNTS, &new).is_err())
                    }
                    3 => [key.len() - 1, key.len() + 1]
                        .into_iter()
                        .for_each(|length| {
                            assert_eq!(transaction.get(ACCOUNTS, &new[..length]), Ok(None));
                        }),
                    _ => {
                        transaction.upsert(ACCOUNTS, &new).unwrap();
                        model.insert(id, new);
                    }
                }
            }
        });
        assert_eq!(copy.checksum(), world.checksum());
        let replayed = copy.table(ACCOUNTS).unwrap();
        assert_eq!(replayed.len(), model.len());
        assert!(
            model
                .iter()
                .all(|(id, row)| replayed.get(&id.to_bytes()) == Some(row))
        );
        let differing = (0..8000).filter(|id| before.get(id) != model.get(id));
        assert_eq!(applied.changes().len(), differing.count());
    }
}

#[test]
fn sweeps_that_overlap_or_meet_moved_rows_change_each_key_once() {
    let (mut world, mut random) = (World::with_schema(schema()), fastrand::Rng::with_seed(1));
    for _ in 0..500 {
        let applied = commit(&mut world, |transaction| {
            for _ in 0..random.usize(1..4) {
                for id in (random.u8(..40)..).take(random.usize(..30)) {
                    if random.u8(..40) == 0 {
                        transaction.delete(ACCOUNTS, &[random.u8(..70)]).unwrap();
                    }
                    let row = row(id.into(), id, random.usize(..4));
                    transaction.upsert(ACCOUNTS, &row).unwrap();
                }
            }
        });
        let keys = BTreeSet::from_iter(applied.changes().map(|it| it.new.or(it.old).unwrap()[0]));
        assert_eq!(keys.len(), applied.changes().len());
    }
}

#[test]
fn an_event_without_fields_is_an_insert_of_no_bytes() {
    let mut schema = schema();
    let events = schema.tables.iter_mut().find(|it| it.id == EVENTS);
    events.unwrap().columns.clear();
    let applied = commit(&mut World::with_schema(schema), |transaction| {
        transaction.emit(EVENTS, &[]).unwrap();
    });
    let rows = Vec::from_iter(applied.changes_and_events().map(|it| (it.old, it.new)));
    assert_eq!(rows, [(None, Some(&[][..]))]);
}
