//! Talks to nodes over HTTP, and starts local clusters of real processes.
//!
//! ```no_run
//! use worldkeep_admin::{LocalCluster, LocalOptions};
//!
//! let mut cluster = LocalCluster::start(LocalOptions::for_tests().edges(1))?;
//! cluster.admin(0).publish(&std::fs::read("game.wasm")?, Default::default())?;
//! let primary = cluster.primary()?;
//! cluster.kill(primary);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod api;
mod binary;
mod error;
mod fleet;
mod founding;
mod local;
mod patience;
mod process;
mod relay;
mod resolver;

pub use api::{Api, PublishOptions};
pub use binary::workspace_binary;
pub use error::ApiError;
pub use fleet::{Fleet, FleetError, Progress, Restarted};
pub use founding::Founding;
pub use local::{LocalCluster, LocalError, LocalOptions};
pub use process::ReservedPort;
pub use relay::Relay;
pub use worldkeep_api::{
    CallCost, Headroom, Limit, LinkStatus, MachineTime, ModuleLine, Role, Status, Survives,
    TableSize, TimerErrors, TracedCalls, VoterStatus, read_json,
};
pub use worldkeep_protocol::consent;
