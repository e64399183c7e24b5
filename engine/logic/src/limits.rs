//! What one entry into a module may use.

use std::time::Duration;
use worldkeep_module::abi::{CallLimits, Description, MEMORY_MIB_MAX, check_memory_mib};
use worldkeep_schema::limits::whole_rows_bytes_max;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Limits {
    /// CPU time of the thread that runs it, so a paused or descheduled node fails no call.
    pub time: Duration,
    /// All of the instance's memory, including what earlier calls left.
    pub memory_bytes: usize,
    /// The rows that one `all`, `filter` or `scan` returns.
    pub scan_bytes: usize,
}

/// For calls, timers, and the connect and disconnect hooks.
pub const CALL: Limits = Limits {
    time: Duration::from_millis(20),
    memory_bytes: worldkeep_state::USUAL_MODULE_BYTES,
    scan_bytes: 4 << 20,
};

/// For the init and migrate hooks and for conversions. These exist only so that a publish ends.
/// A world that has less memory left gives them [less](for_migration).
pub const MIGRATION: Limits = Limits {
    time: Duration::from_secs(60),
    memory_bytes: 3 << 30,
    scan_bytes: 1 << 30,
};

/// For a migration that may take this much of a voter's memory.
pub fn for_migration(room_bytes: usize) -> Limits {
    Limits {
        memory_bytes: (room_bytes / 2).clamp(CALL.memory_bytes, MIGRATION.memory_bytes),
        scan_bytes: (room_bytes / 8).clamp(CALL.scan_bytes, MIGRATION.scan_bytes),
        ..MIGRATION
    }
}

/// For building derived data. All calls wait meanwhile.
const DERIVING: Limits = Limits {
    time: Duration::from_secs(5),
    scan_bytes: 16 << 20,
    ..CALL
};

/// The limits of one module's entries.
pub(crate) struct ModuleLimits {
    /// By position, each with the bytes that it may write if it has declared them.
    pub calls: Vec<(Limits, Option<usize>)>,
    pub hooks: Limits,
    pub deriving: Limits,
}

impl ModuleLimits {
    pub fn of(description: &Description) -> Result<Self, String> {
        let (mut usual, definitions) = (CALL, &description.schema.calls);
        let writes_much = description.call_limits().any(|it| it.writes_mib.is_some());
        if let Some(mib) = (description.memory_mib()).or(writes_much.then_some(MEMORY_MIB_MAX)) {
            check_memory_mib(mib)?;
            usual.memory_bytes = (mib as usize) << 20;
        }
        let mut calls = vec![(usual, None); definitions.len()];
        for &CallLimits {
            ref call,
            deadline_ms,
            writes_mib,
        } in description.call_limits()
        {
            let position = definitions.iter().position(|it| it.name == *call);
            let position = position.ok_or_else(|| format!("there is no call `{call}` to limit"))?;
            CallLimits::check(definitions[position].access, deadline_ms, writes_mib)
                .map_err(|problem| format!("call `{call}`: {problem}"))?;
            let writes = writes_mib.map(|mib| (mib as usize) << 20);
            let limits = Limits {
                time: deadline_ms.map_or(usual.time, |it| Duration::from_millis(it.into())),
                scan_bytes: writes.map_or(usual.scan_bytes, whole_rows_bytes_max),
                ..usual
            };
            calls[position] = (limits, writes);
        }
        let memory_bytes = usual.memory_bytes;
        Ok(ModuleLimits {
            calls,
            hooks: usual,
            deriving: Limits {
                memory_bytes,
                ..DERIVING
            },
        })
    }
}

/// For starting a module and reading its description.
pub const DESCRIPTION: Limits = Limits {
    time: Duration::from_secs(1),
    ..CALL
};

/// How the failure of an entry that ran out of time begins.
pub const PAST_DEADLINE: &str = "the module ran past its deadline";
/// And that of one that ran out of memory.
pub const PAST_MEMORY: &str = "the module asked for more than";
/// The failure of one that is within its own limit, but not within what the world leaves.
pub const NO_ROOM: &str = "the voters have no room for more of the module's memory";

/// A longer line is cut.
pub const LOG_LINE_BYTES_MAX: usize = 4 << 10;
/// One entry's further lines are dropped.
pub const LOG_LINES_MAX: usize = 100;
