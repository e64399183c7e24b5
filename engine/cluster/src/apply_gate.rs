//! The one gate between the log and committed state.
//!
//! Only images and durable entries pass, in order, and no more than a window ahead of what has
//! been applied. The gate also decides whether the node is current enough to serve.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use worldkeep_log::{Entry, Position};
use worldkeep_schema::{Codec, Moment};

use crate::batch::{EntryUnpacker, ROSTER};
use crate::checksums::Checksums;
use crate::context::Context;
use crate::log::{LogRead, ReplicaLog, weight};
use crate::roster::Roster;
use crate::{DurableBatch, Effect, Fatal, Member, Restore, Watermark};

/// While entries pass, one watermark follows another this closely, to show how far they are applied.
const WATERMARK_PERIOD: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(crate) struct ApplyGate {
    /// The index of the last entry let through. `None` until an image has been loaded.
    released: Option<u64>,
    /// The position that committed state stands at, which is never inside a split batch.
    boundary: Position,
    /// The bytes that had been passed on by then.
    boundary_bytes: u64,
    unpacker: EntryUnpacker,
    /// The last roster that was let through, until it is taken.
    roster: Option<Roster>,
    pub checksums: Checksums,
    /// Totals of bytes: passed on, covered by a watermark, and covered by a watermark that was reached.
    emitted: u64,
    watermarked: u64,
    reached: u64,
    /// Those that are not reached yet, each with the index that it follows.
    watermarks: VecDeque<(Watermark, u64)>,
    watermarked_at: Option<Moment>,
    /// The index that the last watermark reached follows.
    applied: u64,
    /// A commit index that is not applied yet, and how long the one before it took.
    timed: Option<Sighting>,
    last_lag: Duration,

    /// The newest of the primary's commit indexes that were heard, and when.
    latest: Option<Sighting>,
    /// The one that is being caught up with.
    chased: Option<Sighting>,
    /// When the last one that was caught up with had been heard.
    current_as_of: Option<Moment>,
    /// When the gate last had a reason to be behind.
    excused_at: Option<Moment>,
    /// How long this node's calls queue on their way to the primary, if that is known.
    input_delay: Duration,
    /// When there was last word of two voters that hear each other.
    accompanied_at: Moment,
    /// Not to serve before this, whatever a late heartbeat says.
    floor: Position,
    serving: bool,
}

#[derive(Clone, Copy)]
struct Sighting {
    commit: u64,
    at: Moment,
}

impl ApplyGate {
    pub fn released(&self) -> Option<u64> {
        self.released
    }

    pub fn boundary(&self) -> Position {
        self.boundary
    }

    pub fn take_roster(&mut self) -> Option<Roster> {
        self.roster.take()
    }

    pub fn emitted_bytes(&self) -> u64 {
        self.emitted
    }

    pub fn boundary_bytes(&self) -> u64 {
        self.boundary_bytes
    }

    pub fn is_serving(&self) -> bool {
        self.serving
    }

    /// Whether an image, or the log that a restart has to apply after it, has yet to pass.
    pub fn is_loading(&self) -> bool {
        self.released.is_none() || self.boundary < self.floor
    }

    pub fn has_room(&self, cx: &Context) -> bool {
        self.emitted - self.reached < cx.tuning.window_bytes as u64
    }

    pub fn applied(&self) -> u64 {
        self.applied
    }

    pub fn lag(&self, cx: &Context) -> Duration {
        let waited = self.timed.map(|timed| cx.now.since(timed.at));
        self.last_lag.max(waited.unwrap_or_default())
    }

    pub fn reached(&mut self, watermark: Watermark) {
        while let Some((Watermark(bytes), index)) =
            self.watermarks.pop_front_if(|(own, _)| *own <= watermark)
        {
            (self.reached, self.applied) = (bytes, index);
        }
    }

    fn count(&mut self, cx: &mut Context, bytes: usize) {
        self.emitted += bytes as u64;
        if self.emitted - self.watermarked >= cx.tuning.window_bytes as u64 / 4 {
            self.watermark(cx);
        }
    }

    fn watermark(&mut self, cx: &mut Context) {
        (self.watermarked, self.watermarked_at) = (self.emitted, Some(cx.now));
        let watermark = Watermark(self.watermarked);
        self.watermarks
            .push_back((watermark, self.released.unwrap_or(0)));
        cx.emit(Effect::Watermark(watermark));
    }

    /// Lasts until this node has caught up with a primary again.
    pub fn stop_serving(&mut self, cx: &mut Context) {
        self.set_serving(cx, false);
        (self.current_as_of, self.chased, self.latest) = (None, None, None);
    }

    /// Nothing passes from now on, until an image has.
    pub fn forget_state(&mut self, cx: &mut Context) {
        self.set_serving(cx, false);
        self.released = None;
        self.current_as_of = None;
        self.checksums = Checksums::default();
        self.unpacker = EntryUnpacker::default();
    }

    pub fn begin_image(&mut self, cx: &mut Context) {
        self.forget_state(cx);
        cx.counters.restores += 1;
        let world = cx.world.expect("an image belongs to a world");
        cx.emit(Effect::Restore(Restore::Begin { world }));
    }

    pub fn image_chunk(&mut self, cx: &mut Context, chunk: Bytes) {
        let bytes = chunk.len();
        cx.emit(Effect::Restore(Restore::Chunk(chunk)));
        self.count(cx, bytes);
    }

    pub fn end_image(&mut self, cx: &mut Context, position: Position) {
        cx.emit(Effect::Restore(Restore::End));
        self.start_after(cx, position);
    }

    /// The state is as of `position`.
    pub fn start_after(&mut self, cx: &mut Context, position: Position) {
        self.released = Some(position.index);
        self.boundary = position;
        // So that a watermark follows the image.
        self.count(cx, 1);
        self.boundary_bytes = self.emitted;
    }

    /// Lets entries through, up to `durable`.
    pub fn advance(&mut self, cx: &mut Context, log: &ReplicaLog, durable: u64) {
        while let Some(released) = self.released
            && released < durable
            && self.has_room(cx)
        {
            match log.read(released + 1, durable, cx.tuning.entry_bytes_max) {
                LogRead::Entries(entries) => entries.into_iter().for_each(|e| self.pass(cx, e)),
                LogRead::Later => break,
                LogRead::Pruned => unreachable!("the log is pruned only behind what was released"),
            }
        }
        if self.emitted > self.watermarked
            && self
                .watermarked_at
                .is_none_or(|at| cx.is_due(at + WATERMARK_PERIOD))
        {
            self.watermark(cx);
        }
        if let Some(timed) = self.timed.take_if(|timed| timed.commit <= self.applied) {
            self.last_lag = cx.now.since(timed.at);
        }
        self.judge_serving(cx);
    }

    fn pass(&mut self, cx: &mut Context, entry: Entry) {
        let (position, bytes) = (entry.position, weight(&entry));
        if entry.kind == ROSTER {
            match Roster::from_bytes(&entry.data) {
                Ok(roster) => self.roster = Some(roster),
                Err(_) => cx.stop(Fatal::Inconsistent(format!(
                    "entry {} is not a roster",
                    position.index
                ))),
            }
        }
        match self.unpacker.push(entry) {
            Ok(Some(records)) if !records.is_empty() => {
                cx.emit(Effect::Durable(DurableBatch { position, records }));
            }
            Ok(_) => {}
            Err(fault) => cx.stop(Fatal::Inconsistent(format!(
                "entry {} {fault}",
                position.index
            ))),
        }
        self.released = Some(position.index);
        if self.unpacker.is_between_batches() {
            self.checksums.moved(cx, self.boundary, position);
            self.boundary_bytes = self.emitted + bytes as u64;
            self.boundary = position;
        } else {
            self.excused_at = Some(cx.now);
        }
        self.count(cx, bytes);
    }

    /// Has this node's state compared with that of `voters`, once in each `period`.
    pub fn ask_for_checksums<'a>(
        &mut self,
        cx: &mut Context,
        voters: impl Iterator<Item = &'a Member>,
        period: Duration,
    ) {
        if self.released.is_some() {
            self.checksums.advance(cx, self.boundary, voters, period);
        }
    }

    /// Holds off serving until `floor` is released, or an entry of a later term that replaces it.
    pub fn require(&mut self, floor: Position) {
        self.floor = floor;
    }

    /// Notes that a working primary has committed up to here.
    pub fn sight(&mut self, cx: &Context, commit: u64) {
        self.latest = Some(Sighting { commit, at: cx.now });
        self.chased = self.chased.or(self.latest);
        self.timed = self.timed.or(self.latest);
    }

    pub fn set_input_delay(&mut self, delay: Duration) {
        self.input_delay = delay;
    }

    /// Waits for nothing beyond `commit` that was heard of so far.
    pub fn limit_sightings(&mut self, commit: u64) {
        for sighting in self.chased.iter_mut().chain(&mut self.timed) {
            sighting.commit = sighting.commit.min(commit);
        }
    }

    /// Notes that two voters heard each other so long ago.
    pub fn accompanied(&mut self, cx: &Context, ago_millis: u32) {
        let at = Moment(cx.now.0.saturating_sub(u64::from(ago_millis) * 1_000));
        self.accompanied_at = self.accompanied_at.max(at);
    }

    pub fn alone_millis(&self, cx: &Context) -> u32 {
        let alone = cx.now.since(self.accompanied_at).as_millis();
        alone.try_into().unwrap_or(u32::MAX)
    }

    /// Whether this node is too far behind to feed others or to take over.
    pub fn is_lagging(&self, cx: &Context) -> bool {
        self.released.is_none()
            || self
                .chased
                .is_some_and(|chased| cx.now.since(chased.at) > cx.tuning.lag_noticed())
    }

    fn judge_serving(&mut self, cx: &mut Context) {
        while let Some(chased) = self.chased
            && self.released >= Some(chased.commit)
        {
            self.current_as_of = Some(chased.at);
            self.chased = self.latest.filter(|latest| latest.at > chased.at);
        }
        let in_contact = cx.is_recent(
            self.latest.map(|latest| latest.at),
            cx.tuning.contact_timeout,
        );
        let lag_max = if self.serving {
            cx.tuning.lag_max
        } else {
            cx.tuning.lag_to_serve()
        };
        let is_current = self.boundary >= self.floor && cx.is_recent(self.current_as_of, lag_max);
        // A long lag is borne while a large batch arrives or committed state is busy, as with a
        // migration. Otherwise its disk or its link is at fault, and clients are better off
        // elsewhere: the writer waits for most nodes, so this one is among the few that lag.
        if !self.has_room(cx) {
            self.excused_at = Some(cx.now);
        }
        let behind = (self.chased).map_or(Duration::ZERO, |chased| cx.now.since(chased.at));
        let delay_max = match self.serving {
            true => cx.tuning.contact_timeout,
            false => cx.tuning.lag_to_serve(),
        };
        let keeps_up =
            behind.max(self.input_delay) < delay_max || cx.is_recent(self.excused_at, delay_max);
        // While voters hear each other, a primary is on its way, and no other node is better off.
        let is_alone = cx.is_due(self.accompanied_at + cx.tuning.alone_max);
        self.set_serving(cx, in_contact && !is_alone && is_current && keeps_up);
    }

    fn set_serving(&mut self, cx: &mut Context, serving: bool) {
        if serving != self.serving {
            self.serving = serving;
            cx.emit(Effect::Serving(serving));
        }
    }

    pub fn waiting_for(&self, cx: &Context) -> Option<String> {
        let latest = self
            .latest
            .filter(|latest| cx.is_recent(Some(latest.at), cx.tuning.contact_timeout))
            .filter(|_| cx.is_recent(Some(self.accompanied_at), cx.tuning.alone_max));
        match (self.serving, self.released, latest) {
            (true, ..) => None,
            (_, None, _) => Some("a checkpoint to load".into()),
            (_, _, None) => Some("a working primary".into()),
            (_, Some(released), Some(Sighting { commit, .. })) => Some(format!(
                "the log to be applied: at entry {released} of {commit}"
            )),
        }
    }
}
