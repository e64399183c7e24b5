//! Request IDs that are known before their requests are sent, so that a lost answer can be settled.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use serde_json::{Value, json};
use worldkeep_admin::{Api, ApiError, Fleet};
use worldkeep_schema::RequestId;

use crate::target::ready_node;

/// Longer than a node waits for the primary.
pub const PATIENCE: Duration = Duration::from_secs(30);

/// The nodes that a request may go to, the most promising first.
pub struct Nodes(pub Vec<Api>);

/// What became of a request, for good unless it is `Unknown`.
pub enum Fate {
    /// At this offset.
    Committed(u64),
    NotRun,
    /// Its stream has gone on so far that the outcome is no longer kept.
    Overtaken,
    /// The world lacks its stream, or earlier requests of that. With the node's words.
    Untraceable(String),
    /// With the reason.
    Unknown(String),
}

impl Nodes {
    pub fn ready_first(fleet: Fleet) -> Result<Self> {
        let mut nodes = fleet.nodes.clone();
        let first = ready_node(fleet)?;
        nodes.sort_by_key(|node| node.url() != first.url());
        Ok(Self(nodes))
    }

    pub fn first(&self) -> &Api {
        &self.0[0]
    }

    /// The id of the world that the first node holds.
    pub fn world(&self) -> Result<String> {
        let health: Value = self.first().with_timeout(PATIENCE).get("/health")?;
        let world = health["world"].as_str().map(str::to_owned);
        world.with_context(|| format!("{} names no world", self.first().url()))
    }

    /// The first ID of a new stream. The node that gave it becomes the first.
    pub fn new_id(&mut self) -> Result<RequestId> {
        let mut problems = Vec::new();
        while problems.len() < self.0.len() {
            let node = self.first().with_timeout(PATIENCE);
            match node.change("/v1/streams", &json!({}), "next_request_id") {
                Ok(stream) => {
                    return parse_id(stream["next_request_id"].as_str().unwrap_or_default());
                }
                Err(error) if error.is_temporary() => problems.push(error.to_string()),
                Err(error) => return Err(error.into()),
            }
            self.0.rotate_left(1);
        }
        bail!(problems.join("; "))
    }

    /// Makes sure that the request never runs, unless it already has.
    pub fn cancel(&mut self, id: RequestId) -> Fate {
        let (path, mut problems) = (format!("/v1/requests/{id}/cancel"), Vec::new());
        while problems.len() < self.0.len() {
            let node = self.first().with_timeout(PATIENCE);
            let answer = match node.change(&path, &json!({}), "outcome") {
                Ok(answer) => answer,
                Err(error) if is_skip(&error) => return Fate::Untraceable(error.to_string()),
                Err(error) => {
                    problems.push(error.to_string());
                    self.0.rotate_left(1);
                    continue;
                }
            };
            let message = answer["message"].as_str().unwrap_or_default().to_owned();
            return match (answer["outcome"].as_str(), answer["offset"].as_u64()) {
                (Some("committed"), Some(offset)) => Fate::Committed(offset),
                (Some("refused" | "rejected" | "failed"), _) => Fate::NotRun,
                _ if answer["code"] == "gone" => Fate::Overtaken,
                _ if answer["code"] == "stream_gone" => Fate::Untraceable(message),
                _ => Fate::Unknown(message),
            };
        }
        problems.dedup();
        Fate::Unknown(problems.join("; "))
    }
}

/// Whether the node has found an earlier ID of the request's stream unused.
pub fn is_skip(error: &ApiError) -> bool {
    matches!(error, ApiError::Refused { code, .. } if code == "out_of_order")
}

pub fn parse_id(text: &str) -> Result<RequestId> {
    RequestId::parse(text).with_context(|| format!("`{text}` is not a request ID"))
}
