//! How busy a whole machine is.

use serde::{Deserialize, Serialize};

/// Linux counts in these whatever its own clock's rate is.
const TICKS_PER_SECOND: f64 = 100.0;

/// Totals over all of a machine's CPUs since its start. They are zero except on Linux.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct MachineTime {
    /// Of all processes, and of the kernel's work on packets.
    pub busy_seconds: f64,
    /// What a virtual machine's host gave to others instead.
    pub stolen_seconds: f64,
}

impl MachineTime {
    pub fn read() -> Self {
        let stat = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        let mut columns = stat.split_whitespace().skip(1);
        let [user, nice, system, _idle, _waiting, irq, soft_irq, stolen] =
            std::array::from_fn(|_| {
                let ticks = columns.next().and_then(|it| it.parse().ok());
                ticks.unwrap_or(0.0) / TICKS_PER_SECOND
            });
        MachineTime {
            busy_seconds: user + nice + system + irq + soft_irq,
            stolen_seconds: stolen,
        }
    }
}
