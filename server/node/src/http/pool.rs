//! Keeps sessions open between HTTP requests. An administrator's next request then needs no commit
//! to open one, and a player's takes over the same stream.
//!
//! A stream stays in the world for an hour after its session. So those that have served only reads
//! are remembered, and a reader who comes back, or hangs up, does not leave one behind each time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use worldkeep_budget::Share;
use worldkeep_schema::{Identity, StreamId};
use worldkeep_state::{Input, is_early_stream};

use super::HttpError;
use super::borrowed_session::{BorrowedSession, WayBack};
use super::extract::Caller;
use super::session::HttpSession;
use crate::connection_sizes::SESSION_BYTES;
use crate::node::Node;
use crate::threads::visit;

/// Well below the silence after which a client is dropped.
const IDLE_TIME_MAX: Duration = Duration::from_secs(60);
const IDLE_SESSIONS_MAX: usize = 4096;
/// They take no more than this part of the memory for connections.
const IDLE_MEMORY_PART: usize = 4;
/// Below the time for which the world keeps a stream.
const SPARE_TIME_MAX: Duration = Duration::from_secs(50 * 60);
const SPARE_STREAMS_MAX: usize = 1 << 18;
const SWEEP_PERIOD: Duration = Duration::from_secs(5);

/// A session is only ever reused for the same identity and rights. The stream is set if the caller
/// numbers its requests, and then serves no request without an ID.
type SessionKey = (Identity, bool, Option<StreamId>);

pub(super) struct SessionPool {
    node: Arc<Node>,
    idle: Arc<Mutex<Idle>>,
    spares: Spares,
}

/// Streams that have no session and whose IDs no caller knows, with when each session ended.
#[derive(Clone, Default)]
struct Spares(Arc<Mutex<BTreeMap<(SessionKey, StreamId), Instant>>>);

impl Spares {
    fn all(&self) -> MutexGuard<'_, BTreeMap<(SessionKey, StreamId), Instant>> {
        self.0.lock().expect("a panic ends the process")
    }

    fn put(&self, key: SessionKey, stream: StreamId) {
        let mut all = self.all();
        if all.len() < SPARE_STREAMS_MAX {
            all.insert((key, stream), Instant::now());
        }
    }

    fn take(&self, key: SessionKey) -> Option<StreamId> {
        let (mut all, of_key) = (self.all(), (key, StreamId(0))..=(key, StreamId(u64::MAX)));
        let ((_, stream), _) = all.extract_if(of_key, |_, _| true).next()?;
        Some(stream)
    }
}

#[derive(Default)]
struct Idle {
    /// Numbered in the order in which they fell idle.
    sessions: BTreeMap<u64, (SessionKey, HttpSession, Instant)>,
    numbers: BTreeSet<(SessionKey, u64)>,
    last_number: u64,
}

impl Idle {
    /// In a full pool it takes the place of the one that has been idle longest, so that a crowd of
    /// visitors cannot keep a busy caller out.
    fn insert(&mut self, key: SessionKey, session: HttpSession, memory: &Share) {
        self.last_number += 1;
        let number = self.last_number;
        self.sessions.insert(number, (key, session, Instant::now()));
        self.numbers.insert((key, number));
        let fitting = memory.bytes_max() / IDLE_MEMORY_PART / SESSION_BYTES;
        while self.sessions.len() > IDLE_SESSIONS_MAX.min(fitting)
            && let Some(&oldest) = self.sessions.keys().next()
        {
            self.remove(oldest);
        }
    }

    fn remove(&mut self, number: u64) -> Option<HttpSession> {
        let (key, session, _) = self.sessions.remove(&number)?;
        self.numbers.remove(&(key, number));
        Some(session)
    }
}

impl SessionPool {
    pub fn new(node: &Arc<Node>) -> Self {
        Self {
            node: Arc::clone(node),
            idle: Arc::default(),
            spares: Spares::default(),
        }
    }

    /// A session on `stream`, or on any stream that the caller does not number itself.
    pub async fn take(
        &self,
        caller: &Caller,
        stream: Option<StreamId>,
    ) -> Result<BorrowedSession, HttpError> {
        self.take_if(caller, stream, |_| true).await
    }

    /// A call may read claims, so its session must have been opened with the caller's very token.
    pub async fn take_for_call(
        &self,
        caller: &Caller,
        stream: Option<StreamId>,
    ) -> Result<BorrowedSession, HttpError> {
        (self.take_if(caller, stream, |idle| idle.token == caller.token)).await
    }

    /// An idle session that does not fit is opened again, on its stream.
    async fn take_if(
        &self,
        caller: &Caller,
        stream: Option<StreamId>,
        fits: impl Fn(&HttpSession) -> bool,
    ) -> Result<BorrowedSession, HttpError> {
        let key = key(caller, stream);
        let mut idle = std::iter::from_fn(|| self.take_idle(key))
            // A draining node is about to close it, perhaps with a request under way.
            .find_map(|mut session| {
                (session.catch_up() && !self.node.is_draining()).then_some(session)
            });
        match idle {
            Some(session) if caller.principal.admin && fits(&session) => Ok(BorrowedSession::new(
                session,
                self.way_back(caller, key),
                false,
            )),
            // Only opening a session runs the connect hook, which may have banned its player since.
            Some(ref mut session) => {
                session.if_unused = None;
                let is_unused = session.next_sequence == 1;
                self.open(caller, key, Some(session.stream), is_unused)
                    .await
            }
            None if stream.is_some() => self.open(caller, key, stream, false).await,
            None => match self.open(caller, key, self.spares.take(key), true).await {
                Err(error) if error.status == StatusCode::GONE => {
                    self.open(caller, key, None, true).await
                }
                opened => opened,
            },
        }
    }

    /// It goes on if the caller leaves, since only its end tells which stream the world has issued.
    async fn open(
        &self,
        caller: &Caller,
        key: SessionKey,
        stream: Option<StreamId>,
        is_unused: bool,
    ) -> Result<BorrowedSession, HttpError> {
        let (node, token) = (Arc::clone(&self.node), caller.token.clone());
        let spares = key.2.is_none().then(|| self.spares.clone());
        let unused = spares.clone().filter(|_| is_unused);
        let way_back = self.way_back(caller, key);
        let opening = tokio::spawn(async move {
            let opened = HttpSession::open(&node, &token, stream).await;
            // The world still has the stream of a caller who was turned away.
            if let (Err(error), Some(spares), Some(stream)) = (&opened, &unused, stream)
                && error.status != StatusCode::GONE
            {
                spares.put(key, stream);
            }
            let mut session = opened?;
            session.if_unused = spares.map(|spares| Box::new(move |it| spares.put(key, it)) as _);
            Ok(BorrowedSession::new(session, way_back, true))
        });
        opening.await.expect("a panic ends the process")
    }

    /// Takes a stream that the caller numbers over afresh, through the primary.
    pub async fn reopen(
        &self,
        caller: &Caller,
        stream: StreamId,
    ) -> Result<BorrowedSession, HttpError> {
        let stream = Some(stream);
        self.open(caller, key(caller, stream), stream, false).await
    }

    /// A stream that the caller numbers needs none, since the next request names it.
    fn way_back(&self, caller: &Caller, key: SessionKey) -> Option<WayBack> {
        let (idle, memory) = (
            Arc::clone(&self.idle),
            self.node.load_budget.connections.clone(),
        );
        key.2.is_none().then(|| WayBack {
            node: Arc::clone(&self.node),
            token: caller.token.clone(),
            put: Box::new(move |session| lock(&idle).insert(key, session, &memory)),
        })
    }

    /// A session for a request whose caller gave no ID, and will be told one.
    pub async fn take_unique(&self, caller: &Caller) -> Result<BorrowedSession, HttpError> {
        match self.take_for_call(caller, None).await? {
            mut session if is_early_stream(session.stream) => {
                session.stay_out();
                self.open_unique(caller).await
            }
            session => Ok(session),
        }
    }

    /// A new stream whose ID a world that is founded in this one's place will not issue. HTTP names
    /// no world, so the caller could not tell the two apart.
    pub async fn open_unique(&self, caller: &Caller) -> Result<BorrowedSession, HttpError> {
        let mut tries_left = 2;
        loop {
            let is_early = visit(&self.node.router.committed, |committed| {
                (committed.world()).is_some_and(|world| is_early_stream(world.next_stream()))
            });
            if is_early.await {
                self.node.router.send_to_writer(&Input::SkipStreams);
            }
            let mut session = self.open(caller, key(caller, None), None, true).await?;
            // The input may have been lost, or else the skip is a short one, which is as good.
            if !is_early_stream(session.stream) || tries_left == 0 {
                return Ok(session);
            }
            session.stay_out();
            tries_left -= 1;
        }
    }

    /// Only for a session with nothing under way.
    pub fn put(&self, caller: &Caller, stream: Option<StreamId>, mut session: BorrowedSession) {
        if stream.is_some() {
            // The caller knows its IDs.
            session.stay_out();
        }
        self.idle().insert(
            key(caller, stream),
            session.into_session(),
            &self.node.load_budget.connections,
        );
    }

    pub async fn keep_sweeping(&self) {
        loop {
            tokio::time::sleep(SWEEP_PERIOD).await;
            (self.spares.all()).retain(|_, since| since.elapsed() < SPARE_TIME_MAX);
            let idle = &mut *self.idle();
            idle.sessions.retain(|_, (_, session, since)| {
                session.catch_up() && since.elapsed() < IDLE_TIME_MAX
            });
            (idle.numbers).retain(|(_, number)| idle.sessions.contains_key(number));
        }
    }

    fn take_idle(&self, key: SessionKey) -> Option<HttpSession> {
        let mut idle = self.idle();
        let &(_, latest) = idle.numbers.range((key, 0)..=(key, u64::MAX)).next_back()?;
        idle.remove(latest)
    }

    fn idle(&self) -> MutexGuard<'_, Idle> {
        lock(&self.idle)
    }
}

fn lock(idle: &Mutex<Idle>) -> MutexGuard<'_, Idle> {
    idle.lock().expect("a panic ends the process")
}

fn key(caller: &Caller, stream: Option<StreamId>) -> SessionKey {
    (caller.principal.identity, caller.principal.admin, stream)
}
