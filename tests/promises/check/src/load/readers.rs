//! Clients that only read: long reads of the large table, and the holders of limited tokens.

use super::player::TEMPORARY;
use crate::client::cache::{Cache, Heard};
use crate::client::http::{Http, list, number};
use crate::client::inbound::Message;
use crate::client::outbound::{self, Hello};
use crate::client::socket::Socket;
use crate::limits::session::Session;
use crate::record::{Cause, LongRead, SIEVES, Source, Totals};
use crate::target::Target;
use anyhow::{Result, bail, ensure};
use fastrand::Rng;
use serde_json::json;
use std::collections::HashMap;
use std::time::Duration;

const PATIENCE: Duration = Duration::from_secs(2);
/// How many moves of the cache a reader follows after each block.
const STEPS: usize = 20;

/// Requests that would change something, or take a stream.
const CHANGES: [(&str, &str); 19] = [
    ("call/swap", r#"{"arguments": [999999999, 0]}"#),
    ("call/sow", r#"{"arguments": [0, 1, 1]}"#),
    ("streams", ""),
    ("requests/1-1/cancel", ""),
    (
        "admin/edit",
        r#"{"statement": "UPDATE account SET gold = 0 WHERE TRUE"}"#,
    ),
    ("admin/import", ""),
    ("admin/publish", ""),
    ("admin/found", ""),
    ("admin/open", ""),
    ("admin/purge", ""),
    ("admin/drain", r#"{"undo": false}"#),
    ("admin/restart", ""),
    ("admin/retry-timer", r#"{"id": 1}"#),
    ("admin/cancel-timer", r#"{"id": 1}"#),
    ("admin/hand-over", r#"{"to": 1}"#),
    ("admin/replace-voter", "{}"),
    ("admin/accept-loss", ""),
    ("admin/go-on-without", r#"{"id": 1}"#),
    ("admin/remove-voter", r#"{"id": 1}"#),
];

fn sql(selected: &str, sieve: usize) -> String {
    format!("SELECT {selected} FROM grain {}", SIEVES[sieve].0)
}

/// A new player subscribes, changes its query, and asks a one-off query. It gives up where its node does.
pub fn read_grains(target: &Target, rng: &mut Rng) -> Result<Vec<LongRead>> {
    let mut reads = Vec::new();
    let [mut sieve, next, asked] = [(); 3].map(|()| rng.usize(..SIEVES.len()));
    let hello = Hello {
        queries: vec![sql("*", sieve)],
        has_new_queries: false,
        ..Hello::new(&target.token(&format!("reader-{}", rng.u64(..))))
    };
    let mut cache = Cache::default();
    let Ok(mut socket) = Socket::open(&target.nodes[0], PATIENCE) else {
        return Ok(reads);
    };
    let _ = socket.send(hello.encode());
    let (mut grains, mut totals) = (HashMap::new(), Totals::default());
    let (mut held_since, mut steps) = (0, 0);
    while let Ok(frame) = socket.poll() {
        let Some(frame) = frame else { continue };
        for heard in cache.read_frame(&frame)? {
            let step = match heard {
                Heard::Step(step) => step,
                Heard::Message(Message::Rows { offset, rows }) => {
                    let mut totals = Totals::default();
                    rows.iter().for_each(|row| totals.add(1, row[0], row[1]));
                    reads.push(LongRead {
                        source: Source::Answer,
                        sieve: asked,
                        offsets: offset..=offset,
                        totals,
                    });
                    return Ok(reads);
                }
                Heard::Message(Message::Close(reason)) => {
                    ensure!(
                        TEMPORARY.iter().any(|kind| reason.starts_with(kind)),
                        "a reader was sent away for good: {reason}"
                    );
                    return Ok(reads);
                }
                // Its player has used up its share.
                Heard::Message(Message::QueryRefused(why)) if why.starts_with("TooLarge") => {
                    return Ok(reads);
                }
                Heard::Message(Message::QueriesSuspended(why))
                    if why.iter().all(|why| why.starts_with("TooLarge")) =>
                {
                    return Ok(reads);
                }
                Heard::Message(Message::Welcome(_) | Message::Schema(_) | Message::Term(_)) => {
                    continue;
                }
                other => bail!("a reader got {other:?}"),
            };
            ensure!(
                step.offset >= held_since,
                "a reader went back from {held_since} to {}",
                step.offset
            );
            let unchanged_to = match step.cause {
                Cause::Snapshot(_) => None,
                Cause::Transaction { .. } => Some(step.offset - 1),
                Cause::Progress | Cause::Queries(_) => Some(step.offset),
            };
            reads.extend(unchanged_to.map(|to| LongRead {
                source: Source::Transactions,
                sieve,
                offsets: held_since..=to,
                totals,
            }));
            held_since = step.offset;
            for ((_, id), row) in step.changes {
                if let Some(weight) = grains.remove(&id) {
                    totals.add(-1, id, weight);
                }
                if let Some(row) = row {
                    grains.insert(id, row[1]);
                    totals.add(1, id, row[1]);
                }
            }
            if let Cause::Queries(_) = step.cause {
                sieve = next;
                let _ = socket.send(outbound::query(&sql("*", asked)));
            }
            if let Cause::Snapshot(_) | Cause::Queries(_) = step.cause {
                reads.push(LongRead {
                    source: Source::Block,
                    sieve,
                    offsets: step.offset..=step.offset,
                    totals,
                });
            }
            steps += 1;
            if steps == STEPS {
                let _ = socket.send(outbound::change(1, &[sql("*", next)]));
            }
        }
    }
    Ok(reads)
}

/// Gives nothing if the node is down or cannot serve.
pub fn sum_grains(target: &Target, token: &str, rng: &mut Rng) -> Result<Option<LongRead>> {
    let sieve = rng.usize(..SIEVES.len());
    let query = json!({"query": sql("COUNT(*) AS grains, SUM(weight) AS total", sieve)});
    let answer = match Http::new(token, PATIENCE).post(&target.nodes[0], "/v1/query", query) {
        Ok((200, answer)) => answer,
        Ok((503, _)) | Err(_) => return Ok(None),
        Ok(refusal) => bail!("a reading token's summary got {refusal:?}"),
    };
    let [row] = &list(&answer["rows"])?[..] else {
        bail!("a summary is {answer}")
    };
    let offset = number(&answer["offset"])?;
    let totals = Totals {
        count: number(&row["grains"])?,
        weight: number(&row["total"])?,
        hash: 0,
    };
    Ok(Some(LongRead {
        source: Source::Summary,
        sieve,
        offsets: offset..=offset,
        totals,
    }))
}

/// Gives each attempt that the node answered, with the status or the reason for closing.
pub fn try_changes(target: &Target, token: &str) -> Vec<(String, String)> {
    let (http, mut attempts) = (Http::new(token, PATIENCE), Vec::new());
    for (path, body) in CHANGES {
        let Ok((status, _)) = http.post(&target.nodes[0], &format!("/v1/{path}"), body) else {
            return attempts;
        };
        attempts.push((path.into(), status.to_string()));
    }
    if let Ok(greeted) = Session::try_greet(target, &Hello::new(token)) {
        attempts.push(("connect".into(), greeted.err().unwrap_or("Welcome".into())));
    }
    attempts
}
