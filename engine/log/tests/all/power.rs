//! Power cuts and crashes at every write, sync and rename, recovery's own included.

use worldkeep_log::{Done, Error, Job, MemoryDisk, Storage};

use crate::harness::{SMALL, Workload, append, check_readable, entry, read, run};

fn open_and_work(disk: &MemoryDisk, workload: &mut Workload, steps: usize) -> Result<(), Error> {
    let mut storage = Storage::open(disk.clone(), SMALL)?;
    workload.resume(&storage.recovered);
    check_readable(&mut storage)?;
    (0..steps).try_for_each(|_| workload.step(&mut storage))
}

#[test]
fn a_power_cut_at_any_operation_keeps_all_that_was_synced() {
    for seed in 0..20 {
        for operations in 0.. {
            let (disk, mut workload) = (MemoryDisk::default(), Workload::new(seed));
            disk.fail_after(operations);
            if open_and_work(&disk, &mut workload, 60).is_ok() {
                assert!(operations > 100);
                break;
            }
            assert!(disk.is_failing(), "the only error is the injected one");
            for tear in 0..4 {
                let (disk, mut workload) = (disk.copy(), workload.clone());
                disk.cut_power(operations * 4 + tear);
                open_and_work(&disk, &mut workload, 5).unwrap();
                disk.cut_power(tear);
                open_and_work(&disk, &mut workload, 0).unwrap();
            }
        }
    }
}

#[test]
fn crashes_and_power_cuts_may_follow_each_other_closely() {
    for seed in 0..300 {
        let mut random = fastrand::Rng::with_seed(seed);
        let (disk, mut workload) = (MemoryDisk::default(), Workload::new(seed));
        for _ in 0..60 {
            disk.fail_after(random.u64(..30));
            open_and_work(&disk, &mut workload, usize::MAX).unwrap_err();
            assert!(disk.is_failing(), "the only error is the injected one");
            if random.bool() {
                disk.cut_power(random.u64(..))
            } else {
                disk.stop_failing()
            }
        }
    }
}

#[test]
fn what_a_failed_sync_left_in_the_cache_is_not_taken_for_synced() {
    let mut given_up = 0;
    for seed in 0..10 {
        for operations in 0.. {
            let (disk, mut workload) = (MemoryDisk::default(), Workload::new(seed));
            disk.fail_after(operations);
            if open_and_work(&disk, &mut workload, 60).is_ok() {
                break;
            }
            given_up += u32::from(disk.give_up_failed_sync());
            disk.stop_failing();
            open_and_work(&disk, &mut workload, 5).unwrap();
            disk.cut_power(operations);
            open_and_work(&disk, &mut workload, 0).unwrap();
        }
    }
    assert!(given_up > 500, "{given_up}");
}

#[test]
fn a_group_costs_one_write_one_sync_and_the_note_of_it() {
    let write_group = |operations| {
        let disk = MemoryDisk::default();
        let mut storage = Storage::open(disk.clone(), worldkeep_log::Config::default()).unwrap();
        let jobs = (1..=50).flat_map(|index| {
            [
                Job::Append(vec![entry(1, index)]),
                Job::Sync { token: index },
            ]
        });
        disk.fail_after(operations);
        run(&mut storage, jobs.collect())
    };
    // The error names the first operation that was not allowed.
    let steps = [
        "cannot write memory/log-000000000001",
        "cannot sync memory/log-000000000001",
        "cannot write memory/synced",
    ];
    for (operations, step) in (0..).zip(steps) {
        let error = write_group(operations).unwrap_err().to_string();
        assert!(error.starts_with(step), "{error}");
    }
    assert_eq!(
        write_group(3).unwrap(),
        (1..=50)
            .map(|token| Done::Synced { token })
            .collect::<Vec<_>>()
    );
}

#[test]
fn a_failed_sync_is_an_error_and_confirms_nothing() {
    let disk = MemoryDisk::default();
    let mut storage = Storage::open(disk.clone(), SMALL).unwrap();
    let mut output = worldkeep_log::Output::default();
    disk.fail_after(1);
    let error = storage.log.perform(
        [Job::Append(vec![entry(1, 1)]), Job::Sync { token: 1 }],
        &mut output,
    );
    assert!(
        error
            .unwrap_err()
            .to_string()
            .starts_with("cannot sync memory/log-000000000001")
    );
    assert_eq!(output.done, []);
}

#[test]
fn reads_see_unsynced_entries_and_respect_their_limit() {
    let mut storage = Storage::open(MemoryDisk::default(), SMALL).unwrap();
    append(&mut storage, 1);
    append(&mut storage, 2);
    run(
        &mut storage,
        vec![Job::Append(vec![entry(2, 2), entry(2, 3)])],
    )
    .unwrap();
    assert_eq!(
        read(&mut storage, 1, usize::MAX).unwrap(),
        [entry(1, 1), entry(2, 2), entry(2, 3)]
    );
    assert_eq!(read(&mut storage, 2, 1).unwrap(), [entry(2, 2)]);
    assert_eq!(read(&mut storage, 4, 1).unwrap(), []);
}

#[test]
fn the_latest_commit_outlasts_its_segment_but_not_newer_metadata() {
    let disk = MemoryDisk::default();
    let reopened = || {
        let copy = disk.copy();
        copy.cut_power(0);
        Storage::open(copy, SMALL).unwrap().recovered.committed
    };
    let mut storage = Storage::open(disk.clone(), SMALL).unwrap();
    let committed = entry(1, 1).position;
    for (job, expected) in [
        (Job::Metadata("vote".into()), None),
        (Job::Committed(committed), Some(committed)),
        (Job::EndSegment, Some(committed)),
        (Job::Metadata("later".into()), None),
    ] {
        run(&mut storage, vec![job, Job::Sync { token: 1 }]).unwrap();
        assert_eq!(reopened(), expected);
    }
}
