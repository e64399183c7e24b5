//! A session while it serves one HTTP request. A caller who hangs up ends that request at any
//! point, and the session must find its way back to the pool from there.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use tokio::runtime::Handle;

use super::HttpError;
use super::session::{HttpSession, Wait};
use crate::node::Node;

pub(super) struct BorrowedSession {
    session: Option<HttpSession>,
    way_back: Option<WayBack>,
    /// It was opened for this request. That is a commit, so this node has all from before the request.
    pub is_fresh: bool,
}

pub(super) struct WayBack {
    pub node: Arc<Node>,
    pub token: String,
    pub put: Box<dyn FnOnce(HttpSession) + Send + Sync>,
}

impl BorrowedSession {
    pub fn new(session: HttpSession, way_back: Option<WayBack>, is_fresh: bool) -> Self {
        Self {
            session: Some(session),
            way_back,
            is_fresh,
        }
    }

    /// From now on, dropping it ends the session and gives its stream up.
    pub fn stay_out(&mut self) {
        self.way_back = None;
        self.if_unused = None;
    }

    pub fn into_session(mut self) -> HttpSession {
        self.session.take().expect("it is taken only at the end")
    }
}

impl Deref for BorrowedSession {
    type Target = HttpSession;

    fn deref(&self) -> &HttpSession {
        self.session.as_ref().expect("it is taken only at the end")
    }
}

impl DerefMut for BorrowedSession {
    fn deref_mut(&mut self) -> &mut HttpSession {
        self.session.as_mut().expect("it is taken only at the end")
    }
}

impl Drop for BorrowedSession {
    fn drop(&mut self) {
        let Some((session, way_back)) = self.session.take().zip(self.way_back.take()) else {
            return;
        };
        match session.last_wait {
            Wait::Ended => (way_back.put)(session),
            // Its caller has been told an ID to repeat or cancel, which no other request may get.
            Wait::Failed => {}
            // The stream becomes a spare, which takes no commit.
            Wait::Unfinished if session.next_sequence == 1 => {}
            Wait::Unfinished => {
                if let Ok(runtime) = Handle::try_current() {
                    runtime.spawn(way_back.finish(session));
                }
            }
        }
    }
}

impl WayBack {
    async fn finish(self, mut session: HttpSession) -> Result<(), HttpError> {
        if session.awaits_outcome() {
            session.await_outcomes().await?;
        } else {
            // Only the session's end stops a read, whose answer would pass for the next one's.
            let stream = session.stream;
            drop(session);
            session = HttpSession::open(&self.node, &self.token, Some(stream)).await?;
        }
        (self.put)(session);
        Ok(())
    }
}
