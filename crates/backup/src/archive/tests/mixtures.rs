//! An archive is copied again and again, and the copies go on apart. Any files of one are then put among
//! those of another, or of a stranger, and a writer runs there.

use std::collections::BTreeMap;

use super::damage::{open, sample};
use super::faults::on_one_thread;
use super::memory_store::Files;
use super::*;
use crate::archive::choice::Choice;

const KEEP: Duration = Duration::from_secs(40);

/// The offsets that can be restored only with each file that a manifest has ever named.
type Contents = BTreeMap<String, [Offset; 2]>;

fn note_contents(files: &Files, contents: &mut Contents) {
    let Ok(archive) = open(files.clone()) else {
        return;
    };
    for image in &archive.manifest().images {
        let offsets = [image.at.offset; 2];
        contents.extend(image.files.iter().map(|it| (it.name.clone(), offsets)));
    }
    for log in &archive.manifest().logs {
        let offsets = [log.before.offset.next(), log.after.offset];
        contents.insert(log.file.name.clone(), offsets);
    }
}

fn step(writer: &mut Writer, source: &mut Source) -> Result<()> {
    source.add_batch();
    writer.follow(source)?;
    writer.collector.advance_image()?;
    writer.collector.flush(Some(source.world.time()))
}

/// Copies of one archive at many moments. Their runs have expired files, erased them, left gaps and been killed.
fn relatives(source: &mut Source, contents: &mut Contents) -> Vec<Files> {
    let mut copies = vec![Files::new()];
    for round in 0..12 {
        let from = copies.len() - 1 - (source.rng.usize(..copies.len()) >> source.rng.u8(..3));
        let store = MemoryStore::of(copies[from.max(round.min(1))].clone());
        let steps = (round > 0 && source.rng.u8(..3) == 0).then(|| source.rng.usize(4..80));
        let keep = (source.rng.u8(..4) == 0).then_some(KEEP);
        let mut run = || {
            let mut writer = Writer::start(store.for_process(steps), source, keep, &[])?;
            for _ in 0..source.rng.usize(1..10) {
                match source.rng.u8(..16) {
                    0 => writer.collector.erase_past()?,
                    1 => writer.take_image(source)?,
                    _ => step(&mut writer, source)?,
                }
                copies.push(store.copy());
            }
            Result::<()>::Ok(())
        };
        if let Err(error) = run() {
            assert!(error.to_string().contains("killed"), "{error}");
            copies.push(store.copy());
        }
    }
    copies.iter().for_each(|it| note_contents(it, contents));
    copies.split_off(1)
}

fn mixture(rng: &mut fastrand::Rng, under: &Files, over: &Files) -> Files {
    let kind = rng.u8(..6);
    let mut is_copied = |name: &str| match kind {
        0 => name.starts_with(MANIFEST),
        1 => !name.starts_with(MANIFEST),
        2 => rng.u8(..4) > 0,
        _ => true,
    };
    let copied = over.iter().filter(|(name, _)| is_copied(name));
    (under.iter().chain(copied))
        .map(|(name, bytes)| (name.clone(), bytes.clone()))
        .collect()
}

#[test]
fn whatever_files_are_mixed_a_writer_deletes_none_that_has_a_commit_of_its_own() {
    on_one_thread(|| {
        let (mut runs, mut strays_deleted) = (0, 0);
        for seed in seeds(0..6) {
            let (mut source, mut contents) = (Source::new(seed), Contents::new());
            let copies = relatives(&mut source, &mut contents);
            let (_, stranger) = sample(!seed);
            for round in 0..60 {
                let context = format!("seed {seed}, round {round}");
                let [under, over] = [(); 2].map(|()| source.rng.choice(&copies).unwrap());
                let under = if round % 10 == 0 { &stranger } else { under };
                let files = mixture(&mut source.rng, under, over);
                let store = MemoryStore::of(files.clone());
                let chosen = Choice::for_reader(&store).map(|it| it.manifest);
                if chosen.as_ref().is_ok_and(|it| it.id == id_of(&stranger)) {
                    continue;
                }
                let keep = (round % 4 == 1).then_some(KEEP);
                let Ok(mut writer) = Writer::start(store.clone(), &mut source, keep, &[]) else {
                    assert_eq!(store.copy(), files, "{context}");
                    continue;
                };
                if round % 7 == 0 {
                    writer.take_image(&mut source).unwrap();
                }
                step(&mut writer, &mut source).unwrap();
                let (chosen, left) = (chosen.unwrap(), store.copy());
                let archive = open(left.clone()).unwrap();
                let is_expired = |offset: Offset| {
                    keep.is_some_and(|it| offset.0 + it.as_secs() <= source.world.offset().0)
                };
                runs += 1;
                for name in files.keys().filter(|it| !left.contains_key(*it)) {
                    assert!(!stranger.contains_key(name), "{context}: {name}");
                    // What no manifest has named was never said to be stored.
                    let Some(&[first, last]) = contents.get(name) else {
                        continue;
                    };
                    let begins = PartFile::offset_in(name).unwrap();
                    if is_expired(begins) || chosen.files().any(|it| it.name == *name) {
                        continue;
                    }
                    // Another copy's run may have followed another history of the world.
                    assert_eq!(PartFile::run_in(name), Some(chosen.run), "{context}");
                    for offset in (first.0..=last.0).map(Offset) {
                        let restored = checksum_at(&archive, Point::Offset(offset));
                        assert!(restored.is_ok(), "{context}: {name} had {offset}");
                    }
                    strays_deleted += 1;
                }
            }
        }
        assert!(runs > 100 && strays_deleted > 5, "{runs} {strays_deleted}");
    });
}

fn id_of(files: &Files) -> u64 {
    Manifest::unseal(&files[MANIFEST]).unwrap().id
}

#[test]
fn the_next_run_deletes_all_that_a_killed_one_has_left() {
    for (steps, keep) in (0..400).flat_map(|it| [(it, None), (it, Some(KEEP))]) {
        let (mut source, store) = (Source::new(steps as u64), MemoryStore::default());
        let mut run = || {
            let mut writer = Writer::start(store.for_process(Some(steps)), &mut source, keep, &[])?;
            loop {
                step(&mut writer, &mut source)?;
            }
        };
        let killed: Result<()> = run();
        assert!(killed.is_err_and(|it| it.to_string().contains("killed")));
        let mut writer = Writer::start(store.for_process(None), &mut source, keep, &[]).unwrap();
        step(&mut writer, &mut source).unwrap();
        while writer.collector.advance_image().unwrap() {}
        let (files, archive) = (store.copy(), open(store.copy()).unwrap());
        let names = Vec::from_iter(files.into_keys());
        assert_eq!(archive.manifest().strays(&names), [""; 0], "{steps} steps");
    }
}
