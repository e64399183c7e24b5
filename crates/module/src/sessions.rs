//! A player's sessions, and the claims of the token with which one signs in.

use crate::Context;
use crate::abi::{Op, SessionId, Subject};
use crate::declare::decode;
use worldkeep_schema::{Codec, Identity, write_bytes};

impl Context<'_> {
    pub fn is_online(&self, identity: Identity) -> bool {
        self.ask(Op::IsOnline, Subject::default(), &identity)
    }

    /// The session that made this call, or that this hook runs for. A timer has none.
    pub fn session(&self) -> Option<SessionId> {
        self.request(Op::Session, Subject::default(), |_| (), |_, it| decode(it))
    }

    /// The sessions that keep a player online, oldest first, without [this one](Context::session).
    pub fn other_sessions(&self, player: Identity) -> Vec<SessionId> {
        let write = |out: &mut Vec<u8>| player.encode(out);
        self.request(Op::OtherSessions, Subject::default(), write, |_, it| {
            decode(it)
        })
    }

    /// Disconnects all of a player's clients with this reason, as soon as this call has committed.
    /// They do not reconnect by themselves. To keep the player out, refuse them in the connect hook.
    pub fn end_sessions(&self, player: Identity, reason: &str) {
        self.end(Op::EndSessions, player, reason);
    }

    /// As [`end_sessions`](Context::end_sessions), for one. It does nothing if that has ended.
    pub fn end_session(&self, session: SessionId, reason: &str) {
        self.end(Op::EndSession, session, reason);
    }

    fn end(&self, op: Op, whom: impl Codec, reason: &str) {
        let write = |out: &mut Vec<u8>| {
            whom.encode(out);
            write_bytes(out, reason.as_bytes());
        };
        self.request(op, Subject::default(), write, |_, _| ());
    }

    /// A claim of the token with which this session last connected: its text if it is a string, and
    /// otherwise its JSON. A timer has none, and the `disconnect` hook fails if it asks.
    pub fn claim(&self, name: &str) -> Option<String> {
        if self.claims.is_empty() {
            let write = |out: &mut Vec<u8>| out.extend(name.bytes());
            let read =
                |count, text: &[u8]| (count > 0).then(|| String::from_utf8_lossy(text).into());
            return self.request(Op::Claim, Subject::default(), write, read);
        }
        let mut claims = decode::<Vec<(String, String)>>(self.claims).into_iter();
        claims.find_map(|(each, value)| (each == name).then_some(value))
    }
}
