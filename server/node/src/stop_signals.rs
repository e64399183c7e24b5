//! How the system, or a person at a terminal, asks a node to stop.

use std::io;

/// Returns a function that waits for the next such request.
pub(crate) fn listen() -> io::Result<impl AsyncFnMut()> {
    #[cfg(unix)]
    let (mut terminate, mut interrupt) = {
        use tokio::signal::unix::{SignalKind, signal};
        // Tools send this after renewing a certificate, which the node finds by itself. The handler stays.
        drop(signal(SignalKind::hangup())?);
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
    Ok(async move || tokio::select! { _ = terminate.recv() => {}, _ = interrupt.recv() => {} })
}
