//! Messages from a client.

use super::wire::{Reader, Writer};
use anyhow::Result;

#[derive(Clone)]
pub struct Resume {
    pub world: Vec<u8>,
    pub stream: u64,
    pub acknowledged: u64,
    pub offset: Option<u64>,
}

#[derive(Clone)]
pub struct Hello {
    pub version: u64,
    pub features: u64,
    pub token: String,
    pub presence: bool,
    pub resume: Option<Resume>,
    pub schema_hash: u64,
    /// Each has its position as its id.
    pub queries: Vec<String>,
    /// A term and an offset.
    pub history: Option<[u64; 2]>,
    pub settled: u64,
    pub has_new_queries: bool,
    pub build: u64,
}

fn kind(variant: u64) -> Writer {
    Writer::default().number(variant)
}

/// Every message but the Hello follows its length.
pub fn sized(message: Writer) -> Vec<u8> {
    Writer::default().bytes(message.0).0
}

fn with_queries(out: Writer, queries: &[String]) -> Writer {
    let each = |out: Writer, (id, sql)| out.number(id).bytes(sql).numbers(&[0, 0]);
    (0..)
        .zip(queries)
        .fold(out.number(queries.len() as u64), each)
}

impl Hello {
    pub fn new(token: &str) -> Self {
        Hello {
            version: 2,
            features: 0,
            token: token.into(),
            presence: false,
            resume: None,
            schema_hash: 0,
            queries: Vec::new(),
            history: None,
            settled: 0,
            has_new_queries: true,
            build: 0,
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let out = kind(0)
            .numbers(&[self.version, self.features])
            .bytes(&self.token)
            .number(self.presence.into());
        let out = match &self.resume {
            None => out.number(0),
            Some(resume) => {
                let out = out
                    .number(1)
                    .raw(&resume.world)
                    .numbers(&[resume.stream, resume.acknowledged]);
                out.number(resume.offset.is_some().into())
                    .numbers(resume.offset.as_slice())
            }
        };
        with_queries(out.number(self.schema_hash), &self.queries)
            .number(self.history.is_some().into())
            .numbers(self.history.as_slice().as_flattened())
            .numbers(&[self.settled, 0, self.has_new_queries.into(), self.build])
            .0
    }
}

/// Gives a request that has no mark this one.
pub fn marked(request: &[u8], mark: u64) -> Result<Vec<u8>> {
    let mut fields = Reader(Reader(request).bytes()?);
    let start = [fields.number()?, fields.number()?, fields.number()?];
    let out = Writer::default().numbers(&start).numbers(&[1, mark]);
    Ok(sized(out.raw(&fields.0[1..])))
}

/// Asks for the answer in the version that is current when the call runs.
pub fn floating(call: &[u8]) -> Result<Vec<u8>> {
    let fields = Writer::default().raw(Reader(call).bytes()?);
    Ok(sized(fields.numbers(&[0, 1])))
}

pub fn call(sequence: u64, acknowledged: u64, call: u64, arguments: &[u8]) -> Vec<u8> {
    let start = kind(1).numbers(&[sequence, acknowledged, 0, 0, call]);
    sized(start.bytes(arguments))
}

pub fn cancel(sequence: u64, acknowledged: u64) -> Vec<u8> {
    sized(kind(1).numbers(&[sequence, acknowledged, 0, 1, 3]))
}

pub fn publish(sequence: u64, module: &[u8]) -> Vec<u8> {
    let start = kind(1).numbers(&[sequence, 0, 0, 2]);
    sized(start.bytes(module).numbers(&[0, 0, 0]))
}

pub fn acknowledge(sequence: u64) -> Vec<u8> {
    sized(kind(2).number(sequence))
}

/// Replaces the queries with ids below `old_count`.
pub fn change(old_count: u64, queries: &[String]) -> Vec<u8> {
    let dropped: Vec<u64> = (queries.len() as u64..old_count).collect();
    let start = kind(3).number(dropped.len() as u64).numbers(&dropped);
    sized(with_queries(start, queries))
}

pub fn query(sql: &str) -> Vec<u8> {
    sized(kind(4).number(0).bytes(sql).numbers(&[0, 0]))
}

pub fn lookup(stream: u64, sequence: u64) -> Vec<u8> {
    sized(kind(5).numbers(&[stream, sequence]))
}

pub fn goodbye() -> Vec<u8> {
    sized(kind(6))
}

pub fn move_request(token: &str, world: &[u8], offset: u64, is_urgent: bool) -> Vec<u8> {
    let start = kind(8).bytes(token).raw(world);
    sized(start.numbers(&[offset, is_urgent.into()]))
}
