//! A log that nothing prunes, as when an archive is stuck, must not fill its voter's memory.

use std::alloc::System;

use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};
use worldkeep_log::{Config, Done, Entry, Job, Output, Position, RealDisk, Storage};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

const ENTRIES: u64 = 1_000_000;
const GROUP: u64 = 5_000;
const BYTES_MAX: usize = 4 << 20;

fn allocated() -> usize {
    let stats = ALLOCATOR.stats();
    stats.bytes_allocated - stats.bytes_deallocated
}

fn entry(index: u64) -> Entry {
    let term = 1 + index / 300_000;
    Entry {
        position: Position { term, index },
        kind: 0,
        data: index.to_string().into(),
    }
}

fn perform(storage: &mut Storage<RealDisk>, jobs: impl IntoIterator<Item = Job>) -> Vec<Done> {
    let mut output = Output::default();
    storage.log.perform(jobs, &mut output).unwrap();
    output.done
}

/// One test, since the allocator counts for all threads.
#[test]
fn a_million_entries_take_little_memory_and_read_back() {
    let directory = tempfile::tempdir().unwrap();
    let open = || {
        let disk = RealDisk::open(directory.path()).unwrap();
        Storage::open(disk, Config::default()).unwrap()
    };
    let check = |storage: &mut Storage<RealDisk>, before: usize| {
        let taken = allocated() - before;
        assert!(taken < BYTES_MAX, "{taken} bytes");
        for first in (1..ENTRIES - 100).step_by(49_999) {
            let read = Job::Read {
                token: 0,
                first,
                last: first + 99,
                bytes_max: 1 << 20,
            };
            let entries = (first..first + 100).map(entry).collect();
            assert_eq!(perform(storage, [read]), [Done::Read { token: 0, entries }]);
        }
    };
    let (before, mut storage) = (allocated(), open());
    for first in (1..=ENTRIES).step_by(GROUP as usize) {
        let entries = (first..first + GROUP).map(entry).collect();
        perform(&mut storage, [Job::Append(entries), Job::Sync { token: 0 }]);
    }
    check(&mut storage, before);
    drop(storage);
    let mut storage = open();
    assert_eq!(storage.recovered.last(), entry(ENTRIES).position);
    check(&mut storage, before);
}
