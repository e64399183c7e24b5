//! This version writes the fixture's files again, byte for byte.
//!
//! The files are taken apart here as `docs/internals/log-format.md` describes them, without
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
    let (old, new) = (original(file), written(file, directory));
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

/// The records of each group of a segment.
fn groups(mut segment: Bytes) -> Vec<Bytes> {
    let mut groups = Vec::new();
    while segment.split_to(4) == b"WKLG"[..] {
        let (length, _checksum) = (segment.get_u32_le(), segment.get_u32_le());
        groups.push(segment.split_to(length as usize));
    }
    groups
}

fn written(file: &str, directory: &Path) -> Bytes {
    let name = Path::new(file).file_name().unwrap();
    fs::read(directory.join(name)).unwrap().into()
}

/// These records, with version 2 in the first.
fn of_version_2(records: &[u8]) -> Vec<u8> {
    let mut records = records.to_vec();
    records[9] = 2;
    let length = (&records[4..]).get_u32_le() as usize;
    let checksum = crc32fast::hash(&records[4..8 + length]);
    records[..4].copy_from_slice(&checksum.to_le_bytes());
    records
}

#[test]
fn a_log_from_0_1_0_is_written_again_with_only_a_new_start() {
    let directory = tempfile::tempdir().unwrap();
    let (mut log, old) = (open(directory.path()).log, groups(original(LOG)));
    for group in &old {
        let mut group = jobs(group.clone());
        group.push(Job::Sync { token: 0 });
        log.perform(group, &mut Output::default()).unwrap();
    }
    let new = groups(written(LOG, directory.path()));
    // A record follows it, which says that the directory was empty.
    assert!(new[0].starts_with(&of_version_2(&old[0])));
    assert!(new[1..] == old[1..]);
}

/// Version 0.1.0 refuses a segment of version 2, but would cut its own at a record that it lacks.
#[test]
fn a_log_from_0_1_0_goes_on_in_a_new_segment_whose_loss_is_noticed() {
    let directory = unpack();
    let data = directory.path().join("voter1/data");
    assert_eq!(open(&data).recovered.damage, [""; 0]);
    let (old, new) = (groups(original(LOG)), groups(written(LOG, &data)));
    assert!(new == [old, vec![Bytes::new()]].concat());
    // This panics at a tag that format 1 lacks.
    jobs(groups(written("log-000000000002", &data)).remove(0));
    fs::remove_file(data.join("log-000000000002")).unwrap();
    assert_eq!(open(&data).recovered.lost_through, Position::UNKNOWN);
}

#[test]
fn a_checkpoint_from_0_1_0_is_written_again_with_only_a_new_version() {
    let directory = tempfile::tempdir().unwrap();
    let (mut background, jobs) = (
        open(directory.path()).background,
        jobs(original(CHECKPOINT)),
    );
    background.perform(jobs, &mut Output::default()).unwrap();
    assert!(written(CHECKPOINT, directory.path()) == of_version_2(&original(CHECKPOINT)));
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
    chunks[0] = [&[1, 4], &chunks[0][2..]].concat().into();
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
