//! Dials and accepts links on a thread of its own, so that a slow name server or a stranger cannot
//! hold up replication.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use tokio::net::{TcpListener, lookup_host};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::JoinSet;
use worldkeep_cluster::{Lane, Peer};

use super::handshake::{Credentials, Handshake};
use super::lookup::Lookup;
use crate::FileUse;

pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
const HANDSHAKES_MAX: usize = 256;
const REDIAL_MIN: Duration = Duration::from_millis(10);
pub(super) const REDIAL_MAX: Duration = Duration::from_millis(200);
/// A peer that keeps failing is mentioned this often.
const COMPLAINT_PERIOD: Duration = Duration::from_secs(30);

/// An authenticated connection, on its way to [`Links::adopt`](super::Links::adopt).
pub struct Established {
    pub(super) handshake: Handshake,
    /// Set if this node dialled. Dropping it makes the node dial again.
    pub(super) redial: Option<oneshot::Sender<()>>,
}

type Deliver = Box<dyn Fn(Established) + Send + Sync>;

pub(super) struct Connector {
    runtime: Handle,
    shared: Arc<Shared>,
    _stop: oneshot::Sender<()>,
}

struct Shared {
    credentials: Credentials,
    deliver: Deliver,
}

impl Connector {
    pub fn start(
        credentials: Credentials,
        listener: Option<std::net::TcpListener>,
        deliver: Deliver,
    ) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .thread_name("resolver")
            .enable_all()
            .build()?;
        let (stop, stopped) = oneshot::channel();
        let shared = Arc::new(Shared {
            credentials,
            deliver,
        });
        if let Some(listener) = listener {
            let _inside = runtime.enter();
            runtime.spawn(keep_accepting(
                Arc::clone(&shared),
                TcpListener::from_std(listener)?,
            ));
        }
        let connector = Self {
            runtime: runtime.handle().clone(),
            shared,
            _stop: stop,
        };
        std::thread::Builder::new()
            .name("connector".to_owned())
            .spawn(move || runtime.block_on(stopped))?;
        Ok(connector)
    }

    pub fn set_has_primary(&self, has_primary: bool) {
        (self.shared.credentials.has_primary).store(has_primary, Ordering::Relaxed);
    }

    /// Keeps both lanes to `peer` connected, until the result is dropped.
    pub fn dial(&self, peer: Peer, address: &str) -> JoinSet<()> {
        let mut tasks = JoinSet::new();
        let (shared, address) = (Arc::clone(&self.shared), address.to_owned());
        let task = async move {
            let lookup = Lookup::default();
            tokio::join!(
                lookup.keep_asking(|| async { Ok(lookup_host(&address).await?.collect()) }),
                keep_dialling(&shared, peer, Lane::Control, &address, &lookup),
                keep_dialling(&shared, peer, Lane::Bulk, &address, &lookup),
            );
        };
        tasks.spawn_on(task, &self.runtime);
        tasks
    }
}

async fn keep_dialling(shared: &Shared, peer: Peer, lane: Lane, address: &str, lookup: &Lookup) {
    let mut pause = REDIAL_MIN;
    let mut complaints = Complaints::default();
    loop {
        let dial = lookup.try_each(|address| in_time(shared.credentials.dial(peer, lane, address)));
        match dial.await.inspect_err(|_| lookup.doubt()) {
            Ok(proved) => {
                let (redial, broken) = oneshot::channel();
                (shared.deliver)(Established {
                    handshake: Handshake::Link(Box::new(proved)),
                    redial: Some(redial),
                });
                _ = broken.await;
                pause = REDIAL_MIN;
            }
            Err(error) if lane == Lane::Control && complaints.is_due(&error) => {
                tracing::warn!(%peer, address, %error, "cannot reach a peer");
            }
            Err(_) => pause = (2 * pause).min(REDIAL_MAX),
        }
        tokio::time::sleep(pause).await;
    }
}

async fn keep_accepting(shared: Arc<Shared>, listener: TcpListener) {
    let handshakes = Arc::new(Semaphore::new(HANDSHAKES_MAX));
    let complaints = Arc::new(std::sync::Mutex::new(Complaints::default()));
    loop {
        let permit = Arc::clone(&handshakes).acquire_owned().await;
        let (socket, from) = crate::accept(&listener).await;
        if !FileUse::Link.may_keep(&socket) {
            continue;
        }
        let (shared, complaints) = (Arc::clone(&shared), Arc::clone(&complaints));
        tokio::spawn(async move {
            match in_time(shared.credentials.accept(socket, from)).await {
                Ok(handshake) => (shared.deliver)(Established {
                    handshake,
                    redial: None,
                }),
                Err(error)
                    if complaints
                        .lock()
                        .is_ok_and(|mut complaints| complaints.is_due(&error)) =>
                {
                    tracing::warn!(%from, %error, "refused a link");
                }
                Err(_) => {}
            }
            drop(permit);
        });
    }
}

async fn in_time<T>(handshake: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await?
}

/// When each kind of error was last logged.
#[derive(Default)]
struct Complaints(Vec<(io::ErrorKind, Instant)>);

impl Complaints {
    fn is_due(&mut self, error: &io::Error) -> bool {
        self.0
            .retain(|(_, logged)| logged.elapsed() < COMPLAINT_PERIOD);
        let due = self.0.iter().all(|(kind, _)| *kind != error.kind());
        self.0.extend(due.then(|| (error.kind(), Instant::now())));
        due
    }
}
