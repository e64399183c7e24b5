//! What must hold on every system.

use std::fs::{self, File, TryLockError};
use std::time::{Duration, SystemTime};

use worldkeep_system::{
    FileId, ReadWriteAt, check_directory, open_lock_of, sync_directory, time_of_change,
};

#[test]
fn a_directory_is_synced_and_locked() {
    let directory = tempfile::tempdir().unwrap();
    let [first, second] = [(); 2].map(|()| open_lock_of(directory.path()).unwrap());
    first.try_lock().unwrap();
    assert!(matches!(second.try_lock(), Err(TryLockError::WouldBlock)));
    sync_directory(directory.path()).unwrap();
    check_directory(directory.path()).unwrap();
}

#[test]
fn a_file_keeps_its_id_in_a_move_and_shows_a_change_that_was_dated_back() {
    let directory = tempfile::tempdir().unwrap();
    let [old, new] = ["old", "new"].map(|name| directory.path().join(name));
    let file = File::create_new(&old).unwrap();
    file.write_all_at(b"abc", 2).unwrap();
    let mut read = [0; 3];
    file.read_exact_at(&mut read, 1).unwrap();
    assert_eq!(&read, b"\0ab");
    assert!(file.read_exact_at(&mut read, 3).is_err());

    fs::rename(&old, &new).unwrap();
    fs::copy(&new, &old).unwrap();
    assert_eq!(FileId::at(&new).unwrap(), FileId::of(&file).unwrap());
    assert_ne!(FileId::at(&old).unwrap(), FileId::of(&file).unwrap());
    assert!(check_directory(&new).is_err());

    let long_ago = SystemTime::UNIX_EPOCH + Duration::from_secs(1 << 30);
    file.set_modified(long_ago).unwrap();
    assert!(time_of_change(&new).unwrap() > long_ago);
}
