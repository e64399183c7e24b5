//! The same log on the operating system's files.

use worldkeep_log::{Config, Done, Error, Job, Position, RealDisk, Storage, peek_at_metadata};

use crate::harness::{SMALL, Workload, append, check_readable, checkpoint_jobs, entry, run};

#[test]
fn a_real_directory_survives_reopening() {
    let parent = tempfile::tempdir().unwrap();
    let mut workload = Workload::new(3);
    for _ in 0..4 {
        let disk = RealDisk::open(parent.path().join("new/voter")).unwrap();
        let mut storage = Storage::open(disk, SMALL).unwrap();
        workload.resume(&storage.recovered);
        check_readable(&mut storage).unwrap();
        (0..25).for_each(|_| workload.step(&mut storage).unwrap());
    }
    assert!(workload.synced.checkpoint_index > 0);
}

#[test]
fn a_directory_has_one_user_at_a_time() {
    let directory = tempfile::tempdir().unwrap();
    let first = RealDisk::open(directory.path()).unwrap();
    assert!(matches!(
        RealDisk::open(directory.path()),
        Err(Error::Locked { .. })
    ));
    drop(first);
    RealDisk::open(directory.path()).unwrap();
}

#[test]
fn a_file_in_place_of_the_directory_is_named() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let error = RealDisk::open(file.path()).unwrap_err().to_string();
    assert!(error.contains(file.path().to_str().unwrap()), "{error}");
}

#[test]
fn a_deleted_directory_is_noticed_and_written_anew() {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("voter");
    let open = || Storage::open(RealDisk::open(&path).unwrap(), SMALL).unwrap();
    let mut storage = open();
    (1..=30).for_each(|index| drop(append(&mut storage, index)));
    std::fs::remove_dir_all(&path).unwrap();
    let done = run(&mut storage, vec![Job::Inspect { scrub_bytes: 0 }]).unwrap();
    assert!(done.contains(&Done::SegmentEnded { index: 30 }), "{done:?}");
    assert!(matches!(RealDisk::open(&path), Err(Error::Locked { .. })));
    run(
        &mut storage,
        checkpoint_jobs(Position { term: 1, index: 30 }),
    )
    .unwrap();
    append(&mut storage, 31);
    drop(storage);
    let recovered = open().recovered;
    assert_eq!((recovered.last().index, recovered.damage), (31, vec![]));
}

#[test]
fn a_look_into_a_directory_finds_metadata_far_into_its_newest_segment() {
    let directory = tempfile::tempdir().unwrap();
    let config = Config {
        segment_bytes_min: 8 << 20,
        ..Config::default()
    };
    let mut storage = Storage::open(RealDisk::open(directory.path()).unwrap(), config).unwrap();
    let mut large = entry(1, 1);
    large.data = vec![7; 5 << 20].into();
    for job in [
        Job::Metadata("earlier".into()),
        Job::Append(vec![large]),
        Job::Metadata("later".into()),
    ] {
        run(&mut storage, vec![job, Job::Sync { token: 0 }]).unwrap();
    }
    assert_eq!(peek_at_metadata(directory.path()).unwrap(), b"later");
}
