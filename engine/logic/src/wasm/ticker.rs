//! Interrupts running WebAssembly every few milliseconds, and sleeps while none runs.
//!
//! Wasmtime calls back when its epoch has passed a store's deadline. The ticker's last act before
//! it sleeps is to advance the epoch, so the next code to run is interrupted at once, and that
//! interruption wakes the ticker. A call that no tick lands in therefore pays nothing at all.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;
use std::time::Duration;

use wasmtime::Engine;

const PERIOD: Duration = Duration::from_millis(2);

/// A handle on the ticking thread, which ends when the last handle is dropped.
#[derive(Clone)]
pub(super) struct Ticker {
    wake: SyncSender<()>,
    demands: Arc<AtomicUsize>,
}

/// Ticks go on for as long as this lives, and one more follows.
pub(super) struct Demand(Arc<AtomicUsize>);

impl Ticker {
    pub fn start(engine: Engine) -> io::Result<Ticker> {
        let (wake, woken) = mpsc::sync_channel(1);
        let demands = Arc::new(AtomicUsize::new(0));
        let watched = demands.clone();
        thread::Builder::new()
            .name("logic-ticker".into())
            .spawn(move || tick(&engine, &woken, &watched))?;
        Ok(Ticker { wake, demands })
    }

    pub fn demand(&self) -> Demand {
        self.demands.fetch_add(1, SeqCst);
        // A full channel means that a wake-up is already on its way.
        let _ = self.wake.try_send(());
        Demand(self.demands.clone())
    }
}

impl Drop for Demand {
    fn drop(&mut self) {
        self.0.fetch_sub(1, SeqCst);
    }
}

fn tick(engine: &Engine, woken: &Receiver<()>, demands: &AtomicUsize) {
    while woken.recv().is_ok() {
        let mut demanded = true;
        while demanded {
            thread::sleep(PERIOD);
            // Read before advancing: the last tick must come after the last deadline was set.
            demanded = demands.load(SeqCst) > 0;
            engine.increment_epoch();
        }
    }
}
