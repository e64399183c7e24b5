//! Asks the game for a fresh token when a node has refused the one that the client holds.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};

pub(crate) type TokenSource = Arc<dyn Fn(TokenRequest) + Send + Sync>;

/// May be answered later, and from any thread. If it is dropped instead, the client stops.
#[derive(Debug)]
pub struct TokenRequest(Sender<String>);

impl TokenRequest {
    pub fn answer(self, token: impl Into<String>) {
        // The client may have gone, or been given a token in another way.
        _ = self.0.send(token.into());
    }
}

pub(crate) struct Renewal {
    source: Option<TokenSource>,
    /// Behind a mutex only so that a client can be shared between threads.
    awaited: Option<std::sync::Mutex<Receiver<String>>>,
    /// Set from a request until the next welcome, so that a refused answer is not asked for again.
    has_asked: bool,
}

pub(crate) enum Answer {
    Token(String),
    NotYet,
    Never,
}

impl Renewal {
    pub fn new(source: Option<TokenSource>) -> Self {
        Renewal {
            source,
            awaited: None,
            has_asked: false,
        }
    }

    /// Returns false if asking cannot help.
    pub fn ask(&mut self) -> bool {
        let Some(source) = self.source.as_ref().filter(|_| !self.has_asked) else {
            return false;
        };
        let (sender, receiver) = mpsc::channel();
        (self.awaited, self.has_asked) = (Some(receiver.into()), true);
        source(TokenRequest(sender));
        true
    }

    /// `None` if no request is open.
    pub fn answer(&mut self) -> Option<Answer> {
        let receiver = self
            .awaited
            .as_mut()?
            .get_mut()
            .expect("it is never locked");
        let answer = match receiver.try_recv() {
            Err(TryRecvError::Empty) => return Some(Answer::NotYet),
            Ok(token) if !token.is_empty() => Answer::Token(token),
            // An empty token would make the player a new guest.
            Ok(_) | Err(TryRecvError::Disconnected) => Answer::Never,
        };
        self.awaited = None;
        Some(answer)
    }

    pub fn start_afresh(&mut self) {
        (self.awaited, self.has_asked) = (None, false);
    }
}
