//! Each operation is kept once, in its topic's log. A frame is merged from the logs when it is due.
//!
//! A watcher of a topic either is idle on it or has a cursor into it. An append wakes the idle ones
//! and touches no other, and a frame visits only topics with a cursor. An entry counts the cursors
//! that stand on it, so a log is cut as soon as its slowest reader moves.

use super::{Hold, OpenFrame, Outboxes, open_frames};
use crate::deltas::{Deltas, Sides, Step, TopicId};
use crate::story::{Notice, Release};
use hashbrown::HashMap;
use smallvec::SmallVec;
use std::collections::VecDeque;
use worldkeep_protocol::ops;
use worldkeep_schema::{Moment, Offset, write_varint};

/// An entry's order is its offset and then its rank in the transaction, in this many bits.
const RANK_BITS: u32 = 20;
const RANK_MAX: u64 = (1 << RANK_BITS) - 1;
const OPEN: u32 = u32::MAX;
const KEPT_ENTRIES_MAX: usize = 4;

pub struct Cursors {
    logs: Vec<Log>,
    log_of: HashMap<TopicId, u32>,
    free: Vec<u32>,
    clients: Vec<Client>,
    /// Only for the pacer's flags.
    frames: Vec<OpenFrame>,
    /// Of the latest transaction.
    order: u64,
    merged: Vec<(u64, u32, u32)>,
    frame: Vec<u8>,
}

#[derive(Default)]
struct Log {
    topic: u32,
    entries: VecDeque<Entry>,
    /// The position of the first entry.
    start: u32,
    idle: SmallVec<[u32; 4]>,
}

/// One cache line, unless the operation is large.
struct Entry {
    order: u64,
    cursors: u32,
    tag_end: u16,
    sides: Sides,
    kind: Kind,
    op_end: u32,
    /// The tag, the operation, and the one for a client that has the row on both sides.
    bytes: SmallVec<[u8; 32]>,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Shared,
    /// Stands in for the transaction's shared entries.
    Own,
    Committed,
    /// Outside any transaction.
    Item,
}

#[derive(Default)]
struct Client {
    cursors: SmallVec<[Cursor; 6]>,
    private: Vec<Entry>,
    announced: u64,
}

#[derive(Clone, Copy)]
struct Cursor {
    log: u32,
    from: u32,
    /// Where the client stopped watching, or `OPEN`.
    until: u32,
}

impl Entry {
    fn new(order: u64, kind: Kind, sides: Sides, [tag, op, both]: [&[u8]; 3]) -> Entry {
        let mut bytes = SmallVec::with_capacity(tag.len() + op.len() + both.len());
        [tag, op, both]
            .iter()
            .for_each(|part| bytes.extend_from_slice(part));
        Entry {
            order,
            cursors: 0,
            tag_end: tag.len() as u16,
            sides,
            kind,
            op_end: (tag.len() + op.len()) as u32,
            bytes,
        }
    }
}

impl Log {
    fn end(&self) -> u32 {
        self.start + self.entries.len() as u32
    }
}

impl Cursors {
    fn append(
        &mut self,
        now: Moment,
        topic: TopicId,
        hold: &mut impl Hold,
        entry: impl FnOnce() -> Entry,
    ) {
        let Some(&index) = self.log_of.get(&topic) else {
            return;
        };
        let log = &mut self.logs[index as usize];
        let cursor = Cursor {
            log: index,
            from: log.end(),
            until: OPEN,
        };
        log.entries.push_back(Entry {
            cursors: log.idle.len() as u32,
            ..entry()
        });
        for &slot in &log.idle {
            let cursors = &mut self.clients[slot as usize].cursors;
            if cursors.is_empty() {
                hold.schedule(now, slot, &mut self.frames[slot as usize]);
            }
            cursors.push(cursor);
        }
        log.idle.clear();
    }

    fn rewatch(&mut self, slot: u32, removed: &[TopicId], added: &[TopicId]) {
        for topic in removed {
            let index = self.log_of[topic];
            let log = &mut self.logs[index as usize];
            let mut cursors = self.clients[slot as usize].cursors.iter_mut();
            match cursors.find(|cursor| cursor.log == index && cursor.until == OPEN) {
                Some(cursor) => cursor.until = log.end(),
                None => {
                    let position = log.idle.iter().position(|&other| other == slot);
                    log.idle.swap_remove(position.expect("a watcher"));
                    self.free_if_unused(index);
                }
            }
        }
        for topic in added {
            let index = *self.log_of.entry(*topic).or_insert_with(|| {
                self.free.pop().unwrap_or_else(|| {
                    self.logs.push(Log::default());
                    self.logs.len() as u32 - 1
                })
            });
            self.logs[index as usize].topic = topic.0;
            self.logs[index as usize].idle.push(slot);
        }
    }

    fn free_if_unused(&mut self, index: u32) {
        let log = &mut self.logs[index as usize];
        if log.idle.is_empty() && log.entries.is_empty() {
            self.log_of.remove(&TopicId(std::mem::take(log).topic));
            self.free.push(index);
        }
    }

    fn run(
        &mut self,
        now: Moment,
        deltas: &Deltas,
        steps: &[Step],
        (first, tag): (u64, &[u8]),
        hold: &mut impl Hold,
    ) {
        assert!((steps.len() as u64) < RANK_MAX - 1);
        for (order, step) in (first..).zip(steps) {
            match *step {
                Step::Row { topic, op } => self.append(now, topic, hold, || {
                    Entry::new(
                        order,
                        Kind::Shared,
                        Sides::BOTH,
                        [tag, &deltas.ops[op.range()], &[]],
                    )
                }),
                Step::Netted { topics, ops } => {
                    let ops = ops.map(|op| &deltas.ops[op.range()]);
                    for &(topic, sides) in &deltas.sides[topics.range()] {
                        let both = if sides == Sides::BOTH { &[] } else { ops[2] };
                        let parts = [tag, sides.pick(&ops).expect("a side"), both];
                        self.append(now, topic, hold, || {
                            Entry::new(order, Kind::Shared, sides, parts)
                        });
                    }
                }
                Step::Own { viewer, ops } if viewer.shard == 0 => {
                    let entry = Entry::new(
                        order,
                        Kind::Own,
                        Sides::BOTH,
                        [tag, &deltas.ops[ops.range()], &[]],
                    );
                    self.clients[viewer.slot as usize].private.push(entry);
                    hold.schedule(now, viewer.slot, &mut self.frames[viewer.slot as usize]);
                }
                Step::Rewatch {
                    viewer,
                    removed,
                    added,
                } if viewer.shard == 0 => {
                    self.rewatch(
                        viewer.slot,
                        &deltas.topics[removed.range()],
                        &deltas.topics[added.range()],
                    );
                }
                Step::Own { .. } | Step::Rewatch { .. } => {}
            }
        }
    }

    /// Lists a client's entries in order, each as its log (`OPEN` if private) and its index.
    fn merge(&mut self, slot: u32) {
        let client = &self.clients[slot as usize];
        self.merged.clear();
        for cursor in &client.cursors {
            let log = &self.logs[cursor.log as usize];
            let (from, until) = (
                cursor.from - log.start,
                cursor.until.min(log.end()) - log.start,
            );
            let entries = log.entries.range(from as usize..until as usize).zip(from..);
            self.merged
                .extend(entries.map(|(entry, index)| (entry.order, cursor.log, index)));
        }
        let private = client.private.iter().zip(0..);
        self.merged
            .extend(private.map(|(entry, index)| (entry.order, OPEN, index)));
        // Stable, since that sort merges the runs that it finds, and items may share an order.
        self.merged.sort_by_key(|entry| entry.0);
    }

    fn encode(&mut self, slot: u32) {
        let (client, frame) = (&mut self.clients[slot as usize], &mut self.frame);
        let entry = |&(_, topic, index): &(u64, u32, u32)| match topic {
            OPEN => &client.private[index as usize],
            _ => &self.logs[topic as usize].entries[index as usize],
        };
        frame.clear();
        write_varint(frame, client.announced);
        let (header, mut served) = (frame.len(), 0);
        for same in self
            .merged
            .chunk_by(|left, right| left.0 == right.0 && left.1 != OPEN)
        {
            let first = entry(&same[0]);
            let (offset, bytes) = (first.order >> RANK_BITS, &first.bytes[..]);
            let op = match same[1..]
                .iter()
                .fold(first.sides, |sides, other| sides | entry(other).sides)
            {
                sides if sides == first.sides => {
                    &bytes[first.tag_end as usize..first.op_end as usize]
                }
                _ => &bytes[first.op_end as usize..],
            };
            match first.kind {
                Kind::Shared if served == offset => continue,
                Kind::Own => served = offset,
                _ => {}
            }
            if !op.is_empty() && first.kind != Kind::Item && offset != client.announced {
                ops::write_transaction(
                    frame,
                    offset - client.announced,
                    &bytes[..first.tag_end as usize],
                );
                client.announced = offset;
            }
            frame.extend_from_slice(op);
        }
        if frame.len() == header {
            frame.clear();
        }
    }

    fn advance(&mut self, slot: u32) {
        let client = &mut self.clients[slot as usize];
        client.private = Vec::new();
        for cursor in std::mem::take(&mut client.cursors) {
            let log = &mut self.logs[cursor.log as usize];
            log.entries[(cursor.from - log.start) as usize].cursors -= 1;
            while log
                .entries
                .pop_front_if(|entry| entry.cursors == 0)
                .is_some()
            {
                log.start += 1;
            }
            if log.entries.capacity() > KEPT_ENTRIES_MAX.max(8 * log.entries.len()) {
                log.entries
                    .shrink_to(KEPT_ENTRIES_MAX.max(2 * log.entries.len()));
            }
            if cursor.until == OPEN {
                log.idle.push(slot);
            } else {
                self.free_if_unused(cursor.log);
            }
        }
    }
}

impl Outboxes for Cursors {
    fn new(clients: usize) -> Self {
        Cursors {
            logs: Vec::new(),
            log_of: HashMap::new(),
            free: Vec::new(),
            clients: (0..clients).map(|_| Client::default()).collect(),
            frames: open_frames(clients),
            order: 0,
            merged: Vec::new(),
            frame: Vec::new(),
        }
    }

    fn release(&mut self, now: Moment, release: &Release, hold: &mut impl Hold) {
        let (deltas, mut label) = (&release.deltas, &[][..]);
        for notice in &release.notices {
            let (viewer, entry) = match notice {
                Notice::Transaction { offset, tag, steps } => {
                    (self.order, label) = (offset.0 << RANK_BITS, release.kept(tag));
                    self.run(
                        now,
                        deltas,
                        &deltas.steps[steps.0.range()],
                        (self.order, label),
                        hold,
                    );
                    continue;
                }
                Notice::Watching(steps) => {
                    self.run(
                        now,
                        deltas,
                        &deltas.steps[steps.0.range()],
                        (self.order, &[]),
                        hold,
                    );
                    continue;
                }
                Notice::Committed { viewer, value } if viewer.shard == 0 => {
                    self.frame.clear();
                    ops::write_committed(&mut self.frame, release.kept(value));
                    (
                        viewer,
                        Entry::new(
                            self.order | RANK_MAX,
                            Kind::Committed,
                            Sides::BOTH,
                            [label, &self.frame, &[]],
                        ),
                    )
                }
                Notice::Item { viewer, item } if viewer.shard == 0 => (
                    viewer,
                    Entry::new(
                        self.order | RANK_MAX,
                        Kind::Item,
                        Sides::BOTH,
                        [&[], release.kept(item), &[]],
                    ),
                ),
                Notice::Committed { .. } | Notice::Item { .. } => continue,
            };
            self.clients[viewer.slot as usize].private.push(entry);
            hold.hurry(viewer.slot, &mut self.frames[viewer.slot as usize]);
        }
    }

    fn frames(&mut self) -> &mut [OpenFrame] {
        &mut self.frames
    }

    fn take(&mut self, slot: u32, send: impl FnOnce(&[u8])) {
        self.merge(slot);
        self.encode(slot);
        send(&self.frame);
        self.advance(slot);
    }
}
