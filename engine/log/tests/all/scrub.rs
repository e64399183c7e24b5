//! Damage that no read has met yet.

use worldkeep_log::{Disk, Done, Job, MemoryDisk, Output, Position, Storage};

use crate::harness::{SMALL, append, checkpoint_jobs, disk_with_entries, entry, run};

const END: Position = Position { term: 1, index: 31 };

fn filled() -> (MemoryDisk, Storage<MemoryDisk>) {
    let (disk, mut storage) = disk_with_entries(END.index);
    run(&mut storage, checkpoint_jobs(END)).unwrap();
    (disk, storage)
}

/// Returns all that one pass reports, but for its progress.
fn scrub(storage: &mut Storage<MemoryDisk>) -> Vec<Done> {
    let (mut reports, mut is_finished) = (Vec::new(), false);
    while !is_finished {
        for done in run(storage, vec![Job::Inspect { scrub_bytes: 100 }]).unwrap() {
            match done {
                Done::Scrubbed {
                    is_pass_finished, ..
                } => is_finished = is_pass_finished,
                other => reports.push(other),
            }
        }
    }
    reports
}

#[test]
fn any_flipped_byte_of_a_record_is_found_once_and_can_be_pruned_away() {
    let (original, mut storage) = filled();
    assert_eq!(scrub(&mut storage), []);
    for name in original
        .list()
        .unwrap()
        .into_iter()
        .filter(|name| name != "synced")
    {
        let mut used = None;
        original.tamper(&name, |all| {
            let seal = all.windows(8).position(|header| header == b"WKLG\0\0\0\0");
            used = all[..seal.unwrap_or(all.len())]
                .iter()
                .rposition(|&byte| byte != 0);
        });
        for offset in 0..used.map_or(0, |last| last + 1) {
            let (disk, mut storage) = filled();
            disk.tamper(&name, |content| content[offset] ^= 4);
            let through = match scrub(&mut storage)[..] {
                [Done::SegmentDamaged { .. }, Done::SegmentEnded { index }] => index,
                [Done::CheckpointDamaged { position, .. }] => {
                    run(&mut storage, checkpoint_jobs(position)).unwrap();
                    0
                }
                ref other => panic!("{name} at {offset}: {other:?}"),
            };
            assert_eq!(scrub(&mut storage), []);
            run(&mut storage, vec![Job::Prune { through }]).unwrap();
            let recovered = Storage::open(disk, SMALL).unwrap().recovered;
            assert_eq!((recovered.last(), recovered.damage), (END, vec![]));
        }
    }
}

#[test]
fn an_ended_segment_is_deleted_by_a_checkpoint_at_its_end() {
    let (disk, mut storage) = filled();
    let done = run(&mut storage, vec![Job::EndSegment]).unwrap();
    assert_eq!(done, [Done::SegmentEnded { index: END.index }]);
    disk.create("log-000000000001.damaged").unwrap();
    run(&mut storage, vec![Job::Prune { through: END.index }]).unwrap();
    let kept = [
        "checkpoint-000000000031",
        "log-000000000005",
        "synced",
        "world-none",
    ];
    assert_eq!(disk.list().unwrap(), kept);
    append(&mut storage, END.index + 1);
    let recovered = Storage::open(disk, SMALL).unwrap().recovered;
    assert_eq!((recovered.base, recovered.entries.iter().count()), (END, 1));
}

#[test]
fn a_chunk_waits_for_no_scrub_and_steps_that_pile_up_count_once() {
    let (_disk, mut storage) = filled();
    let read = Job::ReadChunk {
        token: 1,
        position: END,
        chunk: 0,
    };
    let inspections = (0..5).map(|_| Job::Inspect { scrub_bytes: 200 });
    let mut output = Output::default();
    (storage
        .background
        .perform(inspections.chain([read]), &mut output))
    .unwrap();
    assert!(matches!(output.done[..], [Done::Chunk { .. }]));
    let done = run(&mut storage, output.jobs).unwrap();
    assert!(matches!(done[..], [Done::Scrubbed { bytes: 200.., .. }]));
}

#[test]
fn a_segment_ends_with_no_later_job_if_an_append_shares_its_group() {
    // Some of these have their next segment prepared already.
    for count in 1..20 {
        let (_disk, mut storage) = disk_with_entries(count);
        let index = count + 1;
        let jobs = vec![Job::Append(vec![entry(1, index)]), Job::EndSegment];
        let done = run(&mut storage, jobs).unwrap();
        assert_eq!(done, [Done::SegmentEnded { index }]);
    }
}
