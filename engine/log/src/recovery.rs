//! Opens a directory after whatever happened to it.
//!
//! The log that comes back is the readable stretch that continues from the best checkpoint. Nothing
//! that was synced is erased or renamed: damaged files stay until they are pruned like any other,
//! so what was a passing fault is read at the next start. Recovery may itself be cut short at any
//! point.

use bytes::Bytes;

use crate::checkpoint::{self, Saved};
use crate::checks::Worlds;
use crate::disk::{BULK_SYNC_BYTES, Directory};
use crate::index::EntryIndex;
use crate::job::SegmentExtent;
use crate::log::{Active, Content};
use crate::reread::KeptNote;
use crate::scan::SegmentScan;
use crate::{
    Background, Checkpoint, Checks, Config, Disk, Error, Log, Piece, Position, Recovered, Storage,
};
use crate::{segment, synced_end, world_mark};

pub(crate) fn recover<D: Disk>(
    disk: D,
    config: Config,
    checks: Checks,
) -> Result<Storage<D>, Error> {
    let directory = Directory(disk);
    // If only the process died, some of what is about to be read is still in the kernel's cache.
    directory.sync()?;
    let (mut scan, mut worlds) = (SegmentScan::new(config), Worlds::new(checks));
    scan.synced_end = synced_end::read(&directory, synced_end::NAME);
    let numbers = directory.numbered(segment::PREFIX)?;
    // The last segment may only have been prepared, so either of two was being written.
    for &number in numbers.iter().rev().take(2) {
        forget_failed_writes(&directory, number)?;
    }
    for number in numbers {
        scan.read_segment(&directory, number, &mut worlds)?;
    }
    scan.finish(&directory, &mut worlds);
    let found = scan.metadata.as_deref().map_or(0, checks.level_of_log);
    if found > checks.level_max {
        let (path, supported) = (directory.0.path(""), checks.level_max);
        return Err(Error::Level {
            path,
            found,
            supported,
        });
    }
    let mut damage = std::mem::take(&mut scan.damage);
    let is_log_damaged = !damage.is_empty();
    let saved = newest_checkpoint(&directory, checks, &scan, &mut worlds, &mut damage)?;
    worlds.require_one()?;
    directory.remove(checkpoint::UNFINISHED)?;
    let mark = world_mark::read(&directory)?;

    let checkpoint = saved.as_ref().map(|saved| saved.checkpoint.clone());
    let position = checkpoint
        .as_ref()
        .map_or(Position::default(), |checkpoint| checkpoint.position);
    let mut passed_over = directory.numbered(checkpoint::PREFIX)?;
    passed_over.retain(|index| *index > position.index);
    let reached = reached(&scan, position);
    let mut kept_note = KeptNote::find(&directory)?;
    // An older program may have replaced the record of the loss.
    if let Some(note) = kept_note.take_if(|_| reached != Position::UNKNOWN) {
        note.delete(&directory)?;
    }
    let reread = match kept_note.filter(|_| !scan.is_in_gap) {
        Some(note) => note.reread(&directory, config, checks)?,
        None => None,
    };
    let is_current = scan.current.holds(position);
    let is_cut_off = !is_current && scan.current.base().index >= position.index;
    if is_cut_off && !is_log_damaged {
        damage.push(format!(
            "{}: the log continues from entry {}, but no checkpoint reaches past entry {}",
            directory.0.path(""),
            scan.current.base().index,
            position.index,
        ));
    }
    // Behind a checkpoint that a peer sent just before a crash, one record ends the old log.
    let is_sound = !scan.tail.is_damaged && (is_current || damage.is_empty());
    // In a segment of format 1, the program that wrote it would take newer records for damage.
    let follows_format_1 = !scan.segments.is_empty() && scan.tail.prepared_bytes.is_none();
    let goes_on = is_sound && !follows_format_1;
    let active = active_segment(&directory, config, &scan, goes_on)?;
    let (index, mut stranded) = split_off_log(scan.current, scan.earlier, position);
    let lost_through = if reached > index.last() {
        reached
    } else {
        Position::default()
    };
    stranded.retain(|piece| index.last() < piece.last().min(lost_through));

    let older = match &checkpoint {
        Some(newest) => older_checkpoints(&directory, checks, newest, &index)?,
        None => Vec::new(),
    };

    let as_piece = |piece: &EntryIndex| Piece {
        base: piece.base(),
        entries: piece.positions(),
    };
    let recovered = Recovered {
        metadata: scan.metadata.as_deref().map(Bytes::copy_from_slice),
        committed: scan.committed,
        checkpoint,
        older_checkpoints: Vec::from_iter(older.iter().map(|saved| saved.checkpoint.clone())),
        base: index.base(),
        entries: index.positions(),
        unsaved_bytes: index.sizes_after(position.index),
        lost_through,
        reread,
        stranded: stranded.iter().map(as_piece).collect(),
        torn_bytes: if is_sound { scan.tail.torn_bytes } else { 0 },
        damage,
        mark,
        has_unread_checkpoint: !passed_over.is_empty(),
    };
    let is_new = active.used_bytes == 0;
    let ended = (scan.segments.back().filter(|_| is_new)).map(|start| SegmentExtent {
        number: start.number,
        used_bytes: scan.tail.used_bytes,
    });
    let unsealed = Vec::from_iter(scan.unsealed.into_iter().chain(ended));
    let content = Content {
        index,
        stranded,
        metadata: scan.metadata,
        committed: scan.committed,
        lost_through,
        kept_note,
        segments: scan.segments,
        checkpoint_index: position.index,
    };
    let mut log = Log::new(directory.clone(), config, content, active);
    if is_new {
        log.start_segment(scan.tail.used_bytes);
        if follows_format_1 {
            // Its program sees a segment's version only if it can decode all of the first group.
            log.end_group()?;
        }
        log.state_size();
    } else if !is_current {
        log.restate_end();
    }
    if is_new && scan.is_in_gap {
        log.keep_note()?;
    }
    log.settle(is_log_damaged, scan.synced_end)?;
    // A damaged log is soon pruned, and stays as it is until then.
    for extent in unsealed.into_iter().filter(|_| !is_log_damaged) {
        segment::seal(&directory, extent)?;
    }
    let saved = Vec::from_iter(older.into_iter().chain(saved));
    Ok(Storage {
        background: Background::new(
            directory,
            config,
            checks,
            log.extents.clone(),
            log.pace.clone(),
            saved,
            passed_over,
        ),
        log,
        recovered,
    })
}

/// How far the log is known to have gone.
fn reached(scan: &SegmentScan, checkpoint: Position) -> Position {
    if scan.segments.is_empty() || scan.is_in_gap {
        Position::UNKNOWN
    } else if scan.current.base().index >= checkpoint.index {
        scan.lost_through.max(scan.current.last())
    } else {
        // It holds the checkpoint, or was overtaken by it.
        scan.lost_through
    }
}

/// The piece that continues from the checkpoint, and the others that have entries.
fn split_off_log(
    current: EntryIndex,
    mut earlier: Vec<EntryIndex>,
    checkpoint: Position,
) -> (EntryIndex, Vec<EntryIndex>) {
    let mut index = if current.holds(checkpoint) {
        current
    } else {
        earlier.push(current);
        let holders = (0..earlier.len()).filter(|&piece| earlier[piece].holds(checkpoint));
        match holders.max_by_key(|&piece| earlier[piece].last()) {
            Some(piece) => earlier.remove(piece),
            None => EntryIndex::starting_after(checkpoint),
        }
    };
    index.prove_base(checkpoint);
    earlier.retain(|piece| piece.last() != piece.base());
    (index, earlier)
}

/// The last segment if the log `goes_on` in it, or else a new one.
fn active_segment<D: Disk>(
    directory: &Directory<D>,
    config: Config,
    scan: &SegmentScan,
    goes_on: bool,
) -> Result<Active<D>, Error> {
    for &number in scan.unused.iter().rev() {
        directory.remove(&segment::name(number))?;
    }
    let last = scan.segments.back().map(|start| start.number);
    if let Some(number) = last.filter(|_| goes_on) {
        let (file, used_bytes) = (
            directory.open(&segment::name(number))?,
            scan.tail.used_bytes,
        );
        // What is left of a torn group must not mix with the next one.
        file.fill_with_zeros(
            used_bytes..used_bytes + scan.tail.torn_bytes,
            BULK_SYNC_BYTES,
        )?;
        return Ok(Active {
            number,
            used_bytes,
            prepared_bytes: file.size()?,
            stated_bytes: (scan.tail.prepared_bytes).expect("no log goes on in format 1"),
            file,
        });
    }
    let (number, prepared_bytes) = (last.unwrap_or(0) + 1, config.segment_bytes_min);
    Ok(Active {
        number,
        file: segment::prepare(directory, number, prepared_bytes)?,
        used_bytes: 0,
        prepared_bytes,
        stated_bytes: prepared_bytes,
    })
}

/// After a failed sync, Linux keeps the data in its cache and marks it as written. It would be read
/// back and confirmed, although the device lacks it and no later sync would send it there.
fn forget_failed_writes<D: Disk>(directory: &Directory<D>, segment: u64) -> Result<(), Error> {
    let file = directory.open(&segment::name(segment))?;
    file.sync()?;
    file.forget_cached();
    Ok(())
}

/// Only readers of the world's past need them, so one that cannot be read is left to be pruned. Each is
/// read whole, so it takes only the one before the newest, and the oldest, which an archive may have held.
fn older_checkpoints<D: Disk>(
    directory: &Directory<D>,
    checks: Checks,
    newest: &Checkpoint,
    log: &EntryIndex,
) -> Result<Vec<Saved>, Error> {
    let mut indexes = directory.numbered(checkpoint::PREFIX)?;
    indexes.retain(|index| (log.base().index..newest.position.index).contains(index));
    let world = checks.world_of_checkpoint;
    let verify = |index| {
        let file = directory.open(&checkpoint::name(index)).ok()?;
        let saved = Saved::verify(&file, checks).ok()?;
        let Checkpoint {
            position, metadata, ..
        } = &saved.checkpoint;
        let is_ours = position.index == index && world(metadata) == world(&newest.metadata);
        (is_ours && log.holds(*position)).then_some(saved)
    };
    let previous = indexes.pop().and_then(verify);
    let oldest = indexes.into_iter().find_map(verify);
    Ok(oldest.into_iter().chain(previous).collect())
}

/// Whether the log has committed other entries in a checkpoint's place, as it does once a loss is
/// accepted. Entries that are not known to be committed show nothing: a peer's checkpoint replaces those.
fn is_given_up(checkpoint: Position, scan: &SegmentScan, checks: Checks) -> bool {
    let in_metadata = || (checks.commit_of_log)(scan.metadata.as_ref()?);
    let committed = scan.committed.or_else(in_metadata).unwrap_or_default();
    let replaces_it = |piece: &EntryIndex| {
        piece.holds(committed)
            && (piece.position(checkpoint.index)).is_some_and(|it| it != checkpoint)
    };
    committed.term > checkpoint.term
        && (committed.index <= checkpoint.index
            || scan.earlier.iter().chain([&scan.current]).any(replaces_it))
}

fn newest_checkpoint<D: Disk>(
    directory: &Directory<D>,
    checks: Checks,
    scan: &SegmentScan,
    worlds: &mut Worlds,
    damage: &mut Vec<String>,
) -> Result<Option<Saved>, Error> {
    for index in directory.numbered(checkpoint::PREFIX)?.into_iter().rev() {
        let file = directory.open(&checkpoint::name(index))?;
        let error = match Saved::verify(&file, checks) {
            Ok(saved) if saved.checkpoint.position.index == index => {
                worlds.note_checkpoint(&file.path, &saved.checkpoint.metadata);
                if !is_given_up(saved.checkpoint.position, scan, checks) {
                    return Ok(Some(saved));
                }
                damage.push(format!("{} is of a history that was given up", file.path));
                continue;
            }
            Ok(_) => file.damaged(0),
            Err(error) if error.is_damage() || matches!(error, Error::WrongImage { .. }) => error,
            Err(error) => return Err(error),
        };
        damage.push(error.finding());
    }
    Ok(None)
}
