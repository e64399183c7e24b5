//! Watches what the process really holds, since every count of memory leaves something out.
//!
//! As that nears a limit, the node first has less for its clients, then has the world stop growing,
//! and in the end stops with a reason.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use worldkeep_state::MemoryLimit;
use worldkeep_system::Limit;

use super::{BUDGET, MIB, machine_bytes};
use crate::process;

const GROWTH_BYTES_PER_MILLISECOND_MAX: u64 = 4 * MIB;
const PERIOD_MILLIS_MAX: u64 = 200;
/// A cgroup's limit can change while the node runs.
const MACHINE_PERIOD: Duration = Duration::from_secs(10);

/// Each stage begins when this many 32nds of a limit are in use.
const WARNING_MARK: u64 = 24;
const SHEDDING_MARK: u64 = 28;
const GROWTH_MARK: u64 = 29;

/// A lowered limit moves in this many steps, since each change is a record in the log.
const LIMIT_STEPS: u64 = 64;
/// A world that takes less than this part of a node is not what fills it.
const WORLD_SHARE_MIN: u64 = 4;

static EXCESS_BYTES: AtomicU64 = AtomicU64::new(0);
/// The hard limit that leaves least, while the process is past its [`WARNING_MARK`].
static NEAR_LIMIT: Mutex<Option<Gauge>> = Mutex::new(None);

/// By how much the process is past 7/8 of its setting, or of any limit on its memory.
pub(crate) fn excess_bytes() -> u64 {
    EXCESS_BYTES.load(Relaxed)
}

/// What the node asks the world to keep to: its `usual` limit, unless it is about to run out.
pub(crate) fn world_limit(usual: u64, world_bytes: u64) -> u64 {
    let near = *NEAR_LIMIT.lock().expect("a panic ends the process");
    near.map_or(usual, |it| it.world_limit(usual, world_bytes))
}

/// One limit, in two measures. The process nears it only if it does by both.
#[derive(Clone, Copy, Debug)]
struct Gauge {
    /// As the system counts. Under `ulimit`, that includes what the allocator keeps for later.
    counted: Use,
    /// What is resident, against what the threads' reserves leave. That is cautious on a small node.
    held: Use,
}

#[derive(Clone, Copy, Debug)]
struct Use {
    bytes: u64,
    bytes_max: u64,
}

impl Use {
    fn left_until(self, mark: u64) -> i128 {
        i128::from(self.bytes_max / 32 * mark) - i128::from(self.bytes)
    }
}

impl Gauge {
    fn of_resident(bytes: u64, bytes_max: u64) -> Self {
        let held = Use { bytes, bytes_max };
        let counted = held;
        Gauge { counted, held }
    }

    /// Negative past the mark.
    fn left_until(self, mark: u64) -> i128 {
        (self.counted.left_until(mark)).max(self.held.left_until(mark))
    }

    /// Large tables stop where they would take the process to its mark, so the writer need not hear
    /// in time. Past the mark the rest stops too, but the limit never falls below the world's size.
    fn world_limit(self, usual: u64, world_bytes: u64) -> u64 {
        let nearly_full = (i128::from(world_bytes) + self.left_until(GROWTH_MARK)).max(0);
        let limit = MemoryLimit::least_for(nearly_full as usize).map_or(0, |it| it.full as u64);
        let scale = usual.min(self.counted.bytes_max);
        let step = (scale / LIMIT_STEPS).max(1);
        let least = world_bytes.max(scale / WORLD_SHARE_MIN);
        usual.min(least.max(limit / step * step))
    }
}

/// Warns when the process nears any limit on its memory. Ends it just short of the machine's or
/// the cgroup's, where the kernel would end it without a word. At the others an allocation fails.
pub(crate) fn keep_watching_use() -> ! {
    let (mut machine, mut read_at, mut has_warned) = (machine_bytes(), Instant::now(), false);
    loop {
        let used = process::memory_use();
        let held = used.held();
        if read_at.elapsed() >= MACHINE_PERIOD || machine.is_some_and(|it| is_exhausted(held, it)) {
            (machine, read_at) = (machine_bytes(), Instant::now());
        }
        if let Some(machine) = machine.filter(|&machine| is_exhausted(held, machine)) {
            super::exhausted_start::note_exhaustion();
            process::fail(&format!(
                "this node has run out of memory, with {} of {} MiB in use; give it more",
                held / MIB,
                machine / MIB
            ));
        }
        let gauges = gauges(&used, machine);
        publish(&gauges, held);
        let tightest = (gauges.iter().map(|it| it.counted))
            .min_by_key(|it| it.bytes_max.saturating_sub(it.bytes));
        let (used, limit) = tightest.map_or((0, u64::MAX), |it| (it.bytes, it.bytes_max));
        let is_near = used > limit - limit / if has_warned { 3 } else { 4 };
        if is_near && !has_warned {
            tracing::warn!(
                used_mib = used / MIB,
                limit_mib = limit / MIB,
                "this node nears the end of its memory, where it would stop"
            );
        }
        has_warned = is_near;
        let room_millis = limit.saturating_sub(used) / GROWTH_BYTES_PER_MILLISECOND_MAX;
        std::thread::sleep(Duration::from_millis(
            room_millis.clamp(10, PERIOD_MILLIS_MAX),
        ));
    }
}

/// Of the limits at which the node would stop.
fn gauges(used: &process::MemoryUse, machine: Option<u64>) -> Vec<Gauge> {
    let reserves = BUDGET.get().map(|it| it.reserves).unwrap_or_default();
    let of_process = [
        (Limit::DataBytes, used.data, reserves.data_bytes),
        (Limit::AddressBytes, used.addresses, reserves.address_bytes),
    ];
    let of_process = of_process
        .into_iter()
        .filter_map(|(limit, bytes, reserved)| {
            let bytes_max = limit.get()?;
            Some(Gauge {
                counted: Use { bytes, bytes_max },
                held: Use {
                    bytes: used.held(),
                    bytes_max: bytes_max.saturating_sub(reserved),
                },
            })
        });
    let of_machine = machine.map(|it| Gauge::of_resident(used.held(), it));
    of_process.chain(of_machine).collect()
}

fn publish(gauges: &[Gauge], held_bytes: u64) {
    let setting = (BUDGET.get()).map(|it| Gauge::of_resident(held_bytes, it.usable_bytes));
    let left = (gauges.iter().chain(&setting)).map(|it| it.left_until(SHEDDING_MARK));
    EXCESS_BYTES.store((-left.min().unwrap_or(0)).max(0) as u64, Relaxed);
    let near = gauges.iter().filter(|it| it.left_until(WARNING_MARK) < 0);
    *NEAR_LIMIT.lock().expect("a panic ends the process") =
        near.min_by_key(|it| it.left_until(GROWTH_MARK)).copied();
}

fn is_exhausted(held_bytes: u64, machine_bytes: u64) -> bool {
    held_bytes > machine_bytes - (machine_bytes / 32).min(256 * MIB)
}

#[test]
fn the_worlds_limit_falls_only_as_far_as_the_process_lacks_room() {
    let limit = |held_mib: u64, world_mib: u64| {
        let gauge = Gauge::of_resident(held_mib * MIB, 2048 * MIB);
        gauge.world_limit(1536 * MIB, world_mib * MIB) / MIB
    };
    assert_eq!(limit(1600, 1300), 1536);
    // Large tables may take the 256 MiB that are left until the mark.
    assert_eq!(limit(1600, 800), 1200);
    assert_eq!(limit(1856, 800), 912);
    assert_eq!(limit(1980, 800), 800);
    assert_eq!(limit(1980, 10), 384);
    assert_eq!(excess_bytes(), 0);
}
