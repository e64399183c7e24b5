//! Cuts a release into one message for each edge, with only its clients' topics, and reads it back.

use crate::deltas::{Sides, Span, Step, TopicId};
use crate::story::{Notice, Release};
use crate::{Deltas, Steps, Viewer};
use smallvec::SmallVec;
use worldkeep_schema::{DecodeError, Offset, Reader, write_bytes, write_varint};

/// An item starts with a varint: a topic, a slot or a count, and three bits of kind.
const TRANSACTION: u64 = 0;
const WATCHING: u64 = 1;
const ROW: u64 = 2;
const NETTED: u64 = 3;
const OWN: u64 = 4;
const REWATCH: u64 = 5;
const COMMITTED: u64 = 6;
const ITEM: u64 = 7;

fn write_header(out: &mut Vec<u8>, kind: u64, argument: impl Into<u64>) {
    write_varint(out, argument.into() << 3 | kind);
}

pub struct Splitter {
    /// By upstream slot: the edge, in `shard`, and the slot there.
    places: Vec<Viewer>,
    /// By topic: a bit for each edge that has watchers, and those edges with their counts.
    masks: Vec<u128>,
    counts: Vec<SmallVec<[(u16, u32); 2]>>,
    pub links: Vec<Link>,
    encoded: Vec<u8>,
}

#[derive(Clone, Default)]
pub struct Link {
    pub bytes: Vec<u8>,
    announced: Offset,
}

/// A transaction's offset and tag, or `None` for changes in who watches what.
type Context<'a> = Option<(Offset, &'a [u8])>;

impl Link {
    #[inline]
    fn within(&mut self, context: Context) -> &mut Vec<u8> {
        match context {
            Some((offset, _)) if offset == self.announced => {}
            Some((offset, tag)) => {
                write_header(&mut self.bytes, TRANSACTION, offset.0 - self.announced.0);
                write_bytes(&mut self.bytes, tag);
                self.announced = offset;
            }
            None => write_header(&mut self.bytes, WATCHING, 0u8),
        }
        &mut self.bytes
    }
}

impl Splitter {
    pub fn new(places: Vec<Viewer>, edges: usize) -> Self {
        assert!(edges <= 128);
        Splitter {
            places,
            masks: Vec::new(),
            counts: Vec::new(),
            links: vec![Link::default(); edges],
            encoded: Vec::new(),
        }
    }

    pub fn split(&mut self, release: &Release) {
        self.links.iter_mut().for_each(|link| link.bytes.clear());
        let mut context = None;
        for notice in &release.notices {
            match notice {
                Notice::Transaction { offset, tag, steps } => {
                    context = Some((*offset, release.kept(tag)));
                    self.steps(&release.deltas, *steps, context);
                }
                Notice::Watching(steps) => self.steps(&release.deltas, *steps, None),
                Notice::Committed { viewer, value } => {
                    write_bytes(self.to(*viewer, COMMITTED, context), release.kept(value))
                }
                Notice::Item { viewer, item } => {
                    let place = self.places[viewer.slot as usize];
                    let out = &mut self.links[place.shard as usize].bytes;
                    write_header(out, ITEM, place.slot);
                    write_bytes(out, release.kept(item));
                }
            }
        }
    }

    fn to(&mut self, viewer: Viewer, kind: u64, context: Context) -> &mut Vec<u8> {
        let place = self.places[viewer.slot as usize];
        let out = self.links[place.shard as usize].within(context);
        write_header(out, kind, place.slot);
        out
    }

    fn mask(&self, topic: TopicId) -> u128 {
        self.masks.get(topic.0 as usize).copied().unwrap_or(0)
    }

    /// A shared step is encoded once, and copied to each edge that watches any of its topics.
    fn steps(&mut self, deltas: &Deltas, steps: Steps, context: Context) {
        for step in &deltas.steps[steps.0.range()] {
            let mut edges = 0;
            self.encoded.clear();
            match *step {
                Step::Row { topic, op } => {
                    edges = self.mask(topic);
                    write_header(&mut self.encoded, ROW, topic.0);
                    write_bytes(&mut self.encoded, &deltas.ops[op.range()]);
                }
                Step::Netted { topics, ops } => {
                    write_header(&mut self.encoded, NETTED, topics.range().len() as u64);
                    for &(topic, sides) in &deltas.sides[topics.range()] {
                        edges |= self.mask(topic);
                        let bits = u64::from(sides.before()) | u64::from(sides.after()) << 1;
                        write_varint(&mut self.encoded, u64::from(topic.0) << 2 | bits);
                    }
                    ops.iter()
                        .for_each(|op| write_bytes(&mut self.encoded, &deltas.ops[op.range()]));
                }
                Step::Own { viewer, ops } => {
                    write_bytes(self.to(viewer, OWN, context), &deltas.ops[ops.range()])
                }
                Step::Rewatch {
                    viewer,
                    removed,
                    added,
                } => {
                    let (removed, added) = (
                        &deltas.topics[removed.range()],
                        &deltas.topics[added.range()],
                    );
                    let out = self.to(viewer, REWATCH, context);
                    for topics in [removed, added] {
                        write_varint(out, topics.len() as u64);
                        topics
                            .iter()
                            .for_each(|topic| write_varint(out, topic.0.into()));
                    }
                    self.rewatch(self.places[viewer.slot as usize].shard, removed, added);
                }
            }
            while edges != 0 {
                let link = &mut self.links[edges.trailing_zeros() as usize];
                link.within(context).extend_from_slice(&self.encoded);
                edges &= edges - 1;
            }
        }
    }

    /// `counts` is sorted by edge, so an edge's position in it is its rank in the mask.
    fn rewatch(&mut self, edge: u16, removed: &[TopicId], added: &[TopicId]) {
        let bit = 1u128 << edge;
        for topic in removed.iter().map(|topic| topic.0 as usize) {
            let rank = (self.masks[topic] & (bit - 1)).count_ones() as usize;
            self.counts[topic][rank].1 -= 1;
            if self.counts[topic][rank] == (edge, 0) {
                self.counts[topic].remove(rank);
                self.masks[topic] &= !bit;
            }
        }
        for topic in added.iter().map(|topic| topic.0 as usize) {
            if self.masks.len() <= topic {
                self.masks.resize(topic + 1, 0);
                self.counts.resize(topic + 1, SmallVec::new());
            }
            let rank = (self.masks[topic] & (bit - 1)).count_ones() as usize;
            if self.masks[topic] & bit == 0 {
                self.counts[topic].insert(rank, (edge, 0));
                self.masks[topic] |= bit;
            }
            self.counts[topic][rank].1 += 1;
        }
    }
}

/// Rebuilds an edge's release from one message. `announced` carries over between messages.
pub fn read(
    message: &[u8],
    announced: &mut Offset,
    release: &mut Release,
) -> Result<(), DecodeError> {
    release.clear();
    let (mut reader, mut first_step) = (Reader::new(message), 0);
    while !reader.is_empty() {
        let header = reader.varint()?;
        let (kind, argument) = (header & 7, header >> 3);
        let viewer = Viewer {
            shard: 0,
            slot: argument as u32,
        };
        let notice = match kind {
            TRANSACTION => {
                announced.0 += argument;
                Notice::Transaction {
                    offset: *announced,
                    tag: release.keep(reader.bytes()?),
                    steps: Steps::default(),
                }
            }
            WATCHING => Notice::Watching(Steps::default()),
            COMMITTED => Notice::Committed {
                viewer,
                value: release.keep(reader.bytes()?),
            },
            ITEM => Notice::Item {
                viewer,
                item: release.keep(reader.bytes()?),
            },
            _ => {
                let step = read_step(kind, viewer, &mut reader, &mut release.deltas)?;
                release.deltas.steps.push(step);
                let Some(Notice::Transaction { steps, .. } | Notice::Watching(steps)) =
                    release.notices.last_mut()
                else {
                    unreachable!("a step follows its notice");
                };
                *steps = Steps(Span::since(first_step, &release.deltas.steps));
                continue;
            }
        };
        first_step = release.deltas.steps.len();
        release.notices.push(notice);
    }
    Ok(())
}

fn read_step(
    kind: u64,
    viewer: Viewer,
    reader: &mut Reader,
    deltas: &mut Deltas,
) -> Result<Step, DecodeError> {
    let mut op = |reader: &mut Reader| -> Result<Span, DecodeError> {
        let bytes = reader.bytes()?;
        Ok(Span::extending(&mut deltas.ops, |ops| {
            ops.extend_from_slice(bytes)
        }))
    };
    let mut topics = |reader: &mut Reader| -> Result<Span, DecodeError> {
        let start = deltas.topics.len();
        for _ in 0..reader.varint()? {
            deltas.topics.push(TopicId(reader.varint()? as u32));
        }
        Ok(Span::since(start, &deltas.topics))
    };
    Ok(match kind {
        ROW => Step::Row {
            topic: TopicId(viewer.slot),
            op: op(reader)?,
        },
        OWN => Step::Own {
            viewer,
            ops: op(reader)?,
        },
        REWATCH => Step::Rewatch {
            viewer,
            removed: topics(reader)?,
            added: topics(reader)?,
        },
        _ => {
            let start = deltas.sides.len();
            for _ in 0..viewer.slot {
                let bits = reader.varint()?;
                deltas.sides.push((
                    TopicId((bits >> 2) as u32),
                    Sides::new(bits & 1 != 0, bits & 2 != 0),
                ));
            }
            Step::Netted {
                topics: Span::since(start, &deltas.sides),
                ops: [op(reader)?, op(reader)?, op(reader)?],
            }
        }
    })
}
