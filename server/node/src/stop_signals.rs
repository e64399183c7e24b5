//! How the system, or a person at a terminal, asks a node to stop.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

/// Signals that come closer together are one request. `timeout` signals its child, and then its whole group.
pub const SAME_STOP_REQUEST: Duration = Duration::from_millis(100);
const HANDLER_TIME: Duration = Duration::from_millis(10);

/// Set by any such signal, even after nothing waits for one any more.
static HAS_COME: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// After this, [`give_up_stop_signals`] allocates nothing.
pub(crate) fn prepare() {
    LazyLock::force(&HAS_COME);
}

/// For a process that is about to run its program again, which would forget a signal that it has
/// handled. From now on one ends it at once. Returns whether one has come already.
pub fn give_up_stop_signals() -> bool {
    #[cfg(unix)]
    for signal in [libc::SIGTERM, libc::SIGINT] {
        // SAFETY: no handler is installed.
        unsafe { libc::signal(signal, libc::SIG_DFL) };
    }
    // Another thread may have taken a signal, and have yet to run its handler.
    std::thread::sleep(HANDLER_TIME);
    HAS_COME.load(SeqCst)
}

/// Returns a function that waits for the next such request.
pub(crate) fn listen() -> io::Result<impl AsyncFnMut()> {
    #[cfg(unix)]
    let (mut terminate, mut interrupt) = {
        use tokio::signal::unix::{SignalKind, signal};
        for signal in [libc::SIGTERM, libc::SIGINT] {
            signal_hook::flag::register(signal, Arc::clone(&HAS_COME))?;
        }
        (
            signal(SignalKind::terminate())?,
            signal(SignalKind::interrupt())?,
        )
    };
    #[cfg(windows)]
    let (mut terminate, mut interrupt) = {
        use tokio::signal::windows::{ctrl_break, ctrl_c};
        (ctrl_break()?, ctrl_c()?)
    };
    let mut last: Option<Instant> = None;
    Ok(async move || {
        loop {
            tokio::select! { _ = terminate.recv() => {}, _ = interrupt.recv() => {} }
            if last.is_none_or(|it| it.elapsed() >= SAME_STOP_REQUEST) {
                last = Some(Instant::now());
                return;
            }
        }
    })
}

#[cfg(unix)]
#[tokio::test]
async fn a_signal_that_comes_after_the_last_wait_is_not_lost_in_a_restart() {
    drop(listen().unwrap());
    signal_hook::low_level::raise(libc::SIGTERM).unwrap();
    assert!(give_up_stop_signals());
}
