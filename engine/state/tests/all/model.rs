//! Replay, undo and images, on random histories.

use crate::history::{Primary, Row, Rows, describe, rows_of, schema};
use bytes::Bytes;
use std::collections::BTreeSet;
use std::mem;
use worldkeep_schema::{Codec, Reader};
use worldkeep_state::{Applied, ImageChecker, ImageError, ImageLoader, World};

fn assert_same(left: &World, right: &World) {
    assert_eq!(describe(left), describe(right));
    assert_eq!(left.checksum(), right.checksum());
}

/// Applies one record, and checks that its changes are exactly the difference that it made.
fn apply_and_check(world: &mut World, batch: &mut Reader<'_>, applied: &mut Applied) {
    let (mut rows, offset): (Rows, _) = (rows_of(world), world.offset());
    world.apply_next(batch, applied).unwrap();
    assert_eq!(
        applied.offset,
        Some(offset.next()).filter(|_| world.offset() != offset)
    );
    let mut seen = BTreeSet::new();
    let published = applied.published.clone().unwrap_or_default();
    let is_replaced =
        |table| published.rewritten.contains(&table) || published.dropped.contains(&table);
    for change in applied
        .changes()
        .filter(|change| !is_replaced(change.table))
    {
        let [old, new] =
            [change.old, change.new].map(|row| row.map(|row| Row::from_bytes(row).unwrap()));
        let key = (change.table, old.as_ref().or(new.as_ref()).unwrap().0);
        assert!(
            old != new && seen.insert(key),
            "{key:?} is not one net change"
        );
        assert_eq!(rows.remove(&key), old);
        rows.extend(new.map(|new| (key, new)));
    }
    let kept = |rows: Rows| {
        rows.into_iter()
            .filter(|(key, _)| !is_replaced(key.0))
            .collect::<Rows>()
    };
    assert_eq!(kept(rows), kept(rows_of(world)));
}

#[test]
fn replay_gives_the_primarys_world_and_the_net_changes() {
    for seed in 0..30 {
        let (mut primary, mut standby) = (Primary::new(seed), World::with_schema(schema()));
        let (mut applied, mut checksums) = (Applied::default(), BTreeSet::new());
        for _ in 0..300 {
            let before = describe(&primary.world);
            primary.step();
            assert_eq!(rows_of(&primary.world), primary.rows, "seed {seed}");
            let batch = mem::take(&mut primary.batch);
            let mut reader = Reader::new(&batch);
            while !reader.is_empty() {
                apply_and_check(&mut standby, &mut reader, &mut applied);
            }
            assert_same(&primary.world, &standby);
            let is_new = checksums.insert(standby.checksum());
            assert!(
                is_new || describe(&standby) == before || standby.has_staged(),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn undoing_batches_gives_back_each_earlier_world() {
    for seed in 0..30 {
        let mut primary = Primary::new(seed);
        let mut ahead = Vec::new();
        for _ in 0..150 {
            let before = (primary.world.clone(), primary.rows.clone());
            (0..primary.rng.u8(..8)).for_each(|_| primary.step());
            ahead.push((before, mem::take(&mut primary.undo)));
            while primary.rng.u8(..3) == 0
                && let Some(((world, rows), mut undo)) = ahead.pop()
            {
                primary.world.undo(&mut undo);
                assert_same(&primary.world, &world);
                primary.rows = rows;
            }
        }
    }
}

#[test]
fn images_are_exact_while_records_and_migrations_go_on() {
    let mut ended = 0;
    for seed in 0..20 {
        let (mut primary, mut world) = (Primary::new(seed), World::with_schema(schema()));
        let mut open = Vec::new();
        for _ in 0..500 {
            primary.step();
            world
                .apply_batch(&mem::take(&mut primary.batch), &mut Applied::default())
                .unwrap();
            if primary.rng.u8(..20) == 0 {
                open.push((world.begin_image(), world.clone(), ImageLoader::new()));
            }
            open.retain_mut(|(image, expected, loader)| {
                match world.image_slice(*image, primary.rng.usize(..150)) {
                    Some(chunk) => loader.push(&chunk).unwrap(),
                    None => {
                        assert_same(&mem::take(loader).finish().unwrap(), expected);
                        ended += 1;
                        return false;
                    }
                }
                assert_eq!(loader.is_complete(), !world.is_image_open(*image));
                true
            });
        }
    }
    assert!(ended > 200, "only {ended} images ended");
}

fn played(seed: u64) -> Primary {
    let mut primary = Primary::new(seed);
    (0..120).for_each(|_| primary.step());
    primary
}

#[test]
fn a_damaged_image_is_refused_or_gives_the_same_world() {
    for seed in 0..10 {
        let Primary {
            mut world, mut rng, ..
        } = played(seed);
        let image: Vec<Bytes> = world.image().collect();
        assert_eq!(
            ImageLoader::load(&image[..image.len() - 1]).err(),
            Some(ImageError::Incomplete)
        );
        for _ in 0..500 {
            let mut chunks: Vec<Vec<u8>> = image.iter().map(|chunk| chunk.to_vec()).collect();
            let which = rng.usize(..chunks.len());
            let at = rng.usize(..chunks[which].len());
            match rng.u8(..5) {
                0 => drop(chunks.remove(which)),
                1 => chunks.insert(which, chunks[which].clone()),
                2 => chunks[which].truncate(at),
                _ => chunks[which][at] ^= 1 << rng.u8(..8),
            }
            let mut checker = ImageChecker::default();
            let checked = chunks.iter().try_for_each(|chunk| checker.push(chunk));
            let loaded = ImageLoader::load(chunks);
            let error = loaded.as_ref().err();
            assert_eq!(
                checked.and(checker.finish()).is_ok(),
                error.is_none(),
                "{error:?}"
            );
            if let Ok(loaded) = loaded {
                assert_same(&loaded, &world);
            }
        }
    }
}

#[test]
fn damaged_records_never_panic() {
    let mut refused = 0;
    for seed in 0..10 {
        let Primary { batch, mut rng, .. } = played(seed);
        for _ in 0..500 {
            let mut damaged = batch.clone();
            for _ in 0..rng.u8(1..4) {
                damaged[rng.usize(..batch.len())] = rng.u8(..) >> rng.u8(..8);
            }
            let mut world = World::with_schema(schema());
            refused += usize::from(
                world
                    .apply_batch(&damaged, &mut Applied::default())
                    .is_err(),
            );
        }
    }
    assert!(refused > 1000, "only {refused} were refused");
}

/// What was read ahead in one batch must do no harm in another, or in another world.
#[test]
fn batches_that_are_abandoned_leave_nothing_behind() {
    let (mut applied, primaries) = (Applied::default(), Vec::from_iter((0..10).map(played)));
    for records in 0..100 {
        let [abandoned, whole] = [records % 10, records / 10].map(|which| &primaries[which]);
        let (mut world, mut reader) = (World::with_schema(schema()), Reader::new(&abandoned.batch));
        (0..records).for_each(|_| world.apply_next(&mut reader, &mut applied).unwrap());
        let mut world = World::with_schema(schema());
        world.apply_batch(&whole.batch, &mut applied).unwrap();
        assert_same(&world, &whole.world);
    }
}

#[test]
fn a_batch_that_is_repeated_is_an_error() {
    let Primary {
        mut world, batch, ..
    } = played(1);
    assert!(world.apply_batch(&batch, &mut Applied::default()).is_err());
}
