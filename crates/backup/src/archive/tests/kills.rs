use std::sync::Mutex;
use std::sync::mpsc;

use worldkeep_schema::Codec;

use super::source::{ITEM, KEYS};
use super::*;
use crate::Reader;

const KEEP: Duration = Duration::from_secs(60);

fn open(store: &MemoryStore) -> Option<Archive> {
    match Archive::open(Arc::new(store.clone())) {
        Err(ArchiveError::NoManifest | ArchiveError::NoImage) => None,
        opened => Some(opened.unwrap()),
    }
}

fn is_in_gap(archive: &Archive, offset: Offset) -> bool {
    (archive.manifest().gaps()).any(|(gap, _)| gap.after < offset && offset < gap.resumes)
}

/// What the archive's history must have.
fn expected_history(archive: &Archive, source: &Source) -> Vec<Recorded> {
    let manifest = archive.manifest();
    let commits =
        &source.commits[archive.start().offset.0 as usize..manifest.end.offset.0 as usize];
    let is_lost = |it: &Recorded| {
        manifest
            .gaps()
            .any(|(gap, _)| gap.after < it.offset && it.offset <= gap.resumes)
    };
    let mut commits = Vec::from_iter(commits.iter().filter(|it| !is_lost(it)).cloned());
    for commit in &mut commits {
        let epoch = manifest
            .epochs
            .iter()
            .rfind(|it| it.first <= commit.offset)
            .unwrap();
        (commit.changes).retain(|(table, ..)| epoch.indexed_columns(*table).is_some());
    }
    commits.retain(|it| !it.changes.is_empty());
    commits
}

pub fn check(archive: &Archive, source: &mut Source) {
    let (first, last) = (archive.start().offset, archive.manifest().end.offset);
    let at = |offset: Offset| (offset, source.checksums[offset.0 as usize]);
    assert!(archive.check_files().unwrap().is_empty());
    assert_eq!(checksum_at(archive, Point::End).unwrap(), at(last));
    for _ in 0..4 {
        let offset = Offset(source.rng.u64(first.0.saturating_sub(2)..=last.0 + 2));
        let is_there = (first..=last).contains(&offset) && !is_in_gap(archive, offset);
        for point in [
            Point::Offset(offset),
            Point::Time(Timestamp(offset.0 as i64 * 1_000_000)),
        ] {
            // A gap may hold commits of the same time as the last one before it.
            let is_in_doubt = matches!(point, Point::Time(_))
                && archive
                    .manifest()
                    .gaps()
                    .any(|(gap, _)| gap.after == offset);
            assert_eq!(
                checksum_at(archive, point).ok(),
                (is_there && !is_in_doubt).then(|| at(offset)),
                "{point:?}"
            );
        }
    }

    let expected = expected_history(archive, source);
    assert_eq!(whole_history(archive).unwrap(), expected);
    let (column, value) = (source.rng.u16(..2), source.rng.u64(..KEYS));
    let [since, until] = [(); 2].map(|()| Timestamp(source.rng.i64(0..=last.0 as i64) * 1_000_000));
    let times = since..=until.max(Timestamp(source.rng.i64(0..=last.0 as i64 * 2_000_000)));
    let has_value =
        |row: &Vec<u8>| <[u64; 3]>::from_bytes(row).unwrap()[usize::from(column)] == value;
    let sought = |it: &Recorded| {
        (it.changes.iter())
            .any(|(table, old, new)| *table == ITEM && old.iter().chain(new).any(has_value))
    };
    let terms = vec![vec![
        Term::table(ITEM),
        Term::value(ITEM, column, &value.to_bytes()),
    ]];
    let epochs = 0..archive.manifest().epochs.len();
    let found = epochs
        .flat_map(|it| search_epoch(archive, it, terms.clone(), times.clone(), sought).unwrap());
    let expected = expected
        .into_iter()
        .filter(|it| sought(it) && times.contains(&it.time));
    assert_eq!(Vec::from_iter(found), Vec::from_iter(expected));
}

/// What a writer has been told is stored, and what it has been allowed to lose.
#[derive(Default)]
pub struct Promises {
    pub stored: Offset,
    pub erased: Offset,
    /// The offsets of the images that it was sent.
    images: Vec<Offset>,
}

pub fn act(
    writer: &mut Writer,
    source: &mut Source,
    promises: &mut Promises,
    may_lose: bool,
) -> Result<()> {
    match source.rng.u8(..40) {
        0 if may_lose => {
            promises.images.push(source.world.offset());
            writer.take_image(source)?;
        }
        1 if may_lose => {
            promises.erased = writer.collector.world().offset();
            writer.collector.erase_past()?;
        }
        ..10 => _ = writer.collector.advance_image()?,
        10..22 => {
            writer
                .collector
                .flush(Some(writer.collector.world().time()))?;
            promises.stored = writer.collector.world().offset();
        }
        _ => writer.follow(source)?,
    }
    Ok(())
}

#[test]
fn an_archive_is_right_wherever_its_writer_is_killed() {
    for seed in seeds(0..12) {
        eprintln!("seed {seed}");
        let (mut source, store) = (Source::new(seed), MemoryStore::default());
        let (keep, may_lose) = ((seed % 3 == 0).then_some(KEEP), seed % 2 == 0);
        let (mut promises, mut first) = (Promises::default(), None);
        // One that has been paused, and whose archive another has taken over.
        let mut paused: Option<Writer> = None;
        for _ in 0..25 {
            let process = store.for_process(Some(source.rng.usize(..80)));
            let left_out: &[&str] = if source.rng.bool() {
                &["position"]
            } else {
                &[]
            };
            let mut writer = Writer::start(process, &mut source, keep, left_out).ok();
            for _ in 0..source.rng.usize(..60) {
                if source.rng.u8(..3) == 0 {
                    source.add_batch();
                }
                for writer in [&mut writer, &mut paused] {
                    writer.take_if(|it| act(it, &mut source, &mut promises, may_lose).is_err());
                }
            }
            paused = writer;
            let Some(archive) = open(&store) else {
                continue;
            };
            check(&archive, &mut source);
            let (start, manifest) = (archive.start().offset, archive.manifest());
            let kept_from = keep.map_or(0, |it| manifest.end.offset.0.saturating_sub(it.as_secs()));
            assert!(
                start
                    <= (*first.get_or_insert(start))
                        .max(promises.erased)
                        .max(Offset(kept_from))
            );
            assert!(manifest.end.offset >= promises.stored);
            // Wherever it was killed, the copy alone has all that was said to be stored.
            let mut files = store.copy();
            files.remove(MANIFEST);
            match open(&MemoryStore::of(files)) {
                Some(by_copy) => {
                    assert!(by_copy.manifest().end.offset >= promises.stored);
                    assert!(
                        matches!(&by_copy.check_files().unwrap()[..], [ArchiveError::Missing(it)] if it == MANIFEST)
                    );
                }
                None => assert!(manifest.logs.is_empty()),
            }
            assert!(
                manifest
                    .gaps()
                    .all(|(gap, _)| promises.images.contains(&gap.resumes))
            );
        }

        let mut writer = Writer::start(store.for_process(None), &mut source, keep, &[]).unwrap();
        writer.follow(&source).unwrap();
        writer.collector.erase_past().unwrap();
        let archive = open(&store).unwrap();
        check(&archive, &mut source);
        let manifest = archive.manifest();
        assert_eq!(archive.start().offset, source.world.offset());
        assert!(manifest.logs.is_empty() && manifest.images.len() == 1);
        assert_eq!(
            store.copy().len(),
            manifest.files().count() + 2,
            "files were left behind"
        );
    }
}

#[test]
fn old_files_are_deleted_once_a_later_image_is_old_enough() {
    let (mut source, store) = (Source::new(1), MemoryStore::default());
    let mut writer = Writer::start(store.for_process(None), &mut source, Some(KEEP), &[]).unwrap();
    for _ in 0..300 {
        source.add_batch();
        writer.follow(&source).unwrap();
        writer.collector.advance_image().unwrap();
        writer.collector.flush(Some(source.world.time())).unwrap();
    }
    let archive = open(&store).unwrap();
    let oldest = source.world.offset().0 - KEEP.as_secs();
    assert!(
        archive.start().offset.0 <= oldest && archive.manifest().images[1].at.offset.0 > oldest
    );
    assert_eq!(store.copy().len(), archive.manifest().files().count() + 2);
}

/// The disk fills at each of the writer's steps in turn, and the world goes on without it.
#[test]
fn a_writer_on_a_full_disk_deletes_the_files_that_have_grown_old_meanwhile() {
    let keep = Duration::from_secs(1000);
    for batches in 60..100 {
        let (mut source, store) = (Source::new(1), MemoryStore::default());
        let process = store.for_process(Some(100_000));
        let mut writer = Writer::start(process.clone(), &mut source, Some(keep), &[]).unwrap();
        let mut step = |source: &mut Source| {
            source.add_batch();
            writer.follow(source).unwrap();
            writer.collector.advance_image().unwrap();
            writer.collector.flush(Some(source.world.time())).unwrap();
        };
        (0..batches).for_each(|_| step(&mut source));
        let size = open(&store).unwrap().manifest().size_bytes() as usize;
        *process.room.lock().unwrap() = Some(size + batches % 4 * 700);
        for _ in 0..12 {
            let later = Timestamp(source.world.time().0 + keep.as_micros() as i64);
            source.clock.fetch_max(later.0, Relaxed);
            step(&mut source);
        }
        let archive = open(&store).unwrap();
        assert!(archive.start().offset > Offset(0));
        assert_eq!(archive.manifest().end.offset, source.world.offset());
        check(&archive, &mut source);
    }
}

#[test]
fn readers_go_on_while_the_writer_merges_the_files_that_they_were_to_read() {
    for seed in seeds(0..8) {
        let store = MemoryStore::default();
        let (orders, ordered) = mpsc::sync_channel::<()>(0);
        let (answer, answers) = mpsc::channel::<()>();
        let process = store.for_process(None);
        let write = move || {
            let mut source = Source::new(seed);
            let mut writer = Writer::start(process, &mut source, None, &[]).unwrap();
            for () in ordered {
                if source.batches.len() < 200 && source.rng.bool() {
                    source.add_batch();
                    writer.follow(&source).unwrap();
                    writer.collector.advance_image().unwrap();
                    writer.collector.flush(None).unwrap();
                }
                answer.send(()).unwrap();
            }
            source
        };
        // The readers fill the shared pool while they wait for it.
        let pool = rayon::ThreadPoolBuilder::new()
            .num_threads(1)
            .build()
            .unwrap();
        let writing = std::thread::spawn(move || pool.install(write));
        let answers = Mutex::new(answers);
        let let_it_write = Arc::new(move || {
            let answers = answers.lock().unwrap();
            orders.send(()).unwrap();
            answers.recv().unwrap();
        });
        let mut seen = Vec::new();
        let mut reading = store.clone();
        reading.before_read = Some(let_it_write.clone());
        for _ in 0..6 {
            (0..5).for_each(|_| let_it_write());
            let archive = open(&reading).unwrap();
            let history = whole_history(&archive).unwrap();
            let fresh = open(&reading).unwrap();
            assert!(fresh.check_files().unwrap().is_empty());
            let fresh = open(&reading).unwrap();
            let mut reader =
                Reader::new(Stream::new(fresh.clone(), Point::Offset(Offset(0)), false)).unwrap();
            while reader.advance().unwrap() {}
            assert!(reader.is_finished() && reader.world().offset() >= fresh.manifest().end.offset);
            seen.push((archive.manifest().end.offset, history, reader.into_world()));
        }
        drop((let_it_write, reading));
        let source = writing.join().unwrap();
        for (end, history, world) in seen {
            assert_eq!(history, source.commits[..end.0 as usize]);
            assert_eq!(
                world.checksum(),
                source.checksums[world.offset().0 as usize]
            );
        }
    }
}
