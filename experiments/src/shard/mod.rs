//! A shard cut down to delivery, with a choice of outboxes and of the rule that holds frames.

#[path = "../../../crates/sessions/src/shard/outbox.rs"]
mod outbox;
#[path = "../../../crates/sessions/src/shard/pacer.rs"]
mod pacer;

mod cursors;
pub mod holding;
pub mod outboxes;

use crate::story::{Notice, Release, Story};
use crate::{Config, Fanout};
use outbox::OpenFrame;
use pacer::Pacer;
use worldkeep_protocol::ops;
use worldkeep_schema::{Moment, Offset, Reader};
use xxhash_rust::xxh3::Xxh3Default;

trait Hold {
    fn schedule(&mut self, now: Moment, slot: u32, frame: &mut OpenFrame);
    fn hurry(&mut self, slot: u32, frame: &mut OpenFrame);
    fn next(&mut self, now: Moment, frames: &mut [OpenFrame]) -> Option<u32>;
    fn wrote(&mut self, now: Moment, slot: u32);
}

impl Hold for Pacer {
    #[inline]
    fn schedule(&mut self, now: Moment, slot: u32, frame: &mut OpenFrame) {
        Pacer::schedule(self, now, slot, frame);
    }
    fn hurry(&mut self, slot: u32, frame: &mut OpenFrame) {
        Pacer::hurry(self, slot, frame);
    }
    fn next(&mut self, now: Moment, frames: &mut [OpenFrame]) -> Option<u32> {
        Pacer::next(self, now, frames)
    }
    fn wrote(&mut self, now: Moment, _: u32) {
        self.spend(now);
    }
}

trait Outboxes {
    fn new(clients: usize) -> Self;
    fn release(&mut self, now: Moment, release: &Release, hold: &mut impl Hold);
    fn frames(&mut self) -> &mut [OpenFrame];
    /// Gives `send` all that waits for a client as one frame, which may be empty.
    fn take(&mut self, slot: u32, send: impl FnOnce(&[u8]));
}

/// Today's design: the engine's own `Fanout` and `OpenFrame`, as shard 0.
struct Copies {
    fanout: Fanout,
    frames: Vec<OpenFrame>,
}

fn open_frames(clients: usize) -> Vec<OpenFrame> {
    (0..clients)
        .map(|_| OpenFrame::new(usize::MAX, 0))
        .collect()
}

impl Outboxes for Copies {
    fn new(clients: usize) -> Self {
        Copies {
            fanout: Fanout::new(0),
            frames: open_frames(clients),
        }
    }

    fn release(&mut self, now: Moment, release: &Release, hold: &mut impl Hold) {
        let (mut at, mut label) = (Offset(0), &[][..]);
        for notice in &release.notices {
            match notice {
                Notice::Transaction { offset, tag, steps } => {
                    (at, label) = (*offset, release.kept(tag));
                    self.fanout.run(&release.deltas, *steps, |slot, ops| {
                        let frame = &mut self.frames[slot as usize];
                        frame.transaction(at, label).extend_from_slice(ops);
                        hold.schedule(now, slot, frame);
                        assert!(!frame.has_overflowed());
                    });
                }
                Notice::Committed { viewer, value } if viewer.shard == 0 => {
                    let frame = &mut self.frames[viewer.slot as usize];
                    ops::write_committed(frame.transaction(at, label), release.kept(value));
                    hold.hurry(viewer.slot, frame);
                }
                Notice::Item { viewer, item } if viewer.shard == 0 => {
                    let frame = &mut self.frames[viewer.slot as usize];
                    frame.items().extend_from_slice(release.kept(item));
                    hold.hurry(viewer.slot, frame);
                }
                Notice::Watching(steps) => {
                    self.fanout
                        .run(&release.deltas, *steps, |_, _| unreachable!())
                }
                Notice::Committed { .. } | Notice::Item { .. } => {}
            }
        }
    }

    fn frames(&mut self) -> &mut [OpenFrame] {
        &mut self.frames
    }

    fn take(&mut self, slot: u32, send: impl FnOnce(&[u8])) {
        let frame = &mut self.frames[slot as usize];
        send(frame.bytes());
        frame.clear();
    }
}

struct Shard<O, H> {
    outboxes: O,
    hold: H,
    /// By slot: its socket takes nothing until the end.
    stalled: Vec<bool>,
    now: Moment,
    frames: u64,
}

impl<O: Outboxes, H: Hold> Shard<O, H> {
    fn new(clients: usize, mut hold: H, logins: &Release) -> Self {
        let mut outboxes = O::new(clients);
        outboxes.release(Moment(0), logins, &mut hold);
        Shard {
            outboxes,
            hold,
            stalled: vec![false; clients],
            now: Moment(1_000_000),
            frames: 0,
        }
    }

    /// One millisecond: takes a release, and writes the frames that are due.
    fn step(&mut self, release: &Release, send: &mut impl FnMut(u32, &[u8])) {
        self.now.0 += 1000;
        self.outboxes.release(self.now, release, &mut self.hold);
        while let Some(slot) = self.hold.next(self.now, self.outboxes.frames()) {
            if self.stalled[slot as usize] {
                self.outboxes.frames()[slot as usize].scheduled = true;
                continue;
            }
            self.outboxes.take(slot, |frame| {
                if !frame.is_empty() {
                    send(slot, frame);
                    self.hold.wrote(self.now, slot);
                    self.frames += 1;
                }
            });
        }
    }

    /// Writes what still waits, uncounted.
    fn finish(&mut self, send: &mut impl FnMut(u32, &[u8])) {
        for slot in 0..self.stalled.len() as u32 {
            self.outboxes.take(slot, |frame| {
                if !frame.is_empty() {
                    send(slot, frame);
                }
            });
        }
    }

    /// A hash of each client's items, which does not depend on where frames were cut.
    fn digests(&mut self, story: &Story) -> Vec<u64> {
        let mut hashes = vec![Xxh3Default::new(); self.stalled.len()];
        let mut send = |slot: u32, frame: &[u8]| hashes[slot as usize].update(items_of(frame));
        story
            .releases
            .iter()
            .for_each(|release| self.step(release, &mut send));
        self.finish(&mut send);
        hashes.iter().map(Xxh3Default::digest).collect()
    }
}

pub fn items_of(frame: &[u8]) -> &[u8] {
    let mut reader = Reader::new(frame);
    reader.varint().expect("the offset that it continues from");
    reader.rest()
}

fn budget(frames_per_second: u64) -> Pacer {
    Pacer::new(&Config {
        frames_per_second,
        ..Config::default()
    })
}

/// Today's shard, for either kind of edge.
pub struct EdgeShard(Shard<Copies, Pacer>);

impl EdgeShard {
    /// With the default budget for each 4,000 clients.
    pub fn new(clients: usize, logins: &Release) -> Self {
        EdgeShard(Shard::new(clients, budget(25 * clients as u64), logins))
    }

    pub fn step(&mut self, release: &Release, send: &mut impl FnMut(u32, &[u8])) {
        self.0.step(release, send);
    }

    pub fn finish(&mut self, send: &mut impl FnMut(u32, &[u8])) {
        self.0.finish(send);
    }
}
