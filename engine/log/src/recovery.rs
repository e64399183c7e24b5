//! Opens a directory after whatever happened to it.
//!
//! The log that comes back is the readable stretch that continues from the best checkpoint. Nothing
//! that was synced is erased or renamed: damaged files stay until they are pruned like any other,
//! so what was a passing fault is read at the next start. Recovery may itself be cut short at any
//! point.

use bytes::Bytes;

use crate::checkpoint::{self, Saved};
use crate::checks::Worlds;
use crate::disk::Directory;
use crate::index::EntryIndex;
use crate::job::SegmentExtent;
use crate::log::{Active, Content, Opening, Place};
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
    let mut kept_note = KeptNote::find(&directory)?;
    if scan.segments.is_empty()
        && (kept_note.is_some()
            || scan.unused.iter().any(|number| *number > 1)
            || directory.list()?.iter().any(|it| it == synced_end::NAME)
            || world_mark::exists(&directory)?
            || !directory.numbered(checkpoint::PREFIX)?.is_empty())
    {
        scan.miss_all(&directory);
    }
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
    let saved = newest_checkpoint(&directory, checks, &mut scan, &mut worlds, &mut damage)?;
    worlds.require_one()?;
    directory.remove(checkpoint::UNFINISHED)?;
    let mark = world_mark::read(&directory)?;
    if scan.segments.is_empty() && damage.is_empty() {
        world_mark::write_none(&directory)?;
    }

    let checkpoint = saved.as_ref().map(|saved| saved.checkpoint.clone());
    let position = checkpoint
        .as_ref()
        .map_or(Position::default(), |checkpoint| checkpoint.position);
    let mut passed_over = directory.numbered(checkpoint::PREFIX)?;
    passed_over.retain(|index| *index > position.index);
    let reached = reached(&scan, position);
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
    let last = scan.segments.back().map(|start| start.number);
    let last_if_open = last.filter(|_| goes_on);
    let stated_bytes = match last_if_open {
        Some(_) => (scan.tail.prepared_bytes).expect("no log goes on in format 1"),
        None => config.segment_bytes_min,
    };
    let active = Active {
        number: last_if_open.unwrap_or(scan.next_number()),
        file: None,
        used_bytes: last_if_open.map_or(0, |_| scan.tail.used_bytes),
        prepared_bytes: stated_bytes,
        stated_bytes,
    };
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
        is_end_still_unread: kept_note.is_some() && reread.is_none(),
        reread,
        stranded: stranded.iter().map(as_piece).collect(),
        torn_bytes: if is_sound { scan.tail.torn_bytes } else { 0 },
        damage,
        mark: mark.clone(),
        may_mark_be_stale: synced_end::is_signed(&directory) == Some(false),
        had_signed_mark: synced_end::is_signed(&directory) == Some(true),
        is_log_damaged,
        is_marked_as_new: world_mark::says_none(&directory)?,
        has_unread_checkpoint: !passed_over.is_empty(),
    };
    let ended = last.filter(|_| !goes_on).map(|number| SegmentExtent {
        number,
        used_bytes: scan.tail.used_bytes,
    });
    let unsealed = scan.unsealed.into_iter().chain(ended);
    let opening = Opening {
        place: match last_if_open {
            Some(_) => Place::LastSegment {
                torn_bytes: scan.tail.torn_bytes,
                is_overtaken: !is_current,
            },
            None => Place::NewSegment {
                previous_bytes: scan.tail.used_bytes,
                follows_format_1,
                is_end_unread: scan.is_in_gap,
            },
        },
        unused: scan.unused,
        // A damaged log is soon pruned, and stays as it is until then.
        unsealed: unsealed.filter(|_| !is_log_damaged).collect(),
        waiting: Vec::new(),
    };
    let content = Content {
        index,
        stranded,
        metadata: scan.metadata,
        committed: scan.committed,
        lost_through,
        kept_note,
        mark,
        segments: scan.segments,
        checkpoint_index: position.index,
    };
    let mut log = Log::new(
        directory.clone(),
        config,
        content,
        active,
        opening,
        is_log_damaged,
    );
    if recovered.damage.is_empty() {
        log.open()?;
    }
    let saved = Vec::from_iter(older.into_iter().chain(saved));
    let (extents, pace) = (log.extents.clone(), log.pace.clone());
    let mut background =
        Background::new(directory, config, checks, extents, pace, saved, passed_over);
    background.unread = scan.unread;
    Ok(Storage {
        background,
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
    scan: &mut SegmentScan,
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
        if matches!(error, Error::Io { .. }) {
            scan.unread.add(checkpoint::name(index));
        }
        damage.push(error.finding());
    }
    Ok(None)
}
