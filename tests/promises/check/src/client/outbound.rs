//! Messages from a client.

use super::wire::Writer;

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
}

fn kind(variant: u64) -> Writer {
    Writer::default().number(variant)
}

fn with_queries(out: Writer, queries: &[String]) -> Vec<u8> {
    let each = |out: Writer, (id, sql)| out.number(id).bytes(sql).number(0);
    (0..)
        .zip(queries)
        .fold(out.number(queries.len() as u64), each)
        .0
}

impl Hello {
    pub fn new(token: &str) -> Self {
        Hello {
            version: 1,
            token: token.into(),
            presence: false,
            resume: None,
            schema_hash: 0,
            queries: Vec::new(),
            history: None,
            settled: 0,
            has_new_queries: true,
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let out = kind(7)
            .number(self.version)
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
        Writer(with_queries(out.number(self.schema_hash), &self.queries))
            .number(self.history.is_some().into())
            .numbers(self.history.as_slice().as_flattened())
            .numbers(&[self.settled, 0, self.has_new_queries.into()])
            .0
    }
}

/// Makes a `MarkedRequest` of a `Request`.
pub fn marked(request: &[u8], mark: u64) -> Vec<u8> {
    kind(8).raw(&request[1..]).number(mark).0
}

pub fn call(sequence: u64, acknowledged: u64, call: u64, arguments: &[u8]) -> Vec<u8> {
    kind(1)
        .numbers(&[sequence, acknowledged, 0, call])
        .bytes(arguments)
        .0
}

pub fn cancel(sequence: u64, acknowledged: u64) -> Vec<u8> {
    kind(1).numbers(&[sequence, acknowledged, 1, 3]).0
}

pub fn publish(sequence: u64, module: &[u8]) -> Vec<u8> {
    kind(1)
        .numbers(&[sequence, 0, 2])
        .bytes(module)
        .numbers(&[0, 0])
        .0
}

pub fn acknowledge(sequence: u64) -> Vec<u8> {
    kind(2).number(sequence).0
}

/// Replaces the queries with ids below `old_count`.
pub fn change(old_count: u64, queries: &[String]) -> Vec<u8> {
    let dropped: Vec<u64> = (queries.len() as u64..old_count).collect();
    with_queries(
        kind(3).number(dropped.len() as u64).numbers(&dropped),
        queries,
    )
}

pub fn query(sql: &str) -> Vec<u8> {
    kind(4).number(0).bytes(sql).number(0).0
}

pub fn lookup(stream: u64, sequence: u64) -> Vec<u8> {
    kind(9).numbers(&[stream, sequence]).0
}

pub fn goodbye() -> Vec<u8> {
    kind(6).0
}
