//! Has the handshakes of a crowd give way to the players who are here already.
//!
//! When a node fails, thousands come to each survivor at once, and their handshakes would take whole cores
//! from its session threads. So connections past a rate are served by a few threads of low priority, which
//! get what the others leave. See journal/returning-players.md.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::Notify;
use worldkeep_schema::{Allowance, Moment};

use crate::process::{self, Priority};

/// Up to 200 connections a second are no crowd, nor are 256 at once.
const SPACING: Duration = Duration::from_millis(5);
const AT_ONCE: u32 = 256;

pub(crate) fn start_crowd_threads(count: usize) -> io::Result<Runtime> {
    Builder::new_multi_thread()
        .worker_threads(count)
        .thread_name("http-crowd")
        .on_thread_start(|| process::set_priority(None, Priority::Lowest))
        .enable_all()
        .build()
}

pub(super) struct Crowd {
    threads: Handle,
    others: Allowance,
}

/// Leads a connection from the crowd's threads to the usual ones.
#[derive(Clone, Default)]
pub(super) struct WayOut(Option<Arc<Notify>>);

impl WayOut {
    /// A request to the API takes it first, or all that it starts would have a low priority too.
    pub async fn take(&self) {
        if let Some(wish) = &self.0 {
            wish.notify_one();
            tokio::task::yield_now().await;
        }
    }
}

impl Crowd {
    pub fn new(threads: Handle) -> Self {
        let others = Allowance::new(SPACING * AT_ONCE, 1);
        Crowd { threads, others }
    }

    /// Call it on one of the usual threads.
    pub fn spawn<Serving: Future<Output = ()> + Send + 'static>(
        &mut self,
        now: Moment,
        socket: TcpStream,
        serve: impl FnOnce(TcpStream, WayOut) -> Serving + Send + 'static,
    ) {
        if self.others.try_spend(now, SPACING) {
            return drop(tokio::spawn(serve(socket, WayOut::default())));
        }
        // Or its events would still wake the usual threads.
        let (socket, usual) = (socket.into_std(), Handle::current());
        self.threads.spawn(async move {
            let socket = match socket.and_then(TcpStream::from_std) {
                Ok(socket) => socket,
                Err(error) => return tracing::warn!(%error, "cannot serve a client"),
            };
            let wish = Arc::new(Notify::new());
            let mut serving = Box::pin(serve(socket, WayOut(Some(Arc::clone(&wish)))));
            tokio::select! {
                biased;
                () = wish.notified() => drop(usual.spawn(serving)),
                () = &mut serving => {}
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use tokio::io::AsyncReadExt;
    use tokio::net::TcpListener;

    use super::*;

    #[test]
    fn only_a_crowd_gets_its_threads_and_a_connection_that_leaves_them_goes_on() {
        let threads = start_crowd_threads(1).unwrap();
        let mut crowd = Crowd::new(threads.handle().clone());
        let is_in_crowd = || std::thread::current().name() == Some("http-crowd");
        let usual = Builder::new_current_thread().enable_all().build().unwrap();
        let seen = usual.block_on(async {
            let (listener, mut seen) =
                (TcpListener::bind("127.0.0.1:0").await.unwrap(), Vec::new());
            for second in [1; 2 * AT_ONCE as usize].into_iter().chain([2]) {
                let mut far = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
                let (socket, _) = listener.accept().await.unwrap();
                let (tell, told) = tokio::sync::oneshot::channel();
                crowd.spawn(
                    Moment(second * 1_000_000),
                    socket,
                    async move |mut socket, way_out| {
                        let at_first = is_in_crowd();
                        way_out.take().await;
                        let then = is_in_crowd();
                        far.write_all(&[7]).unwrap();
                        _ = tell.send((at_first, then, socket.read_u8().await.unwrap()));
                    },
                );
                seen.push(told.await.unwrap());
            }
            seen
        });
        let stages = Vec::from_iter(seen.chunk_by(|one, other| one == other).map(|it| it[0]));
        assert_eq!(stages, [false, true, false].map(|it| (it, false, 7)));
    }
}
