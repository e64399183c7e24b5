//! Spreads a pass over a whole world or table across the machine's cores.
//!
//! Helper threads live only as long as a pass, and there are none unless the program
//! [allows them](allow_helpers). No result depends on how many there were.

use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock};
use std::thread;

/// Going through this much memory takes several times as long as starting a thread.
const BYTES_PER_HELPER: usize = 512 << 10;

static HELPERS: OnceLock<Helpers> = OnceLock::new();

struct Helpers {
    count: usize,
    /// How many more may start. All passes share it, also those inside others.
    idle: AtomicIsize,
    prepare: fn(),
}

/// Lets this many helpers run at once in the process. Each calls `prepare` first, which is the
/// place to lower its priority. Only the first call counts.
pub fn allow_helpers(count: usize, prepare: fn()) {
    _ = HELPERS.set(Helpers {
        count,
        idle: AtomicIsize::new(count as isize),
        prepare,
    });
}

/// The most threads that work on one pass.
pub fn thread_count() -> usize {
    1 + HELPERS.get().map_or(0, |helpers| helpers.count)
}

/// The results of `work` on each item, in order. `bytes` is about how much memory all of it touches.
pub fn map<I: Send, O: Send>(
    items: impl IntoIterator<Item = I>,
    bytes: usize,
    work: impl Fn(I) -> O + Sync,
) -> Vec<O> {
    let items = Vec::from_iter(items);
    let helpers_max = (bytes / BYTES_PER_HELPER).min(items.len().saturating_sub(1));
    let Some(helpers) = HELPERS.get().filter(|_| helpers_max > 0) else {
        return items.into_iter().map(work).collect();
    };
    let mut results = Vec::from_iter(items.iter().map(|_| None));
    let queue = Mutex::new(items.into_iter().zip(&mut results));
    helpers.repeat(helpers_max, &|| {
        let next = queue.lock().expect("no work is done under it").next();
        next.map(|(item, result)| *result = Some(work(item)))
            .is_some()
    });
    drop(queue);
    (results.into_iter().map(|it| it.expect("each was done"))).collect()
}

impl Helpers {
    /// Takes steps here and on helpers, until none is left to take.
    fn repeat(&self, helpers_max: usize, step: &(dyn Fn() -> bool + Sync)) {
        let help = || {
            (self.prepare)();
            while step() {}
            self.idle.fetch_add(1, Relaxed);
        };
        let take_one = |idle| (idle > 0).then(|| idle - 1);
        thread::scope(|scope| {
            let mut wanted = helpers_max;
            // Another pass may let go of its helpers at any time.
            loop {
                while wanted > 0 && self.idle.fetch_update(Relaxed, Relaxed, take_one).is_ok() {
                    wanted -= 1;
                    if thread::Builder::new().spawn_scoped(scope, help).is_err() {
                        self.idle.fetch_add(1, Relaxed);
                    }
                }
                if !step() {
                    break;
                }
            }
            // While this thread only waits, a helper may use its core.
            self.idle.fetch_add(1, Relaxed);
        });
        self.idle.fetch_sub(1, Relaxed);
    }
}
