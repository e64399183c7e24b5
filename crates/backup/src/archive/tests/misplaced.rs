//! An operator puts the wrong files in an archive's place.

use super::damage::{open, sample};
use super::memory_store::Files;
use super::*;

/// Runs a writer on these files for some batches. Returns the files after each.
fn go_on(source: &mut Source, files: &Files, batches: usize) -> Vec<Files> {
    let store = MemoryStore::of(files.clone());
    let mut writer = Writer::start(store.clone(), source, None, &[]).unwrap();
    let step = |_| {
        source.add_batch();
        writer.follow(source).unwrap();
        writer.collector.advance_image().unwrap();
        writer.collector.flush(None).unwrap();
        store.copy()
    };
    (0..batches).map(step).collect()
}

#[test]
fn no_misplaced_manifest_makes_a_writer_delete_the_archives_data() {
    for seed in seeds(0..4) {
        let ((mut source, first), (_, foreign)) = (sample(seed), sample(!seed));
        let mut earlier = go_on(&mut source, &first, 12);
        let files = earlier.pop().unwrap();
        let end = source.world.offset();
        // It was copied, and has gone further elsewhere.
        let sibling = go_on(&mut source, &first, 1).pop().unwrap();
        for wrong in earlier.iter().chain([&foreign, &sibling]) {
            for names in [
                &[MANIFEST][..],
                &[MANIFEST_COPY],
                &[MANIFEST, MANIFEST_COPY],
            ] {
                let mut spoiled = files.clone();
                spoiled.extend(names.iter().map(|&it| (it.into(), wrong[it].clone())));
                let store = MemoryStore::of(spoiled.clone());
                let started = Writer::start(store.clone(), &mut source, None, &[]).map(drop);
                let mut left = store.copy();
                if names.len() == 2 {
                    assert!(started.is_ok() || left == spoiled);
                    left.insert(MANIFEST.into(), files[MANIFEST].clone());
                    left.remove(MANIFEST_COPY);
                } else {
                    started.unwrap();
                    let unmended = open(spoiled).unwrap();
                    assert_eq!(unmended.manifest().end.offset, end);
                }
                let archive = open(left).unwrap();
                let faults = archive.check_files().unwrap();
                assert!(faults.is_empty(), "{names:?}: {faults:?}");
                assert_eq!(
                    whole_history(&archive).unwrap(),
                    source.commits[..end.0 as usize]
                );
            }
        }
    }
}

#[test]
fn an_archive_that_is_copied_over_another_deletes_none_of_its_files() {
    for (seed, has_erased) in seeds(0..4).flat_map(|it| [(it, false), (it, true)]) {
        let (mut source, own) = sample(seed);
        source.add_batch();
        let store = MemoryStore::of(Files::new());
        let mut writer = Writer::start(store.clone(), &mut source, None, &[]).unwrap();
        if has_erased {
            source.add_batch();
            writer.follow(&source).unwrap();
            writer.collector.erase_past().unwrap();
        }
        let store = MemoryStore::of(Files::from_iter(
            own.clone().into_iter().chain(store.copy()),
        ));
        for keep in [None, Some(Duration::ZERO)] {
            let mut writer = Writer::start(store.clone(), &mut source, keep, &[]).unwrap();
            source.add_batch();
            writer.follow(&source).unwrap();
            writer.collector.flush(Some(source.world.time())).unwrap();
        }
        let left = store.copy();
        assert!(own.keys().all(|it| left.contains_key(it)), "seed {seed}");
        let mut writer = Writer::start(store.clone(), &mut source, None, &[]).unwrap();
        writer.collector.erase_past().unwrap();
        let left = store.copy();
        assert!((own.keys()).all(|it| it.starts_with(MANIFEST) || !left.contains_key(it)));
    }
}

#[test]
fn an_operators_files_are_never_deleted() {
    let (mut source, mut files) = sample(1);
    let names = [
        "2027-01-05.log",
        "0-0-0.image",
        "0000000000000001-000000000000000A-1.log",
    ];
    files.extend(names.map(|it| (it.into(), "notes".into())));
    let store = MemoryStore::of(files);
    let mut writer = Writer::start(store.clone(), &mut source, None, &[]).unwrap();
    writer.collector.erase_past().unwrap();
    assert!(names.iter().all(|it| store.copy().contains_key(*it)));
}

/// Its files cannot be told from those of an original over which an erased copy was copied.
#[test]
fn a_killed_erasure_is_reported_and_finished_by_an_order_although_a_file_is_missing() {
    let (mut source, before) = sample(1);
    let store = MemoryStore::of(before.clone());
    let mut writer = Writer::start(store.clone(), &mut source, None, &[]).unwrap();
    source.add_batch();
    writer.follow(&source).unwrap();
    writer.collector.erase_past().unwrap();
    let mut files = go_on(&mut source, &store.copy(), 1).pop().unwrap();
    files.retain(|name, _| !name.ends_with(".log"));
    let erased = Files::from_iter(
        before
            .into_iter()
            .filter(|(it, _)| !it.starts_with(MANIFEST)),
    );
    files.extend(erased.clone());
    for keep in [None, Some(Duration::ZERO)] {
        let store = MemoryStore::of(files.clone());
        let keeper = Keeper::open(Arc::new(store.clone()), TINY, None, 1, Timestamp::default);
        let reported = keeper.as_ref().unwrap().unexplained_files();
        assert!(erased.keys().all(|it| reported.contains(&it)));
        let mut writer = Writer::start(store.clone(), &mut source, keep, &[]).unwrap();
        if keep.is_none() {
            writer.collector.erase_past().unwrap();
        }
        assert!(store.copy().keys().all(|it| !erased.contains_key(it)));
    }
}

#[test]
fn old_files_expire_at_a_start_unless_the_image_after_them_is_damaged() {
    let (mut source, files) = sample(1);
    let images = open(files.clone()).unwrap().manifest().images.clone();
    let [.., earlier, last] = &images[..] else {
        panic!()
    };
    for (lost, first) in [(None, last), (Some(&last.files[0].name), earlier)] {
        let mut files = files.clone();
        files.retain(|name, _| Some(name) != lost);
        let store = MemoryStore::of(files);
        Writer::start(store.clone(), &mut source, Some(Duration::ZERO), &[]).unwrap();
        let archive = open(store.copy()).unwrap();
        assert_eq!(archive.start(), first.at);
        assert_eq!(
            checksum_at(&archive, Point::End).unwrap().1,
            source.world.checksum()
        );
    }
}

#[test]
fn a_time_that_a_fast_clock_stored_is_given_up() {
    let (mut source, files) = sample(1);
    let (store, now) = (MemoryStore::of(files), source.world.time());
    let later = Timestamp(now.0 + 7_200_000_000);
    let mut writer = Writer::start(store.clone(), &mut source, None, &[]).unwrap();
    let covers_later = || checksum_at(&open(store.copy()).unwrap(), Point::Time(later)).is_ok();
    writer.collector.flush(Some(later)).unwrap();
    assert!(covers_later());
    writer.collector.flush(Some(now)).unwrap();
    assert!(!covers_later());
    writer.collector.flush(Some(later)).unwrap();
    Writer::start(store.clone(), &mut source, None, &[]).unwrap();
    assert!(!covers_later());
}

#[test]
fn a_file_after_the_manifests_end_is_deleted_only_once_the_archive_has_its_commits() {
    for has_gap in [false, true] {
        let (mut source, files) = sample(1);
        let steps = go_on(&mut source, &files, 6);
        let is_plain = |it: &&[Files]| it[1].len() == it[0].len() + 1;
        let pair = steps.windows(2).find(is_plain).unwrap();
        let last = pair[1]
            .keys()
            .find(|it| !pair[0].contains_key(*it))
            .unwrap();
        let store = MemoryStore::of(Files::from_iter(
            pair[1].clone().into_iter().chain(pair[0].clone()),
        ));
        for run in 0..2 {
            let mut writer = Writer::start(store.clone(), &mut source, None, &[]).unwrap();
            if has_gap && run == 0 {
                writer.take_image(&mut source).unwrap();
            }
            assert_eq!(store.copy().contains_key(last), has_gap || run == 0);
            writer.follow(&source).unwrap();
            writer.collector.flush(Some(source.world.time())).unwrap();
            assert_eq!(store.copy().contains_key(last), has_gap);
        }
    }
}
