//! Disks that return something other than what was written.

use worldkeep_log::{Disk, Error, Job, MemoryDisk, Position, Storage};

use crate::harness::{SMALL, Workload, append, check_readable, checkpoint_jobs, run};

fn disk_with_entries(count: u64) -> (MemoryDisk, Storage<MemoryDisk>) {
    let disk = MemoryDisk::default();
    let mut storage = Storage::open(disk.clone(), SMALL).unwrap();
    (1..=count).for_each(|index| drop(append(&mut storage, index)));
    (disk, storage)
}

fn size(disk: &MemoryDisk, name: &str) -> usize {
    let mut size = 0;
    disk.tamper(name, |content| size = content.len());
    size
}

#[test]
fn a_flipped_byte_is_reported_unless_it_looks_like_a_torn_last_group() {
    let (original, _) = disk_with_entries(30);
    let mut reported = 0;
    for name in original.list().unwrap() {
        for offset in 0..size(&original, &name) {
            let disk = original.copy();
            disk.tamper(&name, |content| content[offset] ^= 0x10);
            let mut storage = Storage::open(disk.clone(), SMALL).unwrap();
            check_readable(&mut storage).unwrap();
            let last = storage.recovered.last().index;
            assert!(
                last >= 29 || !storage.recovered.damage.is_empty(),
                "{name} at {offset}"
            );
            reported += storage.recovered.damage.len();

            append(&mut storage, last + 1);
            let again = Storage::open(disk, SMALL).unwrap().recovered;
            assert_eq!(
                (again.last().index, again.damage),
                (last + 1, vec![]),
                "{name} at {offset}"
            );
        }
    }
    assert!(reported > 1500);
}

#[test]
fn a_missing_segment_is_named_and_later_ones_are_kept_aside() {
    let (disk, mut storage) = disk_with_entries(30);
    run(
        &mut storage,
        vec![Job::Metadata("vote".into()), Job::Sync { token: 0 }],
    )
    .unwrap();
    disk.remove("log-000000000002").unwrap();
    let recovered = Storage::open(disk.clone(), SMALL).unwrap().recovered;
    assert_eq!(recovered.damage, ["memory/log-000000000002 is missing"]);
    assert_eq!(recovered.metadata.unwrap(), "vote");
    assert!(
        disk.list()
            .unwrap()
            .contains(&"log-000000000003.damaged".to_string())
    );
}

#[test]
fn a_damaged_checkpoint_falls_back_on_an_older_one_or_on_nothing() {
    let (original, mut storage) = disk_with_entries(30);
    for index in [15, 27] {
        run(&mut storage, checkpoint_jobs(Position { term: 1, index })).unwrap();
    }
    run(&mut storage, vec![Job::Prune { through: 15 }]).unwrap();
    let newest = "checkpoint-000000000027";
    for offset in 0..size(&original, newest) {
        let disk = original.copy();
        disk.tamper(newest, |content| content[offset] ^= 1);
        let recovered = Storage::open(disk.clone(), SMALL).unwrap().recovered;
        assert_eq!((recovered.last().index, recovered.damage.len()), (30, 1));
        assert_eq!(recovered.checkpoint.unwrap().position.index, 15);

        disk.tamper("checkpoint-000000000015", |content| {
            content.truncate(offset)
        });
        let recovered = Storage::open(disk, SMALL).unwrap().recovered;
        assert_eq!(
            (
                recovered.last().index,
                recovered.damage.len(),
                recovered.checkpoint
            ),
            (0, 2, None)
        );
    }
}

#[test]
fn damage_found_while_running_stops_the_node() {
    let (disk, mut storage) = disk_with_entries(30);
    disk.tamper("log-000000000002", |content| content.fill(1));
    let result = run(
        &mut storage,
        vec![Job::Read {
            token: 0,
            first: 1,
            last: 30,
            bytes_max: usize::MAX,
        }],
    );
    assert!(matches!(result, Err(Error::Damaged { .. })));
}

#[test]
fn a_checkpoint_that_reads_back_wrong_is_never_saved() {
    let (disk, mut storage) = disk_with_entries(30);
    let mut jobs = checkpoint_jobs(Position { term: 1, index: 27 });
    let finish = jobs.split_off(jobs.len() - 1);
    run(&mut storage, jobs).unwrap();
    disk.tamper("checkpoint.unfinished", |content| content[70] ^= 1);
    assert!(matches!(
        run(&mut storage, finish),
        Err(Error::Damaged { .. })
    ));
    let recovered = Storage::open(disk, SMALL).unwrap().recovered;
    assert_eq!((recovered.entries.len(), recovered.checkpoint), (30, None));
}

#[test]
fn another_format_version_is_refused_and_left_alone() {
    let (disk, _) = disk_with_entries(1);
    disk.tamper("log-000000000001", |content| {
        let record = &mut content[12..12 + 37];
        record[9] = 2;
        let checksum = crc32fast::hash(&record[4..]);
        record[..4].copy_from_slice(&checksum.to_le_bytes());
    });
    let before = disk.list().unwrap();
    assert!(matches!(
        Storage::open(disk.clone(), SMALL),
        Err(Error::Version { found: 2, .. })
    ));
    assert_eq!(disk.list().unwrap(), before);
}

#[test]
fn any_mangling_recovers_a_log_that_the_disk_once_held() {
    for seed in 0..3000 {
        let mut random = fastrand::Rng::with_seed(seed);
        let (disk, mut workload) = (MemoryDisk::default(), Workload::new(seed));
        let mut storage = Storage::open(disk.clone(), SMALL).unwrap();
        let mut history = vec![workload.synced.clone()];
        for _ in 0..40 {
            workload.step(&mut storage).unwrap();
            history.push(workload.synced.clone());
        }
        for _ in 0..random.usize(1..4) {
            if let Some(name) = random.choice(disk.list().unwrap()) {
                mangle(&disk, &name, &mut random);
            }
        }
        let mut storage = Storage::open(disk, SMALL).unwrap();
        check_readable(&mut storage).unwrap();
        let recovered = &storage.recovered;
        assert!(
            recovered.entries.is_empty()
                || history
                    .iter()
                    .any(|model| model.has_the_entries_of(recovered))
        );
    }
}

fn mangle(disk: &MemoryDisk, name: &str, random: &mut fastrand::Rng) {
    if random.u8(..8) == 0 {
        return disk.remove(name).unwrap();
    }
    disk.tamper(name, |content| {
        let start = random.usize(..=content.len());
        let range = start..random.usize(start..=content.len());
        match random.u8(..5) {
            0 => content.truncate(start),
            1 => content[range].fill(0),
            2 => random.fill(&mut content[range]),
            3 => content.copy_within(range, 0),
            _ => content.extend_from_within(range),
        }
    });
}
