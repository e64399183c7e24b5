//! Messages from a node.

use super::wire::{Column, Reader};
use crate::record::{Outcome, Row};
use anyhow::{Result, bail, ensure};
use std::collections::HashMap;

#[derive(Clone, Debug)]
pub struct Welcome {
    pub world: Vec<u8>,
    pub identity: u64,
    pub stream: u64,
    pub next_sequence: u64,
    pub acknowledged: u64,
    pub mark: u64,
    pub term: u64,
    pub build: u64,
}

#[derive(Clone, Debug, Default)]
pub struct Schema {
    pub hash: u64,
    pub tables: Vec<String>,
    pub calls: HashMap<String, u64>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Shape {
    pub id: u64,
    pub name: String,
    pub columns: Vec<Column>,
}

#[derive(Debug)]
pub struct Block {
    pub offset: u64,
    pub reset: bool,
    pub shapes: Vec<Shape>,
    pub bytes: Vec<u8>,
}

#[derive(Debug)]
pub enum Found {
    Outcome(Outcome),
    Pending,
    Gone,
}

#[derive(Debug)]
pub enum Message {
    Welcome(Welcome),
    /// The reason's variant, then its text if it has any.
    Close(String),
    Schema(Schema),
    Resumed(Vec<Shape>),
    Block(Block),
    QueryRefused(String),
    Rows {
        offset: u64,
        rows: Vec<Row>,
    },
    Found {
        sequence: u64,
        found: Found,
    },
    Progress(u64),
    Term(u64),
    QueriesSuspended(Vec<String>),
    QueryRestored,
    CallLimit(Option<u64>),
    Move {
        is_urgent: bool,
    },
    MoveAccepted,
    ResultVersion {
        sequence: u64,
    },
}

impl Shape {
    fn read(input: &mut Reader) -> Result<Shape> {
        let (id, name, is_event) = (input.number()?, input.name()?, input.flag()?);
        let (columns, key) = (input.fields()?, input.list(Reader::number)?);
        ensure!(
            if is_event { key.is_empty() } else { key == [0] },
            "{name} has the key {key:?}"
        );
        Ok(Shape { id, name, columns })
    }

    pub fn row(&self, input: &mut Reader) -> Result<Row> {
        self.columns
            .iter()
            .map(|&column| input.column(column))
            .collect()
    }
}

pub fn message(input: &mut Reader) -> Result<Message> {
    Ok(match input.number()? {
        0 => Message::Welcome(welcome(input)?),
        1 => Message::Close(close_reason(input)?),
        2 => Message::Schema(schema(input)?),
        3 => Message::Resumed(input.list(Shape::read)?),
        4 => Message::Block(block(input)?),
        5 => Message::QueryRefused(query_error(input)?),
        6 => rows(input)?,
        7 => found(input)?,
        8 => Message::Progress(input.number()?),
        9 => Message::Term(input.number()?),
        10 => Message::QueriesSuspended(input.list(query_error)?),
        11 => input.number().map(|_| Message::QueryRestored)?,
        12 => Message::CallLimit(input.option(Reader::number)?),
        14 => Message::Move {
            is_urgent: input.list(Reader::text).and_then(|_nodes| input.flag())?,
        },
        15 => Message::MoveAccepted,
        16 => {
            let (sequence, _call) = (input.number()?, input.number()?);
            Message::ResultVersion { sequence }
        }
        other => bail!("unknown message {other}"),
    })
}

fn block(input: &mut Reader) -> Result<Block> {
    let (offset, _time) = (input.number()?, input.number()?);
    let (reset, _has_all_events) = (input.flag()?, input.flag()?);
    Ok(Block {
        offset,
        reset,
        shapes: input.list(Shape::read)?,
        bytes: input.bytes()?.into(),
    })
}

fn welcome(input: &mut Reader) -> Result<Welcome> {
    let _features = input.number()?;
    let mut welcome = Welcome {
        world: input.take(16)?.into(),
        identity: input.column(Column::Identity)?,
        stream: input.number()?,
        next_sequence: input.number()?,
        acknowledged: input.number()?,
        mark: 0,
        term: 0,
        build: 0,
    };
    input.option(Reader::text)?;
    welcome.mark = input.number()?;
    let _marks = input.list(Reader::number)?;
    welcome.term = input.number()?;
    let _time = input.number()?;
    welcome.build = input.number()?;
    ensure!(
        input.number()? == 0,
        "a Welcome has gaps, though no outcome was discarded"
    );
    Ok(welcome)
}

fn close_reason(input: &mut Reader) -> Result<String> {
    Ok(match input.number()? {
        0 => format!("UnsupportedVersion: {}", input.number()?),
        1 => format!("Malformed: {}", input.text()?),
        2 => format!("TooLarge: {}", input.number()?),
        3 => format!("Unauthenticated: {}", input.text()?),
        4 => format!("Denied: {}", input.text()?),
        5 => format!("BadQuery: {}", query_error(input)?),
        6 => "OtherWorld".into(),
        7 => "StreamGone".into(),
        8 => "Superseded".into(),
        9 => "Lagging".into(),
        10 => "Silent".into(),
        11 => format!("OverLimit: {}", input.text()?),
        12 => format!("Unavailable: {}", input.text()?),
        other => bail!("unknown close reason {other}"),
    })
}

fn query_error(input: &mut Reader) -> Result<String> {
    input.option(Reader::number)?;
    let kind = match input.number()? {
        0 => "Invalid",
        1 => "Unsupported",
        2 => "TooLarge",
        other => bail!("unknown query error {other}"),
    };
    Ok(format!("{kind}: {}", input.text()?))
}

fn schema(input: &mut Reader) -> Result<Schema> {
    let hash = input.number()?;
    let tables = input.list(|table| {
        let (_id, name, _kind) = (table.number()?, table.name()?, table.flag()?);
        let _columns_and_key = (table.fields()?, table.list(Reader::number)?);
        table.list(|index| {
            Ok((
                index.name()?,
                index.list(Reader::number)?,
                index.flag()?,
                index.flag()?,
            ))
        })?;
        if table.number()? == 2 {
            table.text()?;
        }
        Ok(name)
    })?;
    let calls = input.list(|call| {
        let (id, name) = (call.number()?, call.name()?);
        let _signature = (call.fields()?, call.ty()?, call.ty()?, call.number()?);
        Ok((name, id))
    })?;
    Ok(Schema {
        hash,
        tables,
        calls: calls.into_iter().collect(),
    })
}

fn rows(input: &mut Reader) -> Result<Message> {
    let _ticket = input.number()?;
    if input.flag()? {
        return Ok(Message::QueryRefused(query_error(input)?));
    }
    let (offset, shape, count) = (input.number()?, Shape::read(input)?, input.number()?);
    let mut bytes = Reader(input.bytes()?);
    let rows = (0..count)
        .map(|_| shape.row(&mut bytes))
        .collect::<Result<_>>()?;
    ensure!(bytes.0.is_empty(), "an answer has bytes after its rows");
    Ok(Message::Rows { offset, rows })
}

fn found(input: &mut Reader) -> Result<Message> {
    let (_stream, sequence) = (input.number()?, input.number()?);
    let found = match input.number()? {
        0 => Found::Outcome(outcome(input)?),
        1 => Found::Pending,
        2 => Found::Gone,
        other => bail!("unknown look-up result {other}"),
    };
    let _call_and_mark = (input.option(Reader::number)?, input.number()?);
    Ok(Message::Found { sequence, found })
}

/// A call's number, or the length of the bytes that it returned.
pub fn committed(offset: u64, value: &[u8]) -> Result<Outcome> {
    Ok(Outcome::Committed {
        offset,
        value: Reader(value).number()?,
    })
}

pub fn outcome(input: &mut Reader) -> Result<Outcome> {
    Ok(match input.number()? {
        0 => committed(input.number()?, input.bytes()?)?,
        1 => Outcome::Rejected(Reader(input.bytes()?).text()?),
        2 => Outcome::Failed(input.text()?),
        3 => Outcome::Refused(refusal(input)?.into()),
        other => bail!("unknown outcome {other}"),
    })
}

fn refusal(input: &mut Reader) -> Result<&'static str> {
    Ok(match input.number()? {
        0 => "overloaded",
        1 => "over_budget",
        2 => "disk_full",
        3 => "cancelled",
        4 => "unknown_call",
        5 => input.text().map(|_| "bad_arguments")?,
        6 => input.number().and(input.number()).map(|_| "too_large")?,
        7 => "forbidden",
        8 => input.text().map(|_| "bad_module")?,
        9 => input.text().map(|_| "dry_run")?,
        10 => input.text().map(|_| "memory_full")?,
        11 => "publish_under_way",
        other => bail!("unknown refusal {other}"),
    })
}
