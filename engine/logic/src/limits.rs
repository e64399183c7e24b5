//! What one entry into a module may use.

use std::time::Duration;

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
    memory_bytes: 64 << 20,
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
pub const DERIVING: Limits = Limits {
    time: Duration::from_secs(5),
    scan_bytes: 16 << 20,
    ..CALL
};

/// For starting a module and reading its description.
pub const DESCRIPTION: Limits = Limits {
    time: Duration::from_secs(1),
    ..CALL
};

/// How the failure of an entry that ran out of time begins.
pub const PAST_DEADLINE: &str = "the module ran past its deadline";

/// A longer line is cut.
pub const LOG_LINE_BYTES_MAX: usize = 4 << 10;
/// One entry's further lines are dropped.
pub const LOG_LINES_MAX: usize = 100;
