use bytes::Bytes;
use worldkeep_schema::Codec;

use super::memory_store::Files;
use super::*;
use crate::archive::part::{compress, decompress};

/// An archive with three images or more, merged files and pieces.
pub fn sample(seed: u64) -> (Source, Files) {
    let (mut source, store) = (Source::new(seed), MemoryStore::default());
    let mut writer = Writer::start(store.for_process(None), &mut source, None, &[]).unwrap();
    for _ in 0..40 {
        source.add_batch();
        writer.follow(&source).unwrap();
        writer.collector.advance_image().unwrap();
        writer.collector.flush(None).unwrap();
    }
    assert!(open(store.copy()).unwrap().manifest().images.len() > 2);
    (source, store.copy())
}

pub fn open(files: Files) -> Result<Archive> {
    Archive::open(Arc::new(MemoryStore::of(files)))
}

fn garbled(rng: &mut fastrand::Rng, bytes: &[u8]) -> Vec<u8> {
    let (mut bytes, at) = (bytes.to_vec(), rng.usize(..bytes.len()));
    match rng.u8(..6) {
        0 => bytes.truncate(at),
        1 => _ = bytes.remove(at),
        2 => _ = bytes.splice(at..=at, [0xff; 9].into_iter().chain([1])),
        _ => bytes[at] ^= 1 << rng.u8(..8),
    }
    bytes
}

#[test]
fn a_damaged_missing_or_foreign_file_is_named_and_gives_no_wrong_answer() {
    for seed in seeds(0..3) {
        let ((mut source, files), (_, foreign)) = (sample(seed), sample(!seed));
        for (name, bytes) in &files {
            let others = (files.values().chain(foreign.values())).filter(|it| *it != bytes);
            let other = source.rng.choice(Vec::from_iter(others)).cloned();
            let garbled = Some(garbled(&mut source.rng, bytes).into());
            for replacement in [None, other, garbled, foreign.get(name).cloned()] {
                let is_missing = replacement.is_none();
                let mut files = files.clone();
                files.remove(name);
                files.extend(replacement.map(|it| (name.clone(), it)));
                let archive = open(files).unwrap();
                let faults = archive.check_files().unwrap();
                if name == MANIFEST_COPY && is_missing {
                    assert!(faults.is_empty());
                    continue;
                }
                assert!(
                    matches!(&faults[..], [only] if only.to_string().contains(name)),
                    "{faults:?}"
                );
                let last = source.world.offset();
                let any = Offset(source.rng.u64(..=last.0));
                for (point, offset) in [(Point::End, last), (Point::Offset(any), any)] {
                    match checksum_at(&archive, point) {
                        Ok(found) => {
                            assert_eq!(found, (offset, source.checksums[offset.0 as usize]))
                        }
                        Err(error) => {
                            assert!(error.to_string().contains(name), "{error}");
                            // The image before it leads there too.
                            assert!(
                                name.ends_with(".log")
                                    || archive.manifest().images[0]
                                        .files
                                        .iter()
                                        .any(|it| it.name == *name)
                            );
                        }
                    }
                }
                match whole_history(&archive) {
                    Ok(history) => assert_eq!(history, source.commits),
                    Err(error) => assert!(error.to_string().contains(name), "{error}"),
                }
            }
        }
    }
}

/// Damages a file that the manifest names, mostly a late one.
fn damage(store: &MemoryStore, rng: &mut fastrand::Rng, originals: &mut Files) {
    let manifest = Manifest::unseal(&store.copy()[MANIFEST]).unwrap();
    let names = Vec::from_iter(manifest.files().map(|it| &it.name));
    let name = names[names.len() - 1 - (rng.usize(..names.len()) >> rng.u8(..6))];
    if !originals.contains_key(name) {
        let mut files = store.files.lock().unwrap();
        let bytes = files.remove(name).unwrap();
        files.extend((rng.bool()).then(|| (name.clone(), garbled(rng, &bytes).into())));
        originals.insert(name.clone(), bytes);
    }
}

#[test]
fn a_writer_goes_on_past_damage_and_kills_with_a_gap_only_if_the_voters_lack_the_log() {
    let (mut new_starts, mut gaps) = (0, 0);
    for seed in seeds(0..60) {
        let (mut source, files) = sample(seed);
        let (store, mut originals) = (MemoryStore::of(files), Files::new());
        let prunes = seed % 2 == 1;
        for round in (0..8).rev() {
            damage(&store, &mut source.rng, &mut originals);
            (0..source.rng.u8(..3)).for_each(|_| source.add_batch());
            if prunes && source.rng.bool() {
                source.prune_log();
            }
            let steps = (round > 0).then(|| source.rng.usize(..150));
            let mut run = || {
                let mut writer = Writer::start(store.for_process(steps), &mut source, None, &[])?;
                for turn in 0..12 {
                    source.add_batch();
                    writer.follow(&source)?;
                    while writer.collector.advance_image()? {}
                    writer.collector.flush(None)?;
                    // A running writer notices only what it merges.
                    if turn == 3 && steps.is_some() {
                        damage(&store, &mut source.rng, &mut originals);
                    }
                }
                Result::<()>::Ok(())
            };
            if let Err(error) = run() {
                assert!(error.to_string().contains("killed"), "seed {seed}: {error}");
            }
        }
        let (archive, last) = (open(store.copy()).unwrap(), source.world.offset());
        let at = |offset: Offset| (offset, source.checksums[offset.0 as usize]);
        assert_eq!(checksum_at(&archive, Point::End).unwrap(), at(last));
        for offset in (0..=last.0).step_by(7).map(Offset) {
            let found = checksum_at(&archive, Point::Offset(offset));
            assert!(
                found.is_err() || found.unwrap() == at(offset),
                "seed {seed}"
            );
        }
        let manifest = archive.manifest();
        new_starts += (manifest.images.iter())
            .filter(|it| it.broken_at.is_some())
            .count()
            - 1;
        gaps += manifest.gaps().count();

        // With the files put back, nothing was lost.
        let mut files = store.copy();
        files.extend(originals);
        let mended = open(files).unwrap();
        assert!(mended.check_files().unwrap().is_empty());
        if !prunes {
            assert_eq!(manifest.gaps().count(), 0, "seed {seed}");
            assert_eq!(whole_history(&mended).unwrap(), source.commits);
        }
    }
    assert!(new_starts > 60 && gaps > 10, "{new_starts}, {gaps}");
}

#[test]
fn a_writer_that_cannot_merge_a_damaged_piece_takes_an_image() {
    let (mut source, store) = (Source::new(1), MemoryStore::default());
    let mut writer = Writer::start(store.for_process(None), &mut source, None, &[]).unwrap();
    for turn in 0..=TINY.pieces_max {
        source.add_batch();
        writer.follow(&source).unwrap();
        while writer.collector.advance_image().unwrap() {}
        writer.collector.flush(None).unwrap();
        if turn == 0 {
            (store.files.lock().unwrap()).retain(|name, _| !name.ends_with(".log"));
        }
    }
    let found = checksum_at(&open(store.copy()).unwrap(), Point::End).unwrap();
    assert_eq!(found, (source.world.offset(), source.world.checksum()));
}

#[test]
fn a_place_with_files_but_no_manifest_is_left_alone() {
    let (mut source, mut files) = sample(1);
    files.retain(|name, _| !name.starts_with(MANIFEST));
    let store = MemoryStore::of(files.clone());
    let started = Writer::start(store.clone(), &mut source, None, &[]);
    assert!(matches!(started, Err(ArchiveError::NotEmpty(_))));
    assert_eq!(store.copy(), files);
}

#[test]
fn a_writer_goes_on_from_the_copy_of_a_damaged_or_missing_manifest_and_loses_nothing() {
    for seed in seeds(0..8) {
        let (mut source, mut files) = sample(seed);
        let sound = files.remove(MANIFEST).unwrap();
        if seed > 0 {
            files.insert(MANIFEST.into(), garbled(&mut source.rng, &sound).into());
        }
        let store = MemoryStore::of(files);
        let mut writer = Writer::start(store.clone(), &mut source, None, &[]).unwrap();
        source.add_batch();
        writer.follow(&source).unwrap();
        writer.collector.flush(None).unwrap();
        let archive = open(store.copy()).unwrap();
        assert!(archive.check_files().unwrap().is_empty());
        assert_eq!(whole_history(&archive).unwrap(), source.commits);
    }
}

#[test]
fn a_place_whose_manifest_and_copy_are_both_damaged_is_left_alone() {
    let (mut source, mut files) = sample(1);
    for name in [MANIFEST, MANIFEST_COPY] {
        files.get_mut(name).unwrap().truncate(100);
    }
    let store = MemoryStore::of(files.clone());
    let started = Writer::start(store.clone(), &mut source, None, &[]);
    assert!(matches!(started, Err(ArchiveError::Damaged(it)) if it == MANIFEST));
    assert_eq!(store.copy(), files);
}

/// Each change gets valid checksums, so that it reaches a decoder.
#[test]
fn no_content_makes_a_reader_panic() {
    let (_, files) = sample(1);
    let sound = Manifest::unseal(&files[MANIFEST]).unwrap();
    for seed in seeds(0..600) {
        let (mut rng, mut files, mut manifest) =
            (fastrand::Rng::with_seed(seed), files.clone(), sound.clone());
        let log = &mut manifest.logs[rng.usize(..sound.logs.len())];
        let mut part = Part::read(&MemoryStore::of(files.clone()), &log.file).unwrap();
        let kind = rng.u8(..4);
        let mut garble = |packed: &[u8]| compress(&garbled(&mut rng, &decompress(packed).unwrap()));
        match kind {
            0 => part.blocks[0] = garble(&part.blocks[0]),
            1 => part.history[0].0 = garble(&part.history[0].0),
            _ => {}
        }
        let (file, mut bytes) = part.encode(log.file.name.clone());
        log.file = file;
        if kind == 2 {
            bytes = log.file.replace_directory(&bytes, garble);
        }
        files.insert(log.file.name.clone(), bytes);
        let body = match kind {
            3 => garbled(&mut rng, &manifest.to_bytes()),
            _ => manifest.to_bytes(),
        };
        files.insert(MANIFEST.into(), Manifest::seal_body(&body));
        files.remove(MANIFEST_COPY);
        let Ok(archive) = open(files) else { continue };
        _ = (archive.check_files(), whole_history(&archive));
        if let Ok(mut reader) =
            crate::Reader::new(Stream::new(archive, Point::Offset(Offset(0)), false))
        {
            while reader.advance().is_ok_and(|has_more| has_more) {}
        }
    }
    for length in 0..files[MANIFEST].len() {
        let cut: Bytes = files[MANIFEST].slice(..length);
        assert!(matches!(
            Manifest::unseal(&cut),
            Err(ArchiveError::Damaged(_))
        ));
    }
}
