//! Keeps up an archive's hold on the voters' log. It has a thread and links of its own, because the
//! archive's other threads may wait for its store for any length of time.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use worldkeep_cluster::HoldReceipts;
use worldkeep_config::NodeConfig;
use worldkeep_schema::{Timestamp, WorldId};

use crate::{LogTail, NodeError, follow};

const TURN: Duration = Duration::from_millis(20);
/// Once a majority has confirmed the last request, the other voter has this long to do so.
const LAST_VOTER_WAIT: Duration = Duration::from_millis(500);

/// The log that an archive has yet to store.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct NeededLog {
    /// Unless it is not known yet.
    pub world: Option<WorldId>,
    pub after: u64,
}

/// It belongs to one run of the command, so neither a copy of the archive nor a later run can move it.
/// It lapses 15 minutes after that run has ended.
pub struct LogHold {
    is_ending: Arc<AtomicBool>,
    time: Arc<Mutex<Option<Timestamp>>>,
    thread: JoinHandle<Result<Holder, NodeError>>,
}

struct Holder {
    tail: LogTail,
    run: u64,
    needed: Box<dyn Fn() -> Option<NeededLog> + Send>,
    asked: Option<NeededLog>,
}

impl LogHold {
    /// `needed` is called many times a second, and must not block.
    pub fn start(
        config: &NodeConfig,
        needed: impl Fn() -> Option<NeededLog> + Send + 'static,
    ) -> Result<LogHold, NodeError> {
        let mut holder = Holder {
            tail: follow(config)?,
            run: u64::from_le_bytes(worldkeep_auth::random_bytes()),
            needed: Box::new(needed),
            asked: None,
        };
        holder.tail.replica().follow_nothing(None);
        let is_ending = Arc::new(AtomicBool::new(false));
        let is_to_end = Arc::clone(&is_ending);
        let time = Arc::<Mutex<_>>::default();
        let told = Arc::clone(&time);
        let thread = std::thread::Builder::new().spawn(move || {
            while !is_to_end.load(Relaxed) {
                holder.turn()?;
                *told.lock().expect("no holder panics") = holder.tail.time_now();
            }
            Ok(holder)
        })?;
        Ok(LogHold {
            is_ending,
            time,
            thread,
        })
    }

    /// Reads a time that both this machine's clock and the voters' have reached, once they have told theirs.
    pub fn clock(&self) -> impl Fn() -> Option<Timestamp> + Send + Sync + use<> {
        let time = Arc::clone(&self.time);
        move || *time.lock().expect("no holder panics")
    }

    /// Renews it for the last time. Returns whether a majority confirmed that within `patience`.
    pub fn end(self, patience: Duration) -> Result<bool, NodeError> {
        self.is_ending.store(true, Relaxed);
        let mut holder = self.thread.join().expect("it does not panic")?;
        holder.asked = None;
        let has_majority = holder.wait_for(HoldReceipts::Majority, patience)?;
        if has_majority {
            holder.wait_for(HoldReceipts::All, LAST_VOTER_WAIT)?;
        }
        Ok(has_majority)
    }
}

impl Holder {
    fn turn(&mut self) -> Result<(), NodeError> {
        if let Some(needed) = (self.needed)()
            && self.asked.replace(needed) != Some(needed)
        {
            self.tail.replica().follow_nothing(needed.world);
            self.tail.replica().hold_log(self.run, needed.after);
        }
        self.tail.next(TURN).map(drop)
    }

    fn wait_for(&mut self, wanted: HoldReceipts, patience: Duration) -> Result<bool, NodeError> {
        let end = Instant::now() + patience;
        while self.asked.is_none() || self.tail.replica().hold_receipts() < wanted {
            if Instant::now() > end {
                return Ok(false);
            }
            self.turn()?;
        }
        Ok(true)
    }
}
