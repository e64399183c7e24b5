//! The real clocks, as the engine's parts take them.

use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use worldkeep_schema::{Clock, Moment};
use worldkeep_system::steady_time;

/// By `Instant`, a node that was suspended would wake believing that what it knew of the others, and
/// of the time, was still fresh.
static START: LazyLock<Duration> = LazyLock::new(steady_time);

pub(crate) fn now() -> Moment {
    let start = *START;
    Moment(0) + steady_time().saturating_sub(start)
}

pub(crate) fn read() -> Clock {
    Clock {
        now: now(),
        wall: SystemTime::now().into(),
    }
}

pub(crate) fn until(moment: Moment) -> Duration {
    moment.since(now())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::process::Command;

    const ASLEEP_SECONDS: u64 = 1_000_000_000;
    const HAS_SLEPT: &str = "WORLDKEEP_TEST_HAS_SLEPT";

    /// It runs itself again in a time namespace, where the machine seems to have been suspended.
    #[test]
    fn time_asleep_counts() {
        if std::env::var_os(HAS_SLEPT).is_some() {
            return assert!(super::steady_time().as_secs() >= ASLEEP_SECONDS);
        }
        let after_sleep = || {
            let mut command = Command::new("unshare");
            command.args(["--map-root-user", "--time", "--fork", "--boottime"]);
            command.arg(ASLEEP_SECONDS.to_string()).env(HAS_SLEPT, "1");
            command
        };
        if !(after_sleep().arg("true").status()).is_ok_and(|status| status.success()) {
            return println!("SKIPPED: this machine allows no time namespace");
        }
        let mut again = after_sleep();
        again.arg(std::env::current_exe().unwrap());
        assert!(again.arg("time_asleep_counts").status().unwrap().success());
    }
}
