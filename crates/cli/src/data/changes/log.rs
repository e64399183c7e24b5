//! Answers from a replay of the log, which knows the rows that a publish converted.

use std::io::Write;

use anyhow::{Result, ensure};
use worldkeep_backup::{Commit, Point, RowChange};
use worldkeep_schema::Offset;
use worldkeep_state::{Applied, Module, World};

use super::caller::Caller;
use super::cursor::{Cursor, Step};
use super::key_change::LoggedPublish;
use super::matcher::{Matcher, Output};
use super::range::Place;
use super::selection::OldRows;
use super::{Changes, commit_json, publish_json, write_line};
use crate::data::replay::Replayed;
use crate::terminal::progress;

pub fn print(changes: &Changes, caller: Option<Caller<'_>>, out: impl Write) -> Result<()> {
    let (mut cursor, mut out) = (Cursor::open(changes)?, Output::new(out));
    let mut matcher = Matcher::new(changes, caller, cursor.world().schema());
    let mut module = cursor.world().module().cloned();
    let may_wait_at_any_step = cursor.may_wait_at_any_step();
    // No publish is of a call, but any may give a row another key.
    let needs_old_rows = changes.filters.call.is_none() || changes.key.is_some();
    // What comes after the range may yet show what a name means, or that it has passed over commits.
    while !(cursor.has_passed_range()
        && matcher.is_understood()
        && matcher.caller.as_ref().is_none_or(Caller::is_known))
    {
        if may_wait_at_any_step {
            out.flush(matcher.is_understood())?;
        }
        let mut old_rows = None;
        let step = cursor.step(|world, place| {
            old_rows = needs_old_rows.then(|| matcher.selection.copy_rows(world, place));
        })?;
        let (world, applied) = (cursor.world(), cursor.applied());
        match step {
            Step::Commit(place) => {
                let commit = Commit::of(world, applied);
                if let Some(caller) = matcher.caller.as_mut().filter(|it| it.is(commit.caller)) {
                    caller.note_seen();
                }
                if applied.published.is_some() {
                    let replaced = std::mem::replace(&mut module, world.module().cloned());
                    publish(
                        (world, applied),
                        &mut matcher,
                        place,
                        (replaced, old_rows),
                        &mut out,
                    )?;
                } else if place.is_in_range() && matcher.has_commit(&commit) {
                    let mut rows =
                        (matcher.selection.changes(RowChange::all_of(applied))).peekable();
                    if rows.peek().is_some() {
                        write_line(
                            out.sink(matcher.is_understood())?,
                            &commit_json(&commit),
                            rows,
                        )?;
                    }
                }
                if may_wait_at_any_step && place.is_in_range() {
                    matcher.selection.check_condition()?;
                }
            }
            Step::Other => {}
            Step::Jump => {
                matcher.start_over(world.schema());
                module = world.module().cloned();
            }
            Step::Idle => {
                matcher.check()?;
                out.flush(true)?;
                (matcher.caller.as_ref()).map_or(Ok(()), Caller::check)?;
            }
            Step::End => break,
        }
    }
    // A follower that is stopped early may not have come to the schema that it asks for.
    if cursor.is_stopped() && !matcher.is_understood() {
        return Ok(());
    }
    matcher.check()?;
    out.flush(true)?;
    let caller = matcher.caller.filter(|_| !cursor.is_stopped());
    cursor.finish()?;
    caller.as_ref().map_or(Ok(()), Caller::check)
}

/// For a search by the index. It replays the log from the last image before the publish at `offset`.
pub fn print_publish(
    changes: &Changes,
    matcher: &mut Matcher<'_>,
    offset: Offset,
    place: Place,
    out: &mut Output<impl Write>,
) -> Result<()> {
    progress(&format!(
        "the index lacks the rows that the publish at offset {offset} converted, so the log before it is replayed"
    ));
    let mut replay = (changes.source).open(Point::Offset(Offset(offset.0 - 1)), false)?;
    let mut replaced = (None, None);
    while replay.world().offset() < offset {
        let step = replay.step_with(|world| {
            if world.offset().next() == offset {
                let rows = matcher.selection.copy_rows(world, place);
                replaced = (world.module().cloned(), Some(rows));
            }
        })?;
        if matches!(step, Replayed::Current | Replayed::End) {
            break;
        }
    }
    ensure!(
        replaced.1.is_some() && replay.world().offset() == offset,
        "the archive no longer has the publish at offset {offset}"
    );
    publish(
        (replay.world(), replay.applied()),
        matcher,
        place,
        replaced,
        out,
    )
}

/// For the publish that has just been applied, with the module and the rows that it replaced.
fn publish(
    (world, applied): (&World, &Applied),
    matcher: &mut Matcher<'_>,
    place: Place,
    (replaced, old_rows): (Option<Module>, Option<OldRows>),
    out: &mut Output<impl Write>,
) -> Result<()> {
    let published = applied.published.as_ref().expect("it is a publish");
    let commit = Commit::of(world, applied);
    let is_shown = matcher.has_commit(&commit);
    let old_rows = old_rows.filter(|_| is_shown || matcher.selection.is_of_one_row());
    let needs_keys = old_rows.is_some() || matcher.selection.is_of_one_row();
    let modules = replaced.as_ref().zip(world.module()).filter(|_| needs_keys);
    let mut logged = modules.map(|modules| LoggedPublish::new(world, published, modules.into()));
    let earlier = matcher.follow(world.schema(), world.offset(), place, &mut |old, new| {
        let rows = Vec::from_iter(old_rows.iter().flat_map(|rows| rows.of(old)));
        (logged.as_mut()).map_or(Ok(None), |it| it.key_change(old, new, &rows))
    })?;
    if let Some(old_rows) = old_rows.filter(|_| is_shown) {
        let line = publish_json(
            &commit,
            [earlier.schema(), world.schema()],
            &published.dropped,
        );
        let rows =
            (matcher.selection).changes_since((&earlier, &old_rows), world, applied, published);
        write_line(out.sink(matcher.is_understood())?, &line, rows)?;
    }
    Ok(())
}
