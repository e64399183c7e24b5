//! On a disk whose syncs are slow, the background lane keeps up with the log's large groups.

use bytes::Bytes;
use worldkeep_log::{Config, Disk, Done, Entry, Job, Lane, MemoryDisk, Output, Storage};

use crate::harness::{entry, run, size};

const GROUP_BYTES: usize = 512 << 10;
const SEGMENT_BYTES: usize = 8 << 20;
const CHUNK_BYTES: usize = 128 << 10;
const CHECKPOINT_BYTES: usize = 16 << 20;

#[test]
fn segments_and_checkpoints_keep_up_with_large_groups() {
    let config = Config {
        segment_bytes_max: SEGMENT_BYTES as u64,
        ..Config::default()
    };
    let disk = MemoryDisk::default();
    let mut storage = Storage::open(disk.clone(), config).unwrap();
    run(&mut storage, vec![Job::LostThrough(Default::default())]).unwrap();
    let (mut output, mut saved_at) = (Output::default(), None);
    let (data, begun_at) = (Bytes::from(vec![7; GROUP_BYTES]), 20);
    for index in 1..=100 {
        let entry = Entry {
            data: data.clone(),
            ..entry(1, index)
        };
        if index == begun_at {
            let (position, metadata) = (entry.position, Bytes::new());
            let chunk = |_| Job::WriteChunk(data.slice(..CHUNK_BYTES));
            (output.jobs).push(Job::BeginCheckpoint { position, metadata });
            (output.jobs).extend((0..CHECKPOINT_BYTES / CHUNK_BYTES).map(chunk));
            output.jobs.push(Job::FinishCheckpoint);
        }
        (output.jobs).extend([Job::Append(vec![entry]), Job::Sync { token: index }]);
        let jobs = Vec::from_iter(output.jobs.extract_if(.., |job| job.lane() == Lane::Log));
        storage.log.perform(jobs, &mut output).unwrap();
        // A turn can take two syncs.
        if index % 2 == 0 {
            let jobs = std::mem::take(&mut output.jobs);
            storage.background.perform(jobs, &mut output).unwrap();
        }
        if (output.done.drain(..)).any(|done| matches!(done, Done::CheckpointSaved(_))) {
            saved_at = Some(index);
        }
    }
    let segments = disk.list().unwrap().into_iter();
    let segments = segments.filter(|name| name.starts_with("log-"));
    let largest = segments.map(|name| size(&disk, &name)).max().unwrap();
    assert!(largest < SEGMENT_BYTES * 3 / 2, "{largest}");
    let logged = (saved_at.expect("it is saved") - begun_at) as usize * GROUP_BYTES;
    assert!(logged < CHECKPOINT_BYTES * 3 / 2, "{logged}");
}
