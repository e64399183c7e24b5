//! Pruning, and disks that fill up.

use worldkeep_log::{Config, Disk, Done, Job, Lane, MemoryDisk, Output, Position, Storage};

use crate::harness::{SMALL, append, check_readable, checkpoint_jobs, entry, read, run};

#[test]
fn nothing_is_pruned_ahead_of_a_saved_checkpoint() {
    let disk = MemoryDisk::default();
    let mut storage = Storage::open(disk.clone(), SMALL).unwrap();
    (1..=100).for_each(|index| drop(append(&mut storage, index)));
    let mut jobs = checkpoint_jobs(Position { term: 1, index: 50 });
    let finish = jobs.split_off(jobs.len() - 1);
    run(&mut storage, jobs).unwrap();
    run(&mut storage, vec![Job::Prune { through: 100 }]).unwrap();
    assert_eq!(read(&mut storage, 1, usize::MAX).unwrap().len(), 100);

    run(&mut storage, finish).unwrap();
    assert_eq!(read(&mut storage, 1, usize::MAX).unwrap(), []);
    assert_eq!(read(&mut storage, 51, usize::MAX).unwrap().len(), 50);
    let mut storage = Storage::open(disk, SMALL).unwrap();
    check_readable(&mut storage).unwrap();
    assert_eq!(storage.recovered.last().index, 100);
}

#[test]
fn checkpoints_and_pruning_bound_the_directory() {
    let disk = MemoryDisk::default();
    let mut storage = Storage::open(disk.clone(), SMALL).unwrap();
    for index in 1..=3000 {
        append(&mut storage, index);
        if index % 25 == 0 {
            run(&mut storage, checkpoint_jobs(Position { term: 1, index })).unwrap();
            run(&mut storage, vec![Job::Prune { through: index }]).unwrap();
        }
        assert!(disk.used_bytes() < 7000, "{:?}", disk.list());
    }
}

#[test]
fn long_work_goes_by_steps_until_it_is_hurried() {
    const STEP_BYTES: u64 = 256 << 10;
    let config = Config {
        segment_bytes_min: 4 * STEP_BYTES,
        segment_bytes_max: 8 * STEP_BYTES,
        ..SMALL
    };
    for ending in [vec![Job::Step; 7], vec![Job::Hurry]] {
        let disk = MemoryDisk::default();
        let mut storage = Storage::open(disk.clone(), config).unwrap();
        append(&mut storage, 1);
        let mut jobs = checkpoint_jobs(Position { term: 1, index: 1 });
        let chunk = Job::WriteChunk(vec![7; STEP_BYTES as usize].into());
        jobs.splice(1..2, vec![chunk; 4]);
        jobs.insert(0, Job::Step);
        let mut done = run(&mut storage, jobs).unwrap();
        let before = disk.used_bytes();
        done.extend(run(&mut storage, vec![Job::EndSegment]).unwrap());
        for steps in 1..=4 {
            assert_eq!(disk.used_bytes() - before, steps * STEP_BYTES);
            done.extend(run(&mut storage, vec![Job::Step]).unwrap());
        }
        assert!(
            done.iter()
                .all(|done| matches!(done, Done::ChunkWritten { .. })),
            "{done:?}"
        );
        let done = run(&mut storage, ending).unwrap();
        assert!(done.contains(&Done::SegmentEnded { index: 1 }), "{done:?}");
        let reopened = Storage::open(disk, config).unwrap().recovered;
        assert_eq!(reopened.checkpoint.unwrap().chunk_count, 4);
    }
}

/// Otherwise a log that grows faster than the steps go would stay in one segment, which is never pruned.
#[test]
fn work_that_was_hurried_does_not_go_back_to_steps() {
    let config = Config {
        segment_bytes_min: 4 << 20,
        segment_bytes_max: 4 << 20,
        ..SMALL
    };
    let mut storage = Storage::open(MemoryDisk::default(), config).unwrap();
    append(&mut storage, 1);
    run(&mut storage, vec![Job::Step, Job::EndSegment]).unwrap();
    let done = run(&mut storage, vec![Job::Hurry, Job::Step]).unwrap();
    assert!(done.contains(&Done::SegmentEnded { index: 1 }), "{done:?}");
}

#[test]
fn a_chunk_is_read_without_waiting_for_long_work() {
    const STEP_BYTES: u64 = 256 << 10;
    let config = Config {
        segment_bytes_min: 16 * STEP_BYTES,
        segment_bytes_max: 16 * STEP_BYTES,
        ..SMALL
    };
    let disk = MemoryDisk::default();
    let mut storage = Storage::open(disk.clone(), config).unwrap();
    (1..=2).for_each(|index| drop(append(&mut storage, index)));
    let position = Position { term: 1, index: 1 };
    run(&mut storage, checkpoint_jobs(position)).unwrap();

    // A segment is to be filled, and a large checkpoint written.
    let mut output = Output::default();
    storage.log.perform([Job::EndSegment], &mut output).unwrap();
    let mut jobs = checkpoint_jobs(Position { term: 1, index: 2 });
    let chunk = Job::WriteChunk(vec![7; STEP_BYTES as usize].into());
    jobs.splice(1..3, vec![chunk; 16]);
    jobs.append(&mut output.jobs);
    let (before, mut is_saved) = (disk.used_bytes(), false);
    for token in 1..50 {
        let (used, chunk) = (disk.used_bytes(), 0);
        jobs.retain(|job| job.lane() == Lane::Background);
        jobs.push(Job::ReadChunk {
            token,
            position,
            chunk,
        });
        let mut output = Output::default();
        storage.background.perform(jobs, &mut output).unwrap();
        assert!(disk.used_bytes() - used < 3 * STEP_BYTES);
        let has = |is_it: fn(&Done) -> bool| output.done.iter().any(is_it);
        assert!(has(|done| matches!(
            done,
            Done::Chunk { data: Some(_), .. }
        )));
        is_saved |= has(|done| matches!(done, Done::CheckpointSaved(_)));
        jobs = output.jobs;
    }
    assert!(is_saved && disk.used_bytes() - before > 32 * STEP_BYTES);
}

#[test]
fn a_full_disk_warns_first_then_holds_syncs_and_loses_nothing() {
    let disk = MemoryDisk::default();
    disk.set_capacity(Some(6000));
    let mut storage = Storage::open(disk.clone(), SMALL).unwrap();
    let mut warned_at = None;
    let mut index = 0;
    loop {
        index += 1;
        let done = append(&mut storage, index);
        if done
            .iter()
            .any(|done| matches!(done, Done::Space { low: true, .. }))
        {
            warned_at = Some(index);
        }
        if !done.contains(&Done::Synced { token: index }) {
            break;
        }
    }
    assert!(warned_at.unwrap() + 10 < index);
    assert_eq!(append(&mut storage, index + 1), []);
    let position = Position { term: 1, index: 7 };
    let done = run(&mut storage, checkpoint_jobs(position)).unwrap();
    assert!(matches!(done[..], [Done::CheckpointFailed { .. }]));

    let restarted = Storage::open(disk.copy(), SMALL).unwrap().recovered;
    assert_eq!(
        (restarted.last().index, restarted.damage),
        (index - 1, vec![])
    );

    disk.set_capacity(None);
    let done = run(&mut storage, vec![Job::CheckSpace]).unwrap();
    assert_eq!(
        done[..2],
        [
            Done::Synced { token: index },
            Done::Synced { token: index + 1 }
        ]
    );
    assert!(matches!(done[2..], [Done::Space { low: false, .. }]));
    disk.cut_power(0);
    let mut storage = Storage::open(disk, SMALL).unwrap();
    assert_eq!(
        read(&mut storage, 1, usize::MAX).unwrap(),
        (1..=index + 1)
            .map(|index| entry(1, index))
            .collect::<Vec<_>>()
    );
}

/// Otherwise a purge would wait for it in silence.
#[test]
fn a_segment_that_cannot_end_for_lack_of_room_is_reported() {
    let disk = MemoryDisk::default();
    let mut storage = Storage::open(disk.clone(), SMALL).unwrap();
    append(&mut storage, 1);
    disk.set_capacity(Some(disk.used_bytes()));
    // This uses up the segment that was ready.
    run(&mut storage, vec![Job::EndSegment]).unwrap();
    let done = run(&mut storage, vec![Job::EndSegment, Job::CheckSpace]).unwrap();
    assert!(done.contains(&Done::SegmentPostponed), "{done:?}");
    disk.set_capacity(None);
    let done = run(&mut storage, vec![Job::CheckSpace]).unwrap();
    assert!(done.contains(&Done::SegmentEnded { index: 1 }), "{done:?}");
}

#[test]
fn a_rushed_checkpoint_is_saved_in_far_fewer_operations() {
    let [usual, rushed] = [None, Some(Job::RushCheckpoint)].map(|rush| {
        let disk = MemoryDisk::default();
        let mut storage = Storage::open(disk.clone(), SMALL).unwrap();
        append(&mut storage, 1);
        let mut jobs = checkpoint_jobs(Position { term: 1, index: 1 });
        let chunks = (0..20).map(|n| Job::WriteChunk(vec![n; usize::from(n) * 66_000].into()));
        jobs.splice(1..2, rush.into_iter().chain(chunks));
        disk.fail_after(35);
        run(&mut storage, jobs).ok()?;
        disk.stop_failing();
        Storage::open(disk, SMALL).unwrap().recovered.checkpoint
    });
    assert!(usual.is_none());
    assert_eq!(rushed.unwrap().data_bytes, 190 * 66_000);
}

#[test]
fn an_empty_directory_on_a_full_disk_waits_for_room() {
    let disk = MemoryDisk::default();
    disk.set_capacity(Some(0));
    let mut storage = Storage::open(disk.clone(), SMALL).unwrap();
    let jobs = vec![Job::Metadata("members".into()), Job::Sync { token: 7 }];
    let synced = Done::Synced { token: 7 };
    assert!(!run(&mut storage, jobs).unwrap().contains(&synced));
    disk.set_capacity(None);
    let done = run(&mut storage, vec![Job::CheckSpace]).unwrap();
    assert!(done.contains(&synced));
    let recovered = Storage::open(disk, SMALL).unwrap().recovered;
    assert_eq!(recovered.metadata.as_deref(), Some(&b"members"[..]));
    assert_eq!(recovered.damage, [""; 0]);
}
