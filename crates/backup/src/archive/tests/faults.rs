//! Two writers take an archive in a bucket from each other. Any request may fail, lose its answer or take
//! effect late, and the other writer may act between any two requests.

use std::cell::RefCell;
use std::sync::Mutex;

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use super::damage::open;
use super::kills::{Promises, act, check};
use super::memory_store::Files;
use super::*;

/// How a store treats the condition of a write.
#[derive(Clone, Copy, Default, PartialEq)]
enum Conditions {
    #[default]
    Honoured,
    Ignored,
    IfNoneMatchIgnored,
    TagsNeverMatch,
}

type ErrorOfText = fn(String) -> StoreError;
type Request = Box<dyn Fn(&mut Files) + Send>;

#[derive(Default)]
struct Server {
    files: Files,
    rng: fastrand::Rng,
    conditions: Conditions,
    ignores_deletions: bool,
    /// What it answers when asked to delete a file whose name has this text.
    deletion_error: Option<(&'static str, ErrorOfText)>,
    bad_reads_of_logs: u32,
    /// Writes of a manifest that are still on their way.
    late: Vec<Request>,
}

#[derive(Clone)]
struct Faulty(Arc<Mutex<Server>>);

thread_local! {
    /// Gives the other writer a turn.
    static MEANWHILE: RefCell<Option<Box<dyn FnMut()>>> = const { RefCell::new(None) };
}

fn tag_of(bytes: &Bytes) -> String {
    xxh3_64(bytes).to_string()
}

impl Faulty {
    fn new(seed: u64) -> Faulty {
        Faulty(Arc::new(Mutex::new(Server {
            rng: fastrand::Rng::with_seed(seed),
            ..Server::default()
        })))
    }

    fn server(&self) -> std::sync::MutexGuard<'_, Server> {
        self.0.lock().unwrap()
    }

    fn store(&self) -> Patient {
        let random = self.server().rng.u64(..);
        Patient {
            store: Arc::new(Bucket::new(self.clone(), random)),
            patience: Arc::new(Tireless),
        }
    }

    fn request<T>(&self, serve: impl FnOnce(&mut Files) -> StoreResult<T>) -> StoreResult<T> {
        let has_pause = self.server().rng.u8(..12) == 0;
        if has_pause && let Some(mut meanwhile) = MEANWHILE.take() {
            meanwhile();
            MEANWHILE.set(Some(meanwhile));
        }
        let Server {
            files, rng, late, ..
        } = &mut *self.server();
        if !late.is_empty() && rng.u8(..6) == 0 {
            late.swap_remove(rng.usize(..late.len()))(files);
        }
        let failure = Err(StoreError::Passing("no answer".into()));
        match rng.u8(..16) {
            0 => failure,
            1 => serve(files).map(drop).or(Ok(())).and(failure),
            _ => serve(files),
        }
    }
}

impl Objects for Faulty {
    fn list(&self) -> StoreResult<Vec<String>> {
        self.request(|files| Ok(files.keys().cloned().collect()))
    }

    fn get_range(&self, name: &str, range: Range<u64>) -> StoreResult<Bytes> {
        if name.ends_with(".log") && self.server().bad_reads_of_logs > 0 {
            self.server().bad_reads_of_logs -= 1;
            return Err(StoreError::Damaged("a bad sector".into()));
        }
        let (file, _) = self.get(name)?;
        let [start, end] = [range.start, range.end].map(|it| file.len().min(it as usize));
        Ok(file.slice(start..end))
    }

    fn get(&self, name: &str) -> StoreResult<(Bytes, String)> {
        let file = self.request(|files| files.get(name).cloned().ok_or(StoreError::Absent))?;
        Ok((file.clone(), tag_of(&file)))
    }

    fn put(&self, name: &str, bytes: &Bytes, over: Over<'_>) -> StoreResult<String> {
        let conditions = self.server().conditions;
        let wanted = match (over, conditions) {
            (Over::Anything, _)
            | (_, Conditions::Ignored)
            | (Over::Nothing, Conditions::IfNoneMatchIgnored) => None,
            (Over::Nothing, _) => Some(None),
            (Over::Tag(_), Conditions::TagsNeverMatch) => Some(Some(String::new())),
            (Over::Tag(tag), _) => Some(Some(tag.to_owned())),
        };
        let (key, bytes) = (name.to_owned(), bytes.clone());
        let put = move |files: &mut Files| {
            if wanted
                .as_ref()
                .is_some_and(|it| *it != files.get(&key).map(tag_of))
            {
                return Err(StoreError::Conflict);
            }
            files.insert(key.clone(), bytes.clone());
            Ok(tag_of(&bytes))
        };
        let answer = self.request(&put);
        if matches!(answer, Err(StoreError::Passing(_))) && name.starts_with(MANIFEST) {
            self.server()
                .late
                .push(Box::new(move |files| _ = put(files)));
        }
        answer
    }

    fn delete(&self, name: &str) -> StoreResult<()> {
        if let Some((text, error)) = self.server().deletion_error
            && name.contains(text)
        {
            return Err(error("it is locked".into()));
        }
        let is_ignored = self.server().ignores_deletions;
        self.request(|files| Ok(_ = (!is_ignored).then(|| files.remove(name))))
    }
}

struct Tireless;

impl Patience for Tireless {
    fn begins(&self, _: &str) {}

    fn ends(&self, _: &str) {}

    fn waits_after(&self, step: &str, error: &StoreError, failures: u32) -> bool {
        assert!(failures < 200, "it cannot {step}: {error}");
        !matches!(error, StoreError::Refused(_))
    }
}

/// Each has a world of its own, and both worlds have one history.
struct Rival {
    bucket: Faulty,
    source: Source,
    writer: Option<Writer>,
    promises: Promises,
    rng: fastrand::Rng,
    losses: u32,
}

const BATCHES: usize = 150;

impl Rival {
    fn new(bucket: &Faulty, seed: u64, number: u64) -> Rival {
        let mut source = Source::new(seed);
        source.add_batch();
        Rival {
            bucket: bucket.clone(),
            source,
            writer: None,
            promises: Promises::default(),
            rng: fastrand::Rng::with_seed(seed * 2 + number),
            losses: 0,
        }
    }

    fn turn(&mut self, is_eager: bool) {
        // Only the world's commits draw on the source's own numbers, so that they are the same for both.
        if self.source.batches.len() < BATCHES && self.rng.bool() {
            self.source.add_batch();
        }
        let stored =
            open(self.bucket.server().files.clone()).map(|it| it.manifest().position.index);
        while self.source.batches.len() < stored.as_ref().map_or(0, |it| *it as usize) {
            self.source.add_batch();
        }
        std::mem::swap(&mut self.rng, &mut self.source.rng);
        let result = match &mut self.writer {
            Some(writer) => act(writer, &mut self.source, &mut self.promises, false),
            None if is_eager => Writer::start(self.bucket.store(), &mut self.source, None, &[])
                .map(|writer| self.writer = Some(writer)),
            None => Ok(()),
        };
        std::mem::swap(&mut self.rng, &mut self.source.rng);
        if let Err(error) = result {
            assert!(matches!(error, ArchiveError::TakenOver), "{error}");
            (self.writer, self.losses) = (None, self.losses + 1);
        }
    }
}

/// The writers' parallel steps then run on the thread that has the hook, in one order.
pub fn on_one_thread(test: impl FnOnce() + Send) {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1);
    pool.build().unwrap().install(test);
}

#[test]
fn two_writers_lose_nothing_whatever_becomes_of_their_requests() {
    on_one_thread(|| {
        let mut losses = 0;
        for seed in seeds(0..30) {
            eprintln!("seed {seed}");
            let bucket = Faulty::new(seed);
            let mut first = Rival::new(&bucket, seed, 0);
            first.turn(true);
            let second = std::rc::Rc::new(RefCell::new(Rival::new(&bucket, seed, 1)));
            let (other, mut rng) = (second.clone(), fastrand::Rng::with_seed(seed));
            MEANWHILE.set(Some(Box::new(move || {
                other.borrow_mut().turn(rng.u8(..8) == 0)
            })));
            for round in 0..200 {
                first.turn(round % 3 == 0);
                let files = bucket.server().files.clone();
                let mut by_copy = files.clone();
                by_copy.remove(MANIFEST);
                let stored = first.promises.stored.max(second.borrow().promises.stored);
                for archive in [files, by_copy].map(|it| open(it).unwrap()) {
                    assert!(archive.manifest().end.offset >= stored);
                    assert!(
                        archive
                            .manifest()
                            .files()
                            .all(|it| it.exists(&*archive.store).unwrap())
                    );
                }
            }
            MEANWHILE.take();
            (first.source.batches.len()..BATCHES).for_each(|_| first.source.add_batch());
            let archive = open(bucket.server().files.clone()).unwrap();
            assert_eq!(archive.manifest().gaps().count(), 0);
            check(&archive, &mut first.source);
            losses += first.losses + second.borrow().losses;
        }
        assert!(losses > 60, "{losses}");
    });
}

#[test]
fn a_lone_writer_ends_at_no_fault_and_writes_a_deleted_manifest_again() {
    on_one_thread(|| {
        for seed in seeds(0..10) {
            let bucket = Faulty::new(seed);
            let mut only = Rival::new(&bucket, seed, 0);
            for round in 0..200 {
                only.turn(true);
                if round % 7 == 0 {
                    let name = [MANIFEST, MANIFEST_COPY][round % 2];
                    only.writer.as_mut().unwrap().collector.flush(None).unwrap();
                    bucket.server().files.remove(name);
                }
            }
            assert_eq!(only.losses, 0);
            only.writer.unwrap().collector.flush(None).unwrap();
            check(
                &open(bucket.server().files.clone()).unwrap(),
                &mut only.source,
            );
        }
    });
}

#[test]
fn a_store_that_does_not_honour_conditions_is_refused_and_left_empty() {
    for conditions in [
        Conditions::Ignored,
        Conditions::IfNoneMatchIgnored,
        Conditions::TagsNeverMatch,
    ] {
        let bucket = Faulty::new(1);
        bucket.server().conditions = conditions;
        let started = Writer::start(bucket.store(), &mut Source::new(1), None, &[]);
        assert!(started.is_err_and(|it| it.to_string().contains("conditional writes")));
        assert!(bucket.server().files.is_empty());
    }
}

#[test]
fn an_erasure_fails_if_its_files_stay() {
    let bucket = Faulty::new(1);
    let mut writer = Writer::start(bucket.store(), &mut Source::new(1), None, &[]).unwrap();
    bucket.server().ignores_deletions = true;
    assert!(matches!(
        writer.collector.erase_past(),
        Err(ArchiveError::NotDeleted(_))
    ));
}

#[test]
fn a_deletion_that_fails_for_good_holds_up_no_commit_and_no_other_deletion() {
    on_one_thread(|| {
        let errors: [ErrorOfText; 2] = [StoreError::Refused, StoreError::Passing];
        for (text, error) in errors.into_iter().flat_map(|it| [(".", it), ("2.", it)]) {
            let (bucket, mut source) = (Faulty::new(1), Source::new(1));
            bucket.server().deletion_error = Some((text, error));
            let mut writer = Writer::start(bucket.store(), &mut source, None, &[]).unwrap();
            let mut strays_after = |writer: &mut Writer, batches| {
                for _ in 0..batches {
                    source.add_batch();
                    writer.follow(&source).unwrap();
                    writer.collector.flush(None).unwrap();
                }
                let files = bucket.server().files.clone();
                let archive = open(files.clone()).unwrap();
                assert_eq!(archive.manifest().end.offset, source.world.offset());
                (archive.manifest()).strays(&Vec::from_iter(files.into_keys()))
            };
            let left = strays_after(&mut writer, 60);
            assert!(!left.is_empty() && left.iter().all(|it| it.contains(text)));
            let erased = writer.collector.erase_past();
            assert!(erased.is_err_and(|it| it.to_string().contains("it is locked")));
            bucket.server().deletion_error = None;
            assert_eq!(strays_after(&mut writer, 40), [""; 0]);
        }
    });
}

#[test]
fn a_file_that_cannot_be_read_is_damaged_only_after_several_tries() {
    let (mut source, files) = super::damage::sample(1);
    let last = open(files.clone())
        .unwrap()
        .manifest()
        .images
        .last()
        .unwrap()
        .number;
    for (failures, new_images) in [(2, 0), (u32::MAX, 1)] {
        let bucket = Faulty::new(1);
        bucket.server().files = files.clone();
        bucket.server().bad_reads_of_logs = failures;
        Writer::start(bucket.store(), &mut source, None, &[]).unwrap();
        let archive = open(bucket.server().files.clone()).unwrap();
        assert_eq!(
            archive.manifest().images.last().unwrap().number,
            last + new_images
        );
        assert!(archive.check_files().unwrap().is_empty());
    }
}
