//! How far a node is from its first limit.

use serde::{Deserialize, Serialize};

/// An estimate, from the last second, for players like those that the node has.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Headroom {
    pub limit: Limit,
    /// With so many, frames would wait for `clients.frame_hold_max_ms`, or no more could connect.
    pub clients_max: u64,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Limit {
    /// The session threads' time.
    Processor,
    /// It is known only once the network has been full.
    Network,
    Connections,
    /// One that a later version tells of.
    #[serde(other)]
    Other,
}
