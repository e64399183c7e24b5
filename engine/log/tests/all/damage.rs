//! Disks that return something other than what was written.

use worldkeep_log::{
    Checks, Config, Disk, Done, Error, Job, MemoryDisk, Position, Positions, Recovered, Storage,
};

use crate::harness::{
    SMALL, Workload, append, check_readable, checkpoint_jobs, disk_with_entries, entry, read, run,
    size,
};

fn at(index: u64) -> Position {
    Position { term: 1, index }
}

fn open(disk: &MemoryDisk) -> Storage<MemoryDisk> {
    let mut storage = Storage::open(disk.clone(), SMALL).unwrap();
    check_readable(&mut storage).unwrap();
    storage
}

fn pieces(recovered: &Recovered) -> impl Iterator<Item = &Positions> {
    let stranded = recovered.stranded.iter().map(|piece| &piece.entries);
    stranded.chain([&recovered.entries])
}

/// Of entries 1 to 30.
fn lost(recovered: &Recovered) -> Vec<u64> {
    let is_kept = |entry| pieces(recovered).any(|piece| piece.contains(entry));
    (1..=30).filter(|&index| !is_kept(at(index))).collect()
}

#[test]
fn a_flipped_byte_costs_one_entry_and_is_reported() {
    let (original, _) = disk_with_entries(30);
    let mut reported = 0;
    for name in original.list().unwrap() {
        for offset in 0..size(&original, &name) {
            let disk = original.copy();
            disk.tamper(&name, |content| content[offset] ^= 0x10);
            let mut storage = open(&disk);
            let (found, place) = (storage.recovered.clone(), format!("{name} at {offset}"));
            let last = found.last().index;
            assert!(lost(&found).len() <= 1, "{place}");
            assert!(
                last == 30 || !found.damage.is_empty() && found.lost_through >= at(30),
                "{place}"
            );
            reported += found.damage.len();

            let (files, again) = (disk.list().unwrap(), open(&disk).recovered);
            assert_eq!(disk.list().unwrap(), files, "a second start adds no file");
            assert_eq!(
                (again.last(), lost(&again), again.lost_through),
                (found.last(), lost(&found), found.lost_through),
                "{place}"
            );

            (last + 1..=31).for_each(|index| drop(append(&mut storage, index)));
            assert_eq!(open(&disk.copy()).recovered.last(), at(31), "{place}");
            run(&mut storage, checkpoint_jobs(at(31))).unwrap();
            run(&mut storage, vec![Job::Prune { through: 31 }]).unwrap();
            let again = open(&disk).recovered;
            assert_eq!((again.last(), again.damage), (at(31), vec![]), "{place}");
        }
    }
    assert!(reported > 1500);
}

#[test]
fn the_other_entries_of_a_damaged_group_are_kept() {
    let disk = MemoryDisk::default();
    let mut storage = Storage::open(disk.clone(), Default::default()).unwrap();
    let jobs = vec![
        Job::LostThrough(Position::default()),
        Job::Sync { token: 0 },
    ];
    run(&mut storage, jobs).unwrap();
    let entries = (1..=30).map(|index| entry(1, index)).collect();
    let jobs = vec![Job::Append(entries), Job::Sync { token: 0 }];
    run(&mut storage, jobs).unwrap();
    let jobs = vec![Job::Metadata("vote".into()), Job::Sync { token: 1 }];
    run(&mut storage, jobs).unwrap();
    disk.tamper("log-000000000001", |content| {
        let place = content.windows(5).position(|data| data == b"1/13;");
        content[place.unwrap()] ^= 1;
    });
    let recovered = open(&disk).recovered;
    assert_eq!(
        (lost(&recovered), recovered.lost_through),
        (vec![13], at(30))
    );
}

#[test]
fn a_missing_segment_is_named_and_later_ones_are_kept() {
    let (disk, mut storage) = disk_with_entries(30);
    let jobs = vec![Job::Metadata("vote".into()), Job::Sync { token: 0 }];
    run(&mut storage, jobs).unwrap();
    disk.remove("log-000000000002").unwrap();
    let recovered = open(&disk).recovered;
    assert_eq!(recovered.damage, ["memory/log-000000000002 is missing"]);
    assert_eq!(recovered.metadata.unwrap(), "vote");
    assert_eq!(recovered.stranded[0].entries.last(), Some(at(30)));
    assert_eq!(recovered.lost_through, at(30));
}

/// A checkpoint fills the gap, and the voter appends what was stranded behind it, or a part of that.
#[test]
fn stranded_entries_are_not_pruned_until_their_copies_are_synced() {
    let (original, _) = disk_with_entries(30);
    original.remove("log-000000000002").unwrap();
    let gap_end = open(&original.copy()).recovered.stranded[0].base.index;
    for last in gap_end + 1..=30 {
        for (is_full, asks_for_sync) in [(false, false), (false, true), (true, true)] {
            let disk = original.copy();
            let mut storage = open(&disk);
            run(&mut storage, checkpoint_jobs(at(gap_end))).unwrap();
            let jobs = vec![Job::EndAt(at(gap_end)), Job::Sync { token: 0 }];
            run(&mut storage, jobs).unwrap();
            disk.set_capacity(is_full.then_some(0));
            let copies = (gap_end + 1..=last).map(|index| entry(1, index)).collect();
            let mut jobs = vec![Job::Append(copies), Job::Prune { through: gap_end }];
            jobs.extend(asks_for_sync.then_some(Job::Sync { token: 1 }));
            run(&mut storage, jobs).unwrap();
            disk.set_capacity(None);
            let mut missing = lost(&open(&disk).recovered);
            missing.retain(|index| *index > gap_end);
            assert_eq!(missing, [0; 0], "{last}, {is_full}, {asks_for_sync}");
        }
    }
}

#[test]
fn missing_last_segments_are_noticed() {
    let (disk, _) = disk_with_entries(30);
    for name in &disk.list().unwrap()[2..] {
        disk.remove(name).unwrap();
    }
    let recovered = open(&disk).recovered;
    assert_eq!(
        recovered.damage,
        ["memory/log-000000000003 is missing or blank"]
    );
    assert_eq!(recovered.lost_through, Position::UNKNOWN);
    assert_eq!(open(&disk).recovered.lost_through, Position::UNKNOWN);
}

/// Format 1 has no seals, and a crash can come before one.
#[test]
fn a_start_adds_the_seals_that_are_missing() {
    let (disk, _) = disk_with_entries(30);
    disk.tamper("log-000000000002", |content| {
        let seal = content.windows(8).rposition(|it| it == b"WKLG\0\0\0\0");
        content[seal.unwrap()..].fill(0);
    });
    assert_eq!(open(&disk).recovered.damage, [""; 0]);
    for name in &disk.list().unwrap()[2..] {
        disk.remove(name).unwrap();
    }
    assert_eq!(open(&disk).recovered.lost_through, Position::UNKNOWN);
}

#[test]
fn a_last_segment_that_was_cut_short_is_no_torn_write() {
    let (original, _) = disk_with_entries(30);
    let mut noticed = 0;
    for name in original.list().unwrap() {
        for bytes in 0..size(&original, &name) {
            let disk = original.copy();
            disk.tamper(&name, |content| content.truncate(bytes));
            for _ in 0..2 {
                let found = open(&disk).recovered;
                assert!(
                    found.last().max(found.lost_through) >= at(30),
                    "{name} at {bytes}"
                );
                noticed += usize::from(found.lost_through == Position::UNKNOWN);
            }
        }
    }
    assert!(noticed > 0);
}

#[test]
fn damage_behind_the_checkpoint_costs_nothing() {
    for is_unreadable in [false, true] {
        let (disk, mut storage) = disk_with_entries(30);
        run(&mut storage, checkpoint_jobs(at(27))).unwrap();
        match is_unreadable {
            true => disk.make_unreadable("log-000000000002", 100),
            false => disk.tamper("log-000000000002", |content| content[100] ^= 1),
        }
        let recovered = open(&disk).recovered;
        assert_eq!((recovered.last(), recovered.damage.len()), (at(30), 1));
        assert_eq!(recovered.lost_through, Position::default());
    }
}

#[test]
fn a_log_whose_end_is_gone_says_so_until_it_is_told_otherwise() {
    let (unreadable, _) = disk_with_entries(1);
    unreadable.make_unreadable("log-000000000001", 0);
    for disk in [MemoryDisk::default(), unreadable] {
        let mut storage = open(&disk);
        assert_eq!(storage.recovered.lost_through, Position::UNKNOWN);
        (1..=30).for_each(|index| drop(append(&mut storage, index)));
        let mut storage = open(&disk);
        assert_eq!(storage.recovered.lost_through, Position::UNKNOWN);
        run(&mut storage, vec![Job::LostThrough(Position::default())]).unwrap();
        append(&mut storage, 31);
        assert_eq!(open(&disk).recovered.lost_through, Position::default());
    }
}

#[test]
fn a_damaged_checkpoint_falls_back_on_an_older_one_or_strands_the_log() {
    let (original, mut storage) = disk_with_entries(30);
    for index in [15, 27] {
        run(&mut storage, checkpoint_jobs(at(index))).unwrap();
    }
    run(&mut storage, vec![Job::Prune { through: 15 }]).unwrap();
    let (older, newest) = ("checkpoint-000000000015", "checkpoint-000000000027");
    for offset in 0..size(&original, newest) {
        let disk = original.copy();
        disk.tamper(newest, |content| content[offset] ^= 1);
        let recovered = open(&disk).recovered;
        assert_eq!((recovered.last().index, recovered.damage.len()), (30, 1));
        assert_eq!(recovered.checkpoint.unwrap().position.index, 15);

        disk.tamper(older, |content| content.truncate(offset));
        let recovered = open(&disk).recovered;
        assert_eq!((recovered.last().index, recovered.damage.len()), (0, 3));
        assert_eq!(
            (recovered.checkpoint, recovered.lost_through),
            (None, at(30))
        );

        disk.tamper(newest, |content| content[offset] ^= 1);
        for _ in 0..2 {
            let recovered = open(&disk).recovered;
            assert_eq!((recovered.last(), recovered.damage), (at(30), vec![]));
        }
    }
}

#[test]
fn damage_found_by_a_read_is_reported_once_and_the_log_goes_on() {
    let (disk, mut storage) = disk_with_entries(30);
    disk.tamper("log-000000000002", |content| content.fill(1));
    let job = Job::Read {
        token: 0,
        first: 1,
        last: 30,
        bytes_max: usize::MAX,
    };
    let done = run(&mut storage, vec![job]).unwrap();
    let [
        Done::SegmentDamaged { .. },
        Done::Read { entries, .. },
        Done::SegmentEnded { index },
    ] = &done[..]
    else {
        panic!("{done:?}");
    };
    assert_eq!(read(&mut storage, *index, 1).unwrap(), []);
    assert!(!entries.is_empty() && *index < 30);
    assert!(append(&mut storage, 31).contains(&Done::Synced { token: 31 }));
}

#[test]
fn files_of_two_worlds_are_refused_and_left_alone() {
    let text: fn(&[u8]) -> _ = |metadata| String::from_utf8(metadata.into()).ok();
    let checks = Checks {
        world_of_log: text,
        world_of_checkpoint: text,
        ..Checks::default()
    };
    let (disk, mut storage) = disk_with_entries(1);
    run(&mut storage, vec![Job::Metadata("staging".into())]).unwrap();
    append(&mut storage, 2);
    run(&mut storage, checkpoint_jobs(at(1))).unwrap();
    let before = (disk.list().unwrap(), disk.used_bytes());
    let error = Storage::open_checked(disk.clone(), SMALL, checks).err();
    let error = error.unwrap().to_string();
    assert!(error.contains("world staging has memory/log-000000000001"));
    assert!(error.contains("world members has memory/checkpoint-000000000001"));
    assert_eq!((disk.list().unwrap(), disk.used_bytes()), before);
}

#[test]
fn an_image_that_fails_its_own_check_is_neither_saved_nor_loaded() {
    let checks = Checks {
        image: || Box::new(|chunk| chunk.map(drop).ok_or("its sum is wrong".into())),
        ..Checks::default()
    };
    let (disk, mut storage) = disk_with_entries(30);
    run(&mut storage, checkpoint_jobs(at(15))).unwrap();
    let mut storage = Storage::open_checked(disk.clone(), SMALL, checks).unwrap();
    assert_eq!(storage.recovered.checkpoint, None);
    let result = run(&mut storage, checkpoint_jobs(at(27)));
    assert!(matches!(result, Err(Error::WrongImage { .. })));
    assert_eq!(open(&disk).recovered.checkpoint.unwrap().position, at(15));
}

#[test]
fn a_checkpoint_that_reads_back_wrong_is_never_saved() {
    let (disk, mut storage) = disk_with_entries(30);
    let mut jobs = checkpoint_jobs(Position { term: 1, index: 27 });
    let finish = jobs.split_off(jobs.len() - 1);
    run(&mut storage, jobs).unwrap();
    disk.tamper("checkpoint.unfinished", |content| content[70] ^= 1);
    assert!(matches!(
        run(&mut storage, finish).unwrap()[..],
        [Done::CheckpointFailed { .. }]
    ));
    let recovered = Storage::open(disk, SMALL).unwrap().recovered;
    assert_eq!(
        (recovered.entries.iter().count(), recovered.checkpoint),
        (30, None)
    );
}

#[test]
fn another_format_version_is_refused_and_left_alone() {
    let (disk, _) = disk_with_entries(1);
    disk.tamper("log-000000000001", |content| {
        let record = &mut content[12..12 + 37];
        record[9] = 3;
        let checksum = crc32fast::hash(&record[4..]);
        record[..4].copy_from_slice(&checksum.to_le_bytes());
    });
    let before = disk.list().unwrap();
    assert!(matches!(
        Storage::open(disk.clone(), SMALL),
        Err(Error::Version { found: 3, .. })
    ));
    assert_eq!(disk.list().unwrap(), before);
}

#[test]
fn any_mangling_recovers_pieces_of_logs_that_the_disk_once_held() {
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
        for piece in pieces(recovered) {
            assert!(history.iter().any(|model| model.holds(piece)), "{seed}");
        }
        // A log may end where no sync did only if it says that it was longer.
        let knows_of_more = recovered.lost_through > recovered.last();
        let was_whole_log = |model: &crate::harness::Model| model.has_the_entries_of(recovered);
        assert!(
            recovered.entries.is_empty() || knows_of_more || history.iter().any(was_whole_log),
            "{seed}: {recovered:?}"
        );
    }
}

pub fn mangle(disk: &MemoryDisk, name: &str, random: &mut fastrand::Rng) {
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

/// One segment with 30 groups, and where each of them starts and the last one ends.
fn one_segment() -> (MemoryDisk, Vec<usize>) {
    let disk = MemoryDisk::default();
    let mut storage = Storage::open(disk.clone(), ROOMY).unwrap();
    run(&mut storage, vec![Job::LostThrough(Position::default())]).unwrap();
    (1..=30).for_each(|index| drop(append(&mut storage, index)));
    let mut bounds = vec![0];
    disk.tamper(FIRST_SEGMENT, |content| {
        while let Some(rest) = content[bounds[bounds.len() - 1]..].strip_prefix(b"WKLG") {
            let length = u32::from_le_bytes(*rest.first_chunk().unwrap());
            bounds.push(bounds[bounds.len() - 1] + 12 + length as usize);
        }
    });
    (disk, bounds)
}

const FIRST_SEGMENT: &str = "log-000000000001";
const ROOMY: Config = Config {
    segment_bytes_min: 4096,
    ..SMALL
};

#[track_caller]
fn assert_knows_of_loss_and_erases_nothing(disk: &MemoryDisk) {
    let content = || {
        let mut copy = Vec::new();
        disk.tamper(FIRST_SEGMENT, |content| copy.clone_from(content));
        copy
    };
    let before = content();
    let found = Storage::open(disk.clone(), ROOMY).unwrap().recovered;
    assert!(found.damage[0].contains(FIRST_SEGMENT), "{found:?}");
    assert_eq!(found.lost_through, Position::UNKNOWN);
    assert!(content() == before);
    let again = Storage::open(disk.clone(), ROOMY).unwrap().recovered;
    assert_eq!(
        (again.last(), again.lost_through),
        (found.last(), Position::UNKNOWN)
    );
}

#[test]
fn synced_writes_at_the_end_of_a_log_never_pass_for_a_torn_one() {
    let (original, bounds) = one_segment();
    let end = bounds[bounds.len() - 1];
    for start in 1..end - 1 {
        for filling in [0, 0xa5] {
            let disk = original.copy();
            disk.tamper(FIRST_SEGMENT, |content| content[start..end].fill(filling));
            assert_knows_of_loss_and_erases_nothing(&disk);
        }
    }
}

/// Earlier releases wrote no note of the synced end, and a power cut can take the latest.
#[test]
fn garbage_past_the_end_of_a_bad_group_is_damage_without_any_note() {
    let (disk, bounds) = one_segment();
    disk.remove("synced").unwrap();
    let [.., start, _, end] = bounds[..] else {
        panic!("{bounds:?}")
    };
    disk.tamper(FIRST_SEGMENT, |content| content[start + 20..end].fill(0xa5));
    assert_knows_of_loss_and_erases_nothing(&disk);
}

#[test]
fn a_loss_that_was_made_up_for_is_not_reported_again_after_a_power_cut() {
    for seed in 0..8 {
        let (disk, _) = disk_with_entries(30);
        disk.tamper("synced", |_| {});
        let names = disk.list().unwrap();
        let later = names[1..].iter().filter(|name| name.starts_with("log-"));
        later.for_each(|name| disk.remove(name).unwrap());
        let mut storage = open(&disk);
        let forget = Job::LostThrough(Position::default());
        run(&mut storage, vec![forget, Job::Sync { token: 0 }]).unwrap();
        disk.cut_power(seed);
        assert_eq!(open(&disk).recovered.lost_through, Position::default());
    }
}

#[test]
fn an_end_that_could_not_be_read_is_known_again_until_the_loss_is_restated() {
    let (disk, mut storage) = disk_with_entries(30);
    let metadata = Job::Metadata("members".into());
    run(&mut storage, vec![metadata, Job::Sync { token: 0 }]).unwrap();
    disk.fail_reads();
    let mut storage = open(&disk);
    disk.heal_reads();
    let metadata = Job::Metadata("fewer members".into());
    run(&mut storage, vec![metadata, Job::Sync { token: 0 }]).unwrap();
    let blind = storage.recovered;
    assert_eq!(
        (blind.lost_through, blind.reread),
        (Position::UNKNOWN, None)
    );

    let mut storage = open(&disk);
    let reread = storage.recovered.reread.clone().unwrap();
    assert_eq!(
        (reread.reached.index, &reread.metadata[..]),
        (30, &b"members"[..])
    );
    let restate = Job::LostThrough(Position::UNKNOWN);
    run(&mut storage, vec![restate, Job::Sync { token: 0 }]).unwrap();
    assert_eq!(open(&disk).recovered.reread, None);
}
