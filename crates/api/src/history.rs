//! The JSON that a node gives at `/v1/admin/history`.

use serde::{Deserialize, Serialize};

/// What one run of a node remembers. Times are its uptime in seconds, so no wrong clock shifts them.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct History {
    pub boot: u32,
    pub now: f64,
    pub samples: Vec<Sample>,
    pub events: Vec<Event>,
}

/// The second or so that ended `at`. A figure is `None` if nothing was measured in it.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct Sample {
    pub at: f64,
    pub is_primary: bool,
    pub commits_per_second: Option<f64>,
    /// These four are the primary's.
    pub refused_per_second: f64,
    pub failed_per_second: f64,
    /// Of timers, jobs' steps and the disconnect hook, which have no caller to tell.
    #[serde(default)]
    pub timers_rejected_per_second: f64,
    pub writer_busy: f64,
    pub clients: u64,
    /// From a call's arrival until its watchers' frames leave.
    pub delivery_seconds: Option<Spread>,
    pub frame_hold_seconds: f64,
    /// Among the clients.
    pub round_trip_seconds: Option<Spread>,
    pub mean_loss: Option<f64>,
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub struct Spread {
    pub p50: f64,
    pub p99: f64,
}

/// Something that happened to the world or to a node. Nodes that see the same give the same text.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Event {
    pub at: f64,
    pub kind: EventKind,
    pub text: String,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    Start,
    Election,
    Publish,
    Drain,
    Trouble,
    Recovery,
}
