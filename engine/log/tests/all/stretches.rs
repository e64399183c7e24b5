//! Older entries, which the index knows only by the stretch.

use worldkeep_log::{Config, Disk, Done, Job, MemoryDisk, Position, Storage};

use crate::damage::mangle;
use crate::harness::{Workload, check_readable, entry, read, run};

/// A stretch has 512 bytes, which is about six entries, and eight entries are listed one by one.
const JOINING: Config = Config {
    segment_bytes_min: 4096,
    segment_bytes_max: 16384,
    free_bytes_min: 2048,
};

#[test]
fn any_read_gives_the_entries_of_the_log_through_replacements_restarts_and_damage() {
    for seed in 0..400 {
        let mut random = fastrand::Rng::with_seed(seed);
        let (disk, mut workload) = (MemoryDisk::default(), Workload::new(seed));
        let mut storage = Storage::open(disk.clone(), JOINING).unwrap();
        let mut history = vec![workload.synced.clone()];
        for _ in 0..120 {
            workload.step(&mut storage).unwrap();
            history.push(workload.synced.clone());
            let model = &workload.synced;
            let first = random.u64(model.checkpoint_index..=model.last().index) + 1;
            let all = (first..=model.last().index).map(|index| model.position(index));
            let all = Vec::from_iter(all.map(|it| entry(it.term, it.index)));
            assert_eq!(read(&mut storage, first, usize::MAX).unwrap(), all);
            let some = read(&mut storage, first, random.usize(..600)).unwrap();
            assert!(all.starts_with(&some) && some.is_empty() == all.is_empty());
            if random.u8(..20) == 0 {
                storage = Storage::open(disk.clone(), JOINING).unwrap();
                workload.resume(&storage.recovered);
                check_readable(&mut storage).unwrap();
            }
        }
        let name = random.choice(disk.list().unwrap()).unwrap();
        mangle(&disk, &name, &mut random);
        let mut storage = Storage::open(disk, JOINING).unwrap();
        check_readable(&mut storage).unwrap();
        let found = &storage.recovered.entries;
        assert!(history.iter().any(|model| model.holds(found)), "{seed}");
    }
}

fn filled(kind_of_fifth: u8) -> (MemoryDisk, Storage<MemoryDisk>) {
    let disk = MemoryDisk::default();
    let mut storage = Storage::open(disk.clone(), JOINING).unwrap();
    for index in 1..=25 {
        let mut entry = entry(1, index);
        entry.kind = if index == 5 {
            kind_of_fifth
        } else {
            entry.kind
        };
        let committed = Job::Committed(Position { term: 1, index });
        let jobs = vec![Job::Append(vec![entry]), committed, Job::Sync { token: 0 }];
        run(&mut storage, jobs).unwrap();
    }
    (disk, storage)
}

const SEGMENT: &str = "log-000000000001";

#[test]
fn an_entry_of_another_log_with_the_same_position_is_not_read() {
    let ((disk, mut storage), (other, _)) = (filled(7), filled(8));
    other.tamper(SEGMENT, |theirs| {
        disk.tamper(SEGMENT, |ours| ours.clone_from(theirs))
    });
    let job = Job::Read {
        token: 0,
        first: 5,
        last: 5,
        bytes_max: 1,
    };
    let done = run(&mut storage, vec![job]).unwrap();
    assert!(matches!(done[0], Done::SegmentDamaged { .. }), "{done:?}");
    assert!(matches!(&done[1], Done::Read { entries, .. } if entries.is_empty()));
}

#[test]
fn no_stretch_spans_damage_that_a_start_has_found() {
    let (original, _) = filled(entry(1, 5).kind);
    for offset in 0..2000 {
        let disk = original.copy();
        disk.tamper(SEGMENT, |bytes| bytes[offset] ^= 1);
        check_readable(&mut Storage::open(disk, JOINING).unwrap()).unwrap();
    }
}
