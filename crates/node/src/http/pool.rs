//! Keeps sessions open between HTTP requests, since opening one costs a commit.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use worldkeep_schema::{Identity, StreamId};

use super::HttpError;
use super::extract::Caller;
use super::session::Session;
use crate::node::Node;

/// Well below the silence after which a client is dropped.
const IDLE_TIME_MAX: Duration = Duration::from_secs(60);
const IDLE_SESSIONS_MAX: usize = 4096;
const SWEEP_PERIOD: Duration = Duration::from_secs(5);

/// A session is only ever reused for the same identity and rights. The stream is set if the caller
/// numbers its requests, and then serves no request without an ID.
type Key = (Identity, bool, Option<StreamId>);

pub(super) struct Pool {
    node: Arc<Node>,
    idle: Mutex<Idle>,
}

#[derive(Default)]
struct Idle {
    sessions: HashMap<Key, Vec<(Session, Instant)>>,
    count: usize,
}

impl Pool {
    pub fn new(node: &Arc<Node>) -> Self {
        Self {
            node: Arc::clone(node),
            idle: Mutex::default(),
        }
    }

    /// A session on `stream`, or on any stream that the caller does not number itself.
    pub async fn take(
        &self,
        caller: &Caller,
        stream: Option<StreamId>,
    ) -> Result<Session, HttpError> {
        while let Some(mut session) = self.take_idle(key(caller, stream)) {
            // A draining node is about to close it, perhaps with a request under way.
            if session.catch_up() && !self.node.is_draining() {
                return Ok(session);
            }
        }
        Session::open(&self.node, &caller.token, stream).await
    }

    /// Only for a session with nothing under way.
    pub fn put(&self, caller: &Caller, stream: Option<StreamId>, session: Session) {
        let mut idle = self.idle();
        if idle.count < IDLE_SESSIONS_MAX {
            idle.count += 1;
            idle.sessions
                .entry(key(caller, stream))
                .or_default()
                .push((session, Instant::now()));
        }
    }

    pub async fn keep_sweeping(&self) {
        loop {
            tokio::time::sleep(SWEEP_PERIOD).await;
            let mut idle = self.idle();
            idle.sessions.retain(|_, sessions| {
                sessions.retain_mut(|(session, since)| {
                    session.catch_up() && since.elapsed() < IDLE_TIME_MAX
                });
                !sessions.is_empty()
            });
            idle.count = idle.sessions.values().map(Vec::len).sum();
        }
    }

    fn take_idle(&self, key: Key) -> Option<Session> {
        let mut idle = self.idle();
        let (session, _) = idle.sessions.get_mut(&key)?.pop()?;
        idle.count -= 1;
        Some(session)
    }

    fn idle(&self) -> MutexGuard<'_, Idle> {
        self.idle.lock().expect("a panic ends the process")
    }
}

fn key(caller: &Caller, stream: Option<StreamId>) -> Key {
    (caller.principal.identity, caller.principal.admin, stream)
}
