//! This version writes the fixture's files again, byte for byte.
//!
//! The files are taken apart here as `docs/log-format.md` and `docs/backup.md` describe them, without
//! the product's readers. After a deliberate change of format, write a new fixture and name it here.

use std::fs;
use std::path::Path;

use bytes::{Buf, Bytes};
use worldkeep_backup::Recorder;
use worldkeep_client::schema::WorldId;
use worldkeep_log::{Entry, Job, Output, Position, RealDisk, Storage};
use worldkeep_state::ImageLoader;

use crate::fixture::unpack;

const LOG: &str = "voter1/data/log-000000000001";
const CHECKPOINT: &str = "voter1/data/checkpoint-000000000001";
const BACKUP: &str = "world.backup";

fn original(file: &str) -> Bytes {
    fs::read(unpack().path().join(file)).unwrap().into()
}

#[track_caller]
fn assert_same(file: &str, directory: &Path) {
    let name = Path::new(file).file_name().unwrap();
    let (old, new) = (original(file), fs::read(directory.join(name)).unwrap());
    let difference = old.iter().zip(&new).position(|(old, new)| old != new);
    assert_eq!(difference, None, "the first byte that differs in {file}");
    assert_eq!(new.len(), old.len(), "the length of {file}");
}

fn open(directory: &Path) -> Storage<RealDisk> {
    Storage::open(RealDisk::open(directory).unwrap(), Default::default()).unwrap()
}

fn position(fields: &mut Bytes) -> Position {
    let (term, index) = (fields.get_u64_le(), fields.get_u64_le());
    Position { term, index }
}

/// The jobs that write these records of a segment or a checkpoint.
fn jobs(mut records: Bytes) -> Vec<Job> {
    let mut jobs = Vec::new();
    while !records.is_empty() {
        let (_checksum, length) = (records.get_u32_le(), records.get_u32_le());
        let mut fields = records.split_to(length as usize);
        jobs.push(match fields.get_u8() {
            1 => continue, // The log starts a segment unasked.
            2 => Job::Append(vec![Entry {
                position: position(&mut fields),
                kind: fields.get_u8(),
                data: fields,
            }]),
            3 => Job::EndAt(position(&mut fields)),
            4 => Job::Metadata(fields),
            5 => {
                let (_version, position) = (fields.get_u32_le(), position(&mut fields));
                let metadata = fields;
                Job::BeginCheckpoint { position, metadata }
            }
            6 => Job::WriteChunk(fields.slice(size_of::<u64>()..)),
            7 => Job::FinishCheckpoint,
            tag => panic!("a record has tag {tag}"),
        });
    }
    jobs
}

#[test]
fn the_log_is_written_as_in_0_1_0() {
    let directory = tempfile::tempdir().unwrap();
    let (mut log, mut groups) = (open(directory.path()).log, original(LOG));
    while groups.split_to(4) == b"WKLG"[..] {
        let (length, _checksum) = (groups.get_u32_le(), groups.get_u32_le());
        let mut group = jobs(groups.split_to(length as usize));
        group.push(Job::Sync { token: 0 });
        log.perform(group, &mut Output::default()).unwrap();
    }
    assert_same(LOG, directory.path());
}

#[test]
fn a_checkpoint_is_written_as_in_0_1_0() {
    let directory = tempfile::tempdir().unwrap();
    let (mut background, jobs) = (
        open(directory.path()).background,
        jobs(original(CHECKPOINT)),
    );
    background.perform(jobs, &mut Output::default()).unwrap();
    assert_same(CHECKPOINT, directory.path());
}

#[test]
fn an_image_from_0_1_0_is_written_again_with_only_a_new_version() {
    let (mut loader, mut chunks) = (ImageLoader::new(), Vec::new());
    for job in jobs(original(CHECKPOINT)) {
        if let Job::WriteChunk(chunk) = job {
            loader.push(&chunk).unwrap();
            chunks.push(chunk);
        }
    }
    chunks[0] = [&[1, 2], &chunks[0][2..]].concat().into();
    let written: Vec<_> = loader.finish().unwrap().image().collect();
    assert_eq!(written.len(), chunks.len());
    for (number, (new, old)) in written.iter().zip(&chunks).enumerate() {
        assert!(new == old, "chunk {number}, of kind {}, differs", old[0]);
    }
}

#[test]
fn a_backup_is_written_as_in_0_1_0() {
    let directory = tempfile::tempdir().unwrap();
    let mut recorder = Recorder::create(&directory.path().join(BACKUP)).unwrap();
    let mut frames = original(BACKUP).slice(b"worldkeep backup\x01".len()..);
    loop {
        let (kind, length, _checksum) = (frames.get_u8(), frames.get_u32_le(), frames.get_u32_le());
        let (payload, _chain) = (frames.split_to(length as usize), frames.get_u64_le());
        let written = match kind {
            1 => recorder.begin_image(WorldId(payload[..].try_into().unwrap())),
            2 => recorder.chunk(&payload),
            3 => recorder.records(&payload),
            _ => break,
        };
        written.unwrap();
    }
    recorder.finish().unwrap();
    assert_same(BACKUP, directory.path());
}
