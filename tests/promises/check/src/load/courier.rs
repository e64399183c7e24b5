//! A client of the HTTP API, which follows its recipe for calls that happen exactly once.

use super::{PLAYERS, Shared, workload};
use crate::client::http::{self, Http};
use crate::record::History;
use crate::target::{Target, eventually, identity};
use anyhow::{Result, ensure};
use fastrand::Rng;
use serde_json::json;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::sleep;
use std::time::Duration;

const NAME: &str = "courier";

pub struct Courier {
    http: Http,
    shared: Arc<Shared>,
    rng: Rng,
    history: History,
}

impl Courier {
    pub fn new(target: &Target, shared: Arc<Shared>, rng: Rng) -> Self {
        let history = History {
            name: NAME.into(),
            who: Some(identity(NAME)),
            ..History::default()
        };
        Courier {
            http: Http::new(&target.token(NAME), Duration::from_secs(2)),
            shared,
            rng,
            history,
        }
    }

    pub fn run(mut self) -> History {
        if let Err(error) = self.play() {
            self.history.complaints.push(format!("{error:#}"));
        }
        self.history
    }

    fn node(&mut self) -> String {
        self.shared.any_node(&mut self.rng)
    }

    fn play(&mut self) -> Result<()> {
        let stream = eventually("a stream is issued", || {
            let node = self.node();
            http::number(&self.http.post(&node, "/v1/streams", "")?.1["stream"])
        })?;
        while !self.shared.finishing.load(SeqCst) && !self.shared.abandoned.load(SeqCst) {
            self.history.calls.push(self.shared.new_call(&mut self.rng));
            let index = self.history.calls.len() - 1;
            while !self.attempt(stream, index)? && !self.shared.abandoned.load(SeqCst) {
                sleep(Duration::from_millis(20));
            }
            // A stream keeps its last 64 outcomes.
            let earlier = index.saturating_sub(self.rng.usize(..64));
            self.attempt(stream, earlier)?;
            let (node, view) = (self.node(), workload::any_table_view(&mut self.rng));
            self.history.answers.extend(self.http.view(&node, view));
            sleep(Duration::from_millis(20));
        }
        Ok(())
    }

    /// Sends, cancels or looks up a request on any node, and says whether it has an outcome.
    fn attempt(&mut self, stream: u64, index: usize) -> Result<bool> {
        let node = self.node();
        let call = &mut self.history.calls[index];
        let (id, action) = (format!("{stream}-{}", index + 1), call.action);
        let answer = match self.rng.u32(..10) {
            0 => {
                call.cancelled = true;
                self.http.post(
                    &node,
                    &format!("/v1/requests/{id}/cancel?call={action}"),
                    "",
                )
            }
            1 => self
                .http
                .get(&node, &format!("/v1/requests/{id}?call={action}")),
            _ => {
                let arguments = [&[call.nonce], &call.arguments[..]].concat();
                self.http.post(
                    &node,
                    &format!("/v1/call/{action}"),
                    json!({"request_id": id, "arguments": arguments}),
                )
            }
        };
        let Ok((_, answer)) = answer else {
            return Ok(false);
        };
        let settled =
            http::outcome(&answer).map_err(|error| error.context(format!("{id} on {node}")))?;
        let may_repeat = answer["retry"] == true || answer["outcome"] == "pending";
        ensure!(
            settled.is_some() || may_repeat,
            "{id} on {node} got {answer}"
        );
        Ok(settled
            .map(|outcome| self.shared.report(PLAYERS, call, outcome, None))
            .is_some())
    }
}
