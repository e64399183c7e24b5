//! A scan of a whole table keeps to its share of memory, however quickly the table is rewritten.

use crate::game::Note;
use crate::rig::{Rig, hello};
use worldkeep_budget::Share;
use worldkeep_schema::{Codec, Reader};
use worldkeep_sessions::Config;
use worldkeep_state::ImageId;

const ROWS: u32 = 200;
const ROW_BYTES: usize = 40_000;
const SHARE_BYTES: usize = 4 << 20;

/// With an open scan, and the records that shorten every row, which are yet to be applied.
fn scan_before_a_rewrite(share: &Share) -> (Rig, ImageId, Vec<u8>) {
    let mut rig = Rig::new(Config::default());
    let admin = rig.join(hello(0, &[]));
    (0..ROWS).for_each(|id| rig.write(admin, id, ROW_BYTES));
    rig.unapplied = Some(Vec::new());
    for id in (0..ROWS).rev() {
        rig.request(admin, rig.writing(id, vec![1]));
        rig.run_ms(1);
    }
    let (image, records) = (ImageId::unused(), rig.unapplied.take().unwrap());
    let table = rig.world().schema().table_named("note").unwrap().id;
    rig.committed.begin_table_scan(image, table, share);
    (rig, image, records)
}

/// Takes from `records` all that the node has room for.
fn apply_while_room(rig: &mut Rig, records: &mut Vec<u8>) {
    rig.turn();
    while let bytes @ 1.. = rig.committed.apply_while_room(records).unwrap().bytes {
        records.drain(..bytes);
        rig.turn();
    }
}

#[test]
fn a_rewrite_waits_for_a_slow_scan_which_still_reads_its_own_offset() {
    let share = Share::new(SHARE_BYTES);
    let (mut rig, image, mut records) = scan_before_a_rewrite(&share);
    let (mut ids, mut has_more, mut most) = (Vec::new(), true, 0);
    while has_more {
        apply_while_room(&mut rig, &mut records);
        let world = rig.committed.world_mut().unwrap();
        assert_eq!(share.held_bytes(), world.table_image_kept_bytes(image));
        most = most.max(share.held_bytes());
        let rows;
        (rows, has_more) = world.table_image_slice(image, ROW_BYTES).unwrap();
        let mut reader = Reader::new(&rows);
        while let Ok(row) = reader.bytes() {
            let note = Note::from_bytes(row).unwrap();
            assert_eq!(note.text.len(), ROW_BYTES);
            ids.push(note.id);
        }
    }
    assert!(most.abs_diff(SHARE_BYTES / 2) <= 2 * ROW_BYTES, "{most}");
    ids.sort_unstable();
    assert!(ids.into_iter().eq(0..ROWS));
    apply_while_room(&mut rig, &mut records);
    assert_eq!((records.len(), share.held_bytes()), (0, 0));
}

#[test]
fn a_scan_that_is_cancelled_lets_the_records_go_on() {
    let share = Share::new(0);
    let (mut rig, image, mut records) = scan_before_a_rewrite(&share);
    apply_while_room(&mut rig, &mut records);
    assert!(!records.is_empty());
    rig.committed.world_mut().unwrap().cancel_image(image);
    apply_while_room(&mut rig, &mut records);
    assert_eq!((records.len(), share.held_bytes()), (0, 0));
}
