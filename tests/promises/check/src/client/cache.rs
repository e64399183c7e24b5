//! Turns frames into moves of a cache, and fails on any frame that the protocol does not allow.

use super::inbound::{self, Block, Message, Shape};
use super::packed::Unpacker;
use super::wire::{Column, Reader, Writer};
use crate::record::{Cause, Change, Key, Outcome, Row, Step, Table};
use anyhow::{Context, Result, bail, ensure};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Debug)]
pub enum Heard {
    /// A block's cause lists no views: only the client knows them.
    Step(Step),
    /// With no sequence number, it is the oldest call's that has no outcome.
    Outcome(Option<u64>, Outcome),
    Message(Message),
    /// The frame does not continue from the last one.
    Gap(String),
}

/// Added to the table in an update that has a splice.
const SPLICED: u64 = 65_536;

#[derive(Default)]
pub struct Cache {
    /// `None` until the first snapshot.
    pub offset: Option<u64>,
    /// How many have been applied.
    pub splices: usize,
    rows: BTreeMap<Key, Row>,
    /// The encoding of each long value, which a splice edits. No table has two in a row.
    long_values: BTreeMap<Key, Vec<u8>>,
    /// The parts of a frame so far.
    parts: Vec<u8>,
    unpacker: Unpacker,
    shapes: Vec<Shape>,
    /// The keys that the step under way has changed.
    touched: BTreeSet<Key>,
}

impl Cache {
    pub fn disconnected(&mut self) {
        self.parts.clear();
        self.unpacker = Unpacker::default();
    }

    /// Takes a frame, or a part of one.
    pub fn read_frame(&mut self, message: &[u8]) -> Result<Vec<Heard>> {
        let [kind @ (129 | 130), 0, part @ ..] = message else {
            let heard = self.read_items(message)?;
            let is_close = matches!(heard[..], [Heard::Message(Message::Close(_))]);
            ensure!(
                self.parts.is_empty() || is_close,
                "{heard:?} between a frame's parts"
            );
            return Ok(heard);
        };
        self.parts.extend(part);
        if *kind == 129 {
            return Ok(Vec::new());
        }
        let frame = std::mem::take(&mut self.parts);
        self.read_items(&frame)
    }

    fn read_items(&mut self, frame: &[u8]) -> Result<Vec<Heard>> {
        let frame = self.unpacker.unpack(frame)?;
        let mut input = Reader(&frame);
        let (from, announced) = (input.number()?, self.offset.unwrap_or(0));
        let mut heard = Vec::new();
        let mut open: Option<Step> = None;
        while !input.0.is_empty() {
            let header = input.number()?;
            let (kind, argument) = (header & 7, header >> 3);
            if let 1..=4 = kind {
                let step = open
                    .as_mut()
                    .context("a row operation outside a transaction")?;
                self.apply(header, &mut input, step)?;
                continue;
            }
            let ended = open.as_ref().map(|step| step.offset);
            heard.extend(open.take().map(Heard::Step));
            match kind {
                0 => open = Some(self.begin(argument, &mut input)?),
                5 => {
                    let offset = ended.context("Committed outside a transaction")?;
                    heard.push(Heard::Outcome(
                        None,
                        inbound::committed(offset, input.take(argument as usize)?)?,
                    ));
                }
                6 => heard.push(Heard::Outcome(
                    Some(argument),
                    inbound::outcome(&mut Reader(input.bytes()?))?,
                )),
                _ => {
                    let length = Some(argument as usize).filter(|&length| length > 0);
                    let mut fields = Reader(input.take(length.unwrap_or(input.0.len()))?);
                    let message = inbound::message(&mut fields)?;
                    ensure!(fields.0.is_empty(), "{message:?} has undocumented fields");
                    heard.extend(self.on_message(message)?);
                }
            }
        }
        heard.extend(open.map(Heard::Step));
        if from != announced {
            let complaint = format!("a frame continues from {from}, not {announced}: {heard:?}");
            heard.insert(0, Heard::Gap(complaint));
        }
        Ok(heard)
    }

    fn begin(&mut self, tag_length: u64, input: &mut Reader) -> Result<Step> {
        let offset = self.offset.context("a transaction before any snapshot")? + input.number()?;
        self.offset = Some(offset);
        let _elapsed = input.number()?;
        let cause = Cause::Transaction {
            tag: input.take(tag_length as usize)?.into(),
            events: Vec::new(),
        };
        Ok(Step {
            offset,
            cause,
            changes: Vec::new(),
        })
    }

    fn on_message(&mut self, message: Message) -> Result<Option<Heard>> {
        match message {
            Message::Block(block) => return Ok(Some(Heard::Step(self.apply_block(block)?))),
            Message::Resumed(shapes) => {
                self.shapes.clone_from(&shapes);
                return Ok(Some(Heard::Message(Message::Resumed(shapes))));
            }
            Message::Progress(offset) if self.offset.is_some() => {
                self.offset = Some(offset);
                return Ok(Some(Heard::Step(Step {
                    offset,
                    cause: Cause::Progress,
                    changes: Vec::new(),
                })));
            }
            Message::Progress(0) => {}
            Message::Progress(offset) => bail!("progress to {offset} before any snapshot"),
            message => return Ok(Some(Heard::Message(message))),
        }
        Ok(None)
    }

    fn apply_block(&mut self, block: Block) -> Result<Step> {
        let stays = |table: Table| {
            let same = |shape: &Shape| shape.name == table.name() && self.shapes.contains(shape);
            !block.reset && block.shapes.iter().any(same)
        };
        let dropped = self.rows.extract_if(.., |key, _| !stays(key.0));
        let dropped: Vec<Change> = dropped.map(|(key, _)| (key, None)).collect();
        self.shapes = block.shapes;
        let cause = if block.reset {
            Cause::Snapshot
        } else {
            Cause::Queries
        };
        let mut step = Step {
            offset: block.offset,
            cause: cause(Vec::new()),
            changes: Vec::new(),
        };
        let mut input = Reader(&block.bytes);
        while !input.0.is_empty() {
            self.apply(input.number()?, &mut input, &mut step)?;
        }
        step.changes.splice(..0, dropped);
        self.offset = Some(block.offset);
        Ok(step)
    }

    fn apply(&mut self, header: u64, input: &mut Reader, step: &mut Step) -> Result<()> {
        let is_spliced = header & 7 == 2 && header >> 3 >= SPLICED;
        let id = (header >> 3) - if is_spliced { SPLICED } else { 0 };
        self.splices += usize::from(is_spliced);
        let shape = self.shapes.iter().find(|shape| shape.id == id);
        let shape = shape.context("an operation on a table that has no shape")?;
        if let (4, Cause::Transaction { events, .. }) = (header & 7, &mut step.cause) {
            events.push(shape.row(input)?);
            return Ok(());
        }
        if let (4, Cause::Snapshot(_)) = (header & 7, &step.cause) {
            return shape.row(input).map(drop);
        }
        let table = Table::MODELLED
            .into_iter()
            .chain([Table::Grain])
            .find(|table| table.name() == shape.name);
        let key = (
            table.context("a row of a table that was not asked for")?,
            Reader(input.0).column(shape.columns[0])?,
        );
        if step.changes.is_empty() {
            self.touched.clear();
        }
        ensure!(
            self.touched.insert(key),
            "two operations on {key:?} at {}",
            step.offset
        );
        let mut long_value = self.long_values.remove(&key).unwrap_or_default();
        let row = match (header & 7, self.rows.remove(&key)) {
            (1, None) => Some(
                (shape.columns.iter())
                    .map(|&column| read_value(column, input, &mut long_value))
                    .collect::<Result<_>>()?,
            ),
            (2, Some(old)) => Some(patch(shape, old, &mut long_value, is_spliced, input)?),
            (3, Some(_)) => input.column(shape.columns[0]).map(|_| None)?,
            (kind, cached) => bail!(
                "operation {kind} on {key:?} at {}, cached as {cached:?}",
                step.offset
            ),
        };
        if row.is_some() && !long_value.is_empty() {
            self.long_values.insert(key, long_value);
        }
        self.rows.extend(row.clone().map(|row| (key, row)));
        step.changes.push((key, row));
        Ok(())
    }
}

fn read_value(column: Column, input: &mut Reader, long_value: &mut Vec<u8>) -> Result<u64> {
    let start = input.0;
    let value = input.column(column)?;
    if column == Column::Bytes {
        *long_value = start[..start.len() - input.0.len()].into();
    }
    Ok(value)
}

fn splice(old: &[u8], input: &mut Reader) -> Result<Vec<u8>> {
    let (mut old, mut new) = (Reader(old), Vec::new());
    for _ in 0..input.number()? {
        new.extend(old.take(input.number()? as usize)?);
        old.take(input.number()? as usize)?;
        new.extend(input.bytes()?);
    }
    new.extend(old.0);
    Ok(new)
}

fn patch(
    shape: &Shape,
    mut row: Row,
    long_value: &mut Vec<u8>,
    is_spliced: bool,
    input: &mut Reader,
) -> Result<Row> {
    input.column(shape.columns[0])?;
    let mask = input.take(shape.columns.len().div_ceil(8))?;
    for (position, (value, &column)) in row.iter_mut().zip(&shape.columns).enumerate() {
        if mask[position / 8] >> (position % 8) & 1 == 0 {
            continue;
        }
        if !is_spliced {
            *value = read_value(column, input, long_value)?;
            continue;
        }
        let new = match column {
            Column::Bytes => splice(long_value, input)?,
            _ => splice(&Writer::default().number(*value).0, input)?,
        };
        let mut new = Reader(&new);
        *value = read_value(column, &mut new, long_value)?;
        ensure!(new.0.is_empty(), "a splice leaves bytes after its value");
    }
    Ok(row)
}
