//! The writer's settings.

use std::time::Duration;
use worldkeep_protocol::{Edit, Query, QueryError, QueryErrorKind};
use worldkeep_schema::Principal;
use worldkeep_state::World;

const MIB: usize = 1 << 20;

#[derive(Clone, Debug)]
pub struct WriterConfig {
    /// All of the logic's randomness comes from this. A node must draw it afresh and keep it secret.
    pub seed: u64,
    /// Measures what calls cost. Without one they cost nothing, and the writer is deterministic.
    pub stopwatch: Option<fn() -> Duration>,
    /// The thread's own running time, which tells a long call from a busy machine. Without it, no
    /// call is refused for being long.
    pub cpu_clock: Option<fn() -> Duration>,
    /// The writer waits while this much is not durable, undo included.
    pub run_ahead_bytes_max: usize,
    /// It also waits while a batch as old as this is not durable.
    pub run_ahead_max: Duration,
    /// Unread inputs past this are dropped, and their nodes send them again. Each kind of work may
    /// have half as much set aside.
    pub queue_bytes_max: usize,
    /// A player's call that has waited this long for other work is refused.
    pub wait_max: Duration,
    /// How long a session outlives its connection, or its node's last sign of life.
    pub grace: Duration,
    /// How long a stream and its outcomes outlive the session.
    pub retention: Duration,
    /// Streams that are in use or retained. Guests and large holders are refused new ones sooner.
    pub streams_max: usize,
    /// A migration works on this many rows between calls, or at once if it has no more.
    pub migration_step_rows: u32,
    /// Finds the rows that an administrator's `UPDATE` or `DELETE` changes.
    pub edit_of: fn(&World, Principal, &Query) -> Result<Edit, QueryError>,
}

impl Default for WriterConfig {
    fn default() -> Self {
        WriterConfig {
            seed: 0,
            stopwatch: Some(elapsed),
            cpu_clock: CPU_CLOCK,
            run_ahead_bytes_max: 64 * MIB,
            run_ahead_max: Duration::from_secs(1),
            queue_bytes_max: 96 * MIB,
            wait_max: Duration::from_millis(200),
            grace: Duration::from_secs(10),
            retention: Duration::from_secs(3600),
            streams_max: 4_000_000,
            migration_step_rows: 256,
            edit_of: |_, _, _| {
                Err(QueryError {
                    query: None,
                    kind: QueryErrorKind::Unsupported,
                    reason: "this writer runs no SQL".into(),
                })
            },
        }
    }
}

#[cfg(unix)]
const CPU_CLOCK: Option<fn() -> Duration> = Some(|| {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.try_into().expect("CPU time is not negative")
});
#[cfg(not(unix))]
const CPU_CLOCK: Option<fn() -> Duration> = None;

/// An `Instant` reads the same clock, with three times the instructions.
#[cfg(target_os = "linux")]
fn elapsed() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[cfg(not(target_os = "linux"))]
fn elapsed() -> Duration {
    use std::{sync::OnceLock, time::Instant};
    static START: OnceLock<Instant> = OnceLock::new();
    START.get_or_init(Instant::now).elapsed()
}
