//! Records a small history to a real file, then reads, damages and restores it.

use std::cell::Cell;
use std::io::{self, Read};
use worldkeep_backup::{BackupError, Gap, Point, Reader, Recorder, Recording, restore};
use worldkeep_schema::{
    CallId, Codec, Field, Offset, Schema, TableDef, TableId, TableKind, Timestamp, Type,
    Visibility, WorldId,
};
use worldkeep_state::{Cause, ImageLoader, Undo, World};

const WORLD: WorldId = WorldId([7; 16]);
const TABLE: TableId = TableId(0);

/// A world that is being recorded, with its checksum at every offset.
struct Source {
    world: World,
    checksums: Vec<u64>,
    recorder: Recorder,
    directory: tempfile::TempDir,
}

impl Source {
    /// The image is taken at offset 3.
    fn new() -> Self {
        let table = TableDef {
            id: TABLE,
            name: "counter".into(),
            kind: TableKind::Rows,
            columns: vec![Field::new("id", Type::U64), Field::new("value", Type::U64)],
            key: vec![0],
            indexes: Vec::new(),
            visibility: Visibility::Private,
            gone: Vec::new(),
        };
        let world = World::with_schema(Schema {
            tables: vec![table],
            calls: Vec::new(),
        });
        let directory = tempfile::tempdir().unwrap();
        let recorder = Recorder::create(&directory.path().join("backup")).unwrap();
        let mut source = Source {
            checksums: vec![world.checksum()],
            world,
            recorder,
            directory,
        };
        source.commit(3);
        source.record_image();
        source
    }

    fn commit(&mut self, count: usize) -> Vec<u8> {
        let (mut undo, mut batch) = (Undo::default(), Vec::new());
        for _ in 0..count {
            let time = Cause::Time(second(self.world.offset().next().0));
            self.world.record(&time, &mut undo, &mut batch);
            let mut transaction = self.world.begin(&mut undo);
            let offset = transaction.offset().0;
            transaction
                .upsert(TABLE, &(offset % 4, offset).to_bytes())
                .unwrap();
            transaction.commit(&Cause::Timer(CallId(0)), &mut batch);
            self.checksums.push(self.world.checksum());
        }
        batch
    }

    fn record_image(&mut self) {
        self.recorder.begin_image(WORLD).unwrap();
        self.world
            .image()
            .for_each(|chunk| self.recorder.chunk(&chunk).unwrap());
    }

    fn record_commits(&mut self, count: usize) {
        let batch = self.commit(count);
        self.recorder.records(&batch).unwrap();
    }

    fn finish(self) -> (Vec<u8>, Vec<u64>) {
        self.recorder.finish().unwrap();
        (
            std::fs::read(self.directory.path().join("backup")).unwrap(),
            self.checksums,
        )
    }
}

/// Each commit runs at the second that its offset names.
fn second(number: u64) -> Timestamp {
    Timestamp(number as i64 * 1_000_000)
}

/// Covers offsets 3 to 12.
fn backup() -> (Vec<u8>, Vec<u64>) {
    let mut source = Source::new();
    (0..3).for_each(|_| source.record_commits(3));
    source.finish()
}

fn restored_checksum(file: &[u8], offset: Option<u64>) -> Result<u64, BackupError> {
    let restored = restore(file, offset.map(Offset).map_or(Point::End, Point::Offset))?;
    assert_eq!(restored.source, WORLD);
    assert_eq!(
        ImageLoader::load(restored.image).unwrap().checksum(),
        restored.checksum
    );
    Ok(restored.checksum)
}

#[test]
fn every_covered_offset_can_be_restored_and_no_other() {
    let (file, checksums) = backup();
    for offset in 3..=12 {
        assert_eq!(
            restored_checksum(&file, Some(offset)).unwrap(),
            checksums[offset as usize]
        );
    }
    assert_eq!(restored_checksum(&file, None).unwrap(), checksums[12]);
    assert!(!restore(&file[..], Point::End).unwrap().ended_early);
    let problem = |offset| {
        restored_checksum(&file, Some(offset))
            .unwrap_err()
            .to_string()
    };
    assert_eq!(
        problem(2),
        "offset 2 is before the backup's start, at offset 3 and 1970-01-01T00:00:03Z"
    );
    assert_eq!(
        problem(13),
        "offset 13 is past the backup's end, at offset 12 and 1970-01-01T00:00:12Z"
    );
}

#[test]
fn a_flipped_bit_anywhere_is_an_error() {
    let (file, checksums) = backup();
    for at in 0..file.len() {
        let mut damaged = file.clone();
        damaged[at] ^= 1 << (at % 8);
        match restored_checksum(&damaged, None).unwrap_err() {
            BackupError::Damaged {
                intact_to: Some(Offset(offset)),
                ..
            } => {
                assert_eq!(
                    restored_checksum(&damaged, Some(offset)).unwrap(),
                    checksums[offset as usize]
                );
            }
            BackupError::Damaged { .. } | BackupError::NotABackup | BackupError::Version(_) => {}
            other => panic!("byte {at}: {other}"),
        }
    }
}

#[test]
fn a_file_that_is_cut_anywhere_says_so_and_keeps_whole_commits() {
    let (file, checksums) = backup();
    for length in 0..file.len() {
        match restore(&file[..length], Point::End) {
            Ok(restored) => {
                assert!(restored.ended_early);
                assert_eq!(restored.checksum, checksums[restored.offset.0 as usize]);
            }
            Err(error) => assert!(matches!(
                error,
                BackupError::NotABackup | BackupError::NoImage
            )),
        }
    }
}

struct Growing<'a> {
    file: &'a [u8],
    position: usize,
    written: &'a Cell<usize>,
}

impl Read for Growing<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = (&self.file[self.position..self.written.get()]).read(buffer)?;
        self.position += count;
        Ok(count)
    }
}

#[test]
fn a_growing_file_is_read_as_it_grows() {
    let (file, _) = backup();
    let image_end = (0..)
        .find(|&length| Reader::new(&file[..length]).is_ok())
        .unwrap();
    let written = Cell::new(image_end);
    let mut reader = Reader::new(Growing {
        file: &file,
        position: 0,
        written: &written,
    })
    .unwrap();
    let mut seen = Vec::new();
    for length in image_end..=file.len() {
        written.set(length);
        while reader.advance().unwrap() {
            if reader.applied().offset.is_none() {
                continue;
            }
            let change = reader.applied().change(0);
            let value = |row: Option<&[u8]>| row.map(|row| u64::from(row[1]));
            seen.push((
                reader.applied().offset.unwrap().0,
                value(change.old),
                value(change.new),
            ));
        }
    }
    let expected = (4..=12u64).map(|offset| {
        (
            offset,
            Some(offset - 4).filter(|&old| old > 0),
            Some(offset),
        )
    });
    assert_eq!(seen, expected.collect::<Vec<_>>());
    assert!(reader.is_finished());
}

#[test]
fn a_second_image_leaves_a_gap_that_matters_only_inside_it() {
    let mut source = Source::new();
    source.record_commits(2);
    source.commit(3);
    source.recorder.begin_image(WORLD).unwrap();
    source.record_image();
    source.record_commits(2);
    let (file, checksums) = source.finish();
    for offset in [5, 8, 10] {
        assert_eq!(
            restored_checksum(&file, Some(offset)).unwrap(),
            checksums[offset as usize]
        );
    }
    assert_eq!(restored_checksum(&file, None).unwrap(), checksums[10]);
    let (after, resumes) = (Offset(5), Offset(8));
    assert_eq!(
        restore(&file[..], Point::End).unwrap().gaps,
        [Gap { after, resumes }]
    );
    let at = |time| restore(&file[..], Point::Time(second(time)));
    assert!(matches!(at(6), Err(BackupError::Gap(_))));
    assert_eq!(at(8).unwrap().offset, resumes);
    let error = restored_checksum(&file, Some(6)).unwrap_err();
    assert_eq!(
        error.to_string(),
        "the backup lacks the records between offsets 5 and 8"
    );
}

#[test]
fn a_second_image_with_no_commit_before_it_leaves_no_gap() {
    let mut source = Source::new();
    let (mut undo, mut batch) = (Undo::default(), Vec::new());
    (source.world).record(&Cause::Time(second(9)), &mut undo, &mut Vec::new());
    source.record_image();
    // This commit runs at the image's time, so no record of the time precedes it.
    let mut transaction = source.world.begin(&mut undo);
    transaction.upsert(TABLE, &(9u64, 9u64).to_bytes()).unwrap();
    transaction.commit(&Cause::Timer(CallId(0)), &mut batch);
    source.recorder.records(&batch).unwrap();
    let (file, _) = source.finish();
    assert_eq!(restore(&file[..], Point::End).unwrap().gaps, []);
    let at = |time| restore(&file[..], Point::Time(second(time))).unwrap();
    assert_eq!([at(8).offset, at(9).offset], [Offset(3), Offset(4)]);
}

#[test]
fn a_moment_after_the_last_commit_is_restored_if_the_backup_covers_it() {
    let mut source = Source::new();
    source.recorder.cover_until(second(9));
    let (file, _) = source.finish();
    let at = |time| restore(&file[..], Point::Time(second(time)));
    assert_eq!(at(9).unwrap().offset, Offset(3));
    assert!(matches!(at(10), Err(BackupError::TooLate { .. })));
}

#[test]
fn an_existing_file_is_never_overwritten() {
    let source = Source::new();
    let error = Recorder::create(&source.directory.path().join("backup")).unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::AlreadyExists);
}

#[test]
fn a_time_restores_all_that_ran_until_then_and_nothing_later() {
    let (file, _) = backup();
    let at = |micros| restore(&file[..], Point::Time(Timestamp(micros)));
    for offset in 4..=12 {
        let ran = second(offset);
        let restored = at(ran.0).unwrap();
        assert_eq!((restored.offset.0, restored.time), (offset, ran));
        assert_eq!(at(ran.0 - 1).unwrap().offset.0, offset - 1);
    }
    assert!(matches!(
        at(second(3).0 - 1),
        Err(BackupError::TooEarly { .. })
    ));
    assert!(matches!(
        at(second(12).0 + 1),
        Err(BackupError::TooLate { .. })
    ));
}

/// World time never goes back, so this is the only way to undo a jump of the clock.
#[test]
fn a_time_restores_the_clock_as_it_stood_then() {
    let (file, checksums) = backup();
    let restored = restore(&file[..], Point::Time(Timestamp(second(7).0 + 1))).unwrap();
    let world = ImageLoader::load(restored.image).unwrap();
    assert_eq!((world.time(), world.checksum()), (second(7), checksums[7]));
}

/// Release 0.1.0 wrote its end mark whenever it was stopped.
#[test]
fn an_end_mark_inside_a_later_image_does_not_make_a_backup_whole() {
    let mut source = Source::new();
    source.record_commits(2);
    source.recorder.begin_image(WORLD).unwrap();
    let restored = restore(&source.finish().0[..], Point::End).unwrap();
    assert_eq!((restored.offset, restored.ended_early), (Offset(5), true));
}

#[test]
fn a_point_is_before_the_end_if_a_commit_or_damage_follows_it() {
    let (mut file, _) = backup();
    let is_before_end = |file: &[u8], point| restore(file, point).unwrap().is_before_end;
    assert!(is_before_end(&file, Point::Offset(Offset(11))));
    assert!(is_before_end(&file, Point::Time(second(11))));
    for point in [
        Point::End,
        Point::Offset(Offset(12)),
        Point::Time(second(12)),
    ] {
        assert!(!is_before_end(&file, point));
    }
    *file.last_mut().unwrap() ^= 1;
    assert!(is_before_end(&file, Point::Offset(Offset(12))));
}

/// Reading on would build the publish's tables beside the world that is restored.
#[test]
fn a_point_is_before_the_end_if_a_publish_is_being_prepared_after_it() {
    for steps in 0..=3 {
        let (mut source, mut undo, mut batch) = (Source::new(), Undo::default(), Vec::new());
        let draft = Cause::Draft(Box::new(source.world.schema().tables[0].clone()));
        for cause in [Cause::Piece(b"module"), Cause::Stage] {
            source.world.record(&cause, &mut undo, &mut batch);
        }
        if steps >= 2 {
            source.world.record(&draft, &mut undo, &mut batch);
        }
        if steps == 3 {
            batch.extend(source.commit(1));
            let mut transaction = source.world.begin(&mut undo);
            let (key, row) = (1u64.to_bytes(), (1u64, 1u64).to_bytes());
            transaction.write_draft(TABLE, &key, Some(&row)).unwrap();
            transaction.record_drafts(&mut batch);
        }
        if steps == 1 {
            let migration = Cause::Piece(b"migration");
            source.world.record(&migration, &mut undo, &mut batch);
        }
        source.recorder.records(&batch).unwrap();
        let last = Point::Offset(source.world.offset());
        let restored = restore(&source.finish().0[..], last).unwrap();
        assert_eq!(restored.is_before_end, steps > 0, "{steps}");
    }
}

fn give_image(source: &mut Source, recording: &mut Recording) {
    recording.begin_image(WORLD);
    (source.world.image()).for_each(|chunk| recording.chunk(&chunk).unwrap());
    recording.end_image().unwrap();
}

#[test]
fn a_recording_holds_nothing_from_before_its_start_and_knows_its_gaps() {
    let mut source = Source::new();
    let path = source.directory.path().join("recording");
    let mut recording = Recording::new(Recorder::create(&path).unwrap());
    give_image(&mut source, &mut recording);
    source.commit(1);
    give_image(&mut source, &mut recording);
    recording.records(&source.commit(2)).unwrap();
    recording.start_file().unwrap();
    recording.records(&source.commit(1)).unwrap();
    assert_eq!(recording.gaps(), []);
    source.commit(2);
    give_image(&mut source, &mut recording);
    let (after, resumes) = (Offset(7), Offset(9));
    assert_eq!(recording.gaps(), [Gap { after, resumes }]);
    recording.into_recorder().finish().unwrap();

    let restored = restore(&std::fs::read(path).unwrap()[..], Point::End).unwrap();
    assert_eq!(
        (restored.first, restored.checksum),
        (Offset(6), source.checksums[9])
    );
    assert_eq!(restored.gaps, [Gap { after, resumes }]);
}

#[test]
fn a_recording_refuses_records_that_would_not_restore() {
    let mut source = Source::new();
    let path = source.directory.path().join("recording");
    let mut recording = Recording::new(Recorder::create(&path).unwrap());
    give_image(&mut source, &mut recording);
    recording.start_file().unwrap();
    let batch = source.commit(1);
    recording.records(&batch).unwrap();
    assert!(matches!(
        recording.records(&batch),
        Err(BackupError::Record(_))
    ));
}

#[test]
fn a_recording_does_not_go_on_into_a_history_that_was_rolled_back() {
    let mut source = Source::new();
    let path = source.directory.path().join("recording");
    let mut recording = Recording::new(Recorder::create(&path).unwrap());
    give_image(&mut source, &mut recording);
    recording.start_file().unwrap();
    let mut snapshot = source.world.clone();
    recording.records(&source.commit(2)).unwrap();
    recording.begin_image(WORLD);
    snapshot
        .image()
        .for_each(|chunk| recording.chunk(&chunk).unwrap());
    assert!(matches!(
        recording.end_image(),
        Err(BackupError::OtherHistory { .. })
    ));
    recording.recorder().sync().unwrap();
    let restored = restore(&std::fs::read(path).unwrap()[..], Point::End).unwrap();
    assert_eq!(restored.checksum, source.checksums[5]);
}

#[test]
fn a_recording_fails_once_its_file_is_deleted_cut_or_replaced() {
    use std::fs;
    let faults: [fn(&std::path::Path); 3] = [
        |path| fs::remove_file(path).unwrap(),
        |path| fs::write(path, "").unwrap(),
        |path| {
            fs::copy(path, path.with_extension("copy")).unwrap();
            fs::rename(path.with_extension("copy"), path).unwrap();
        },
    ];
    for fault in faults {
        let mut source = Source::new();
        source.recorder.sync().unwrap();
        fault(&source.directory.path().join("backup"));
        source.record_commits(3);
        assert!(source.recorder.sync().is_err());
        assert!(source.recorder.finish().is_err());
    }
}

#[test]
fn a_recorder_discards_its_own_file_and_no_other_of_that_name() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("backup");
    let moved = Recorder::create(&path).unwrap();
    std::fs::rename(&path, path.with_extension("1")).unwrap();
    let deleted = Recorder::create(&path).unwrap();
    std::fs::remove_file(&path).unwrap();
    let last = Recorder::create(&path).unwrap();
    for earlier in [moved, deleted] {
        earlier.discard().unwrap();
        assert!(path.exists());
    }
    last.discard().unwrap();
    assert!(!path.exists());
}

#[test]
fn a_file_that_is_moved_is_recorded_to_its_end_but_does_not_pass_for_the_one_that_was_named() {
    let mut source = Source::new();
    let [named, moved] = ["backup", "moved"].map(|name| source.directory.path().join(name));
    std::fs::rename(named, &moved).unwrap();
    source.record_commits(3);
    source.recorder.sync().unwrap();
    let error = source.recorder.finish().unwrap_err().to_string();
    assert!(error.contains("has been moved"), "{error}");
    let mut reader = Reader::new(std::fs::File::open(moved).unwrap()).unwrap();
    while reader.advance().unwrap() {}
    assert!(reader.is_finished());
}
