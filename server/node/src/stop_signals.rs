//! How the system, or a person at a terminal, asks a node to stop.

use std::io;
use std::time::{Duration, Instant};

/// Signals that come closer together are one request. `timeout` signals its child, and then its whole group.
pub const SAME_STOP_REQUEST: Duration = Duration::from_millis(100);

/// Returns a function that waits for the next such request.
pub(crate) fn listen() -> io::Result<impl AsyncFnMut()> {
    #[cfg(unix)]
    let (mut terminate, mut interrupt) = {
        use tokio::signal::unix::{SignalKind, signal};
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
