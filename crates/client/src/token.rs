//! Whose a token is, and how the game is asked for a fresh one when a node has refused it.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use serde_json::value::RawValue;
use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};

/// A node makes an identity of a token's issuer and subject alone, but says nothing of a token that
/// it refuses or has yet to see. So the client reads the two claims itself.
pub(crate) fn is_same_player(left: &str, right: &str) -> bool {
    left == right || player_of(left).is_some_and(|player| Some(player) == player_of(right))
}

/// Stands for a token's player in a save, which must not hold the token. It is FNV-1a, over UTF-16.
pub(crate) fn player_hash(token: &str) -> u32 {
    let player = player_of(token).unwrap_or_else(|| token.into());
    (player.encode_utf16()).fold(0x811c_9dc5, |hash, unit| {
        (hash ^ u32::from(unit)).wrapping_mul(0x0100_0193)
    })
}

/// The other claims stay unread, since they may hold what no `Value` can.
fn player_of(token: &str) -> Option<String> {
    let json = BASE64_URL_SAFE_NO_PAD
        .decode(token.split('.').nth(1)?)
        .ok()?;
    let json = String::from_utf8_lossy(&json);
    let claims: BTreeMap<String, &RawValue> = serde_json::from_str(&json).ok()?;
    let text = |name| serde_json::from_str::<String>(claims.get(name)?.get()).ok();
    let (issuer, subject) = (text("iss")?, text("sub")?);
    // Google names itself in two ways, and a node takes them for one.
    let scheme = if issuer == "accounts.google.com" {
        "https://"
    } else {
        ""
    };
    Some(format!("{scheme}{issuer}\0{subject}"))
}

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
    /// Set from a request until its answer has been tried, so that one which is refused at once is
    /// not asked for again.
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
        // A panic drops the request, which stops the client.
        _ = catch_unwind(AssertUnwindSafe(|| source(TokenRequest(sender))));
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

    /// The game has given a token in another way, so a late answer must not replace it.
    pub fn stop_waiting(&mut self) {
        self.awaited = None;
    }

    pub fn start_afresh(&mut self) {
        (self.awaited, self.has_asked) = (None, false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_meaning_of_the_issuer_and_the_subject_counts() {
        let token = |claims: &[u8]| format!("h.{}.s", BASE64_URL_SAFE_NO_PAD.encode(claims));
        let plain = token(br#"{"iss":"https://accounts.google.com","sub":"a+b"}"#);
        let odd = br#"{"sub":"a\u002Bb","n":"\ud83d","x":1e999,"iss":"accounts.google.com","y":""#;
        assert!(is_same_player(
            &plain,
            &token(&[odd, &b"\xff\"}"[..]].concat())
        ));
        assert!(!is_same_player(
            &plain,
            &token(br#"{"iss":"accounts.google.com","sub":"a"}"#)
        ));
    }
}
