//! Has the handshakes of a crowd give way to the players who are here already.
//!
//! When a node fails, thousands come to each survivor at once, and their handshakes would take whole cores
//! from its session threads. So connections past a rate are served by a few threads of low priority, which
//! get what the others leave. See journal/returning-players.md.
//!
//! That may be next to nothing. Connections whose clients have given up would then pile up until the node has no
//! files left for anyone. So none waits for those threads longer than its client would.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::Notify;
use worldkeep_schema::{Allowance, Moment};

use crate::process::{self, Priority};

/// Up to 200 connections a second are no crowd, nor are 256 at once.
const SPACING: Duration = Duration::from_millis(5);
const AT_ONCE: u32 = 256;
/// By then an SDK tries another node.
const WAIT_MAX: Duration = worldkeep_protocol::HEARTBEAT_PERIOD.saturating_mul(3);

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
    read_clock: fn() -> Moment,
    others: Allowance,
    /// When each connection came, oldest first, until those threads take it up.
    line: VecDeque<Weak<Moment>>,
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
    pub fn new(threads: Handle, read_clock: fn() -> Moment) -> Self {
        let others = Allowance::new(SPACING * AT_ONCE, 1);
        let line = VecDeque::new();
        Crowd {
            threads,
            read_clock,
            others,
            line,
        }
    }

    fn is_stuck(&mut self, now: Moment) -> bool {
        while self
            .line
            .pop_front_if(|it| it.strong_count() == 0)
            .is_some()
        {}
        let first = self.line.front().and_then(Weak::upgrade);
        first.is_some_and(|came_at| now.since(*came_at) > WAIT_MAX)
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
        if self.is_stuck(now) {
            return;
        }
        let came_at = Arc::new(now);
        self.line.push_back(Arc::downgrade(&came_at));
        // Or its events would still wake the usual threads.
        let (socket, usual) = (socket.into_std(), Handle::current());
        let read_clock = self.read_clock;
        self.threads.spawn(async move {
            if read_clock().since(Arc::unwrap_or_clone(came_at)) > WAIT_MAX {
                return;
            }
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
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use tokio::io::AsyncReadExt;
    use tokio::net::TcpListener;

    use super::*;

    #[test]
    fn only_a_crowd_gets_its_threads_and_a_connection_that_leaves_them_goes_on() {
        let threads = start_crowd_threads(1).unwrap();
        let mut crowd = Crowd::new(threads.handle().clone(), || Moment(0));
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

    #[test]
    fn connections_do_not_pile_up_for_threads_that_get_no_time() {
        let starved = Builder::new_current_thread().enable_all().build().unwrap();
        let mut crowd = Crowd::new(starved.handle().clone(), || Moment(3_000_000));
        let (open, served) = (Arc::new(()), Arc::new(AtomicU32::new(0)));
        let usual = Builder::new_current_thread().enable_all().build().unwrap();
        let listener = usual.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        // Returns how many wait in the crowd's line, once ten more have come to it.
        let mut come = |ms: u64| {
            while crowd.others.try_spend(Moment(ms * 1000), SPACING) {}
            for _ in 0..10 {
                let _far = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
                let (open, served) = (Arc::clone(&open), Arc::clone(&served));
                let serve = async move |_, _| _ = (open, served.fetch_add(1, Relaxed));
                usual.block_on(async {
                    crowd.spawn(Moment(ms * 1000), listener.accept().await.unwrap().0, serve)
                });
            }
            Arc::strong_count(&open) - 1
        };
        assert_eq!([1000, 2000, 2600].map(&mut come), [10, 20, 20]);
        starved.block_on(starved.spawn(async {})).unwrap();
        assert_eq!((served.load(Relaxed), come(3000)), (10, 10));
    }
}
