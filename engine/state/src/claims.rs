//! The claims of sessions' tokens, for their calls.
//!
//! They may be addresses and names, so they are never logged or imaged. The primary keeps those that it
//! has heard, and asks a session's node for any others.

use crate::{Attachment, SessionStatus, Transaction, World};
use hashbrown::HashMap;
use worldkeep_schema::{Codec, Reader, StreamId};

/// Past this all are forgotten, and asked for again as they are needed.
const BYTES_MAX: usize = 64 << 20;

#[derive(Debug, Default)]
pub struct SessionClaims {
    /// Encoded, with the connection whose token had them.
    by_stream: HashMap<StreamId, (Attachment, Box<[u8]>)>,
    bytes: usize,
    /// None are kept until a call has asked for one.
    are_used: bool,
    were_missed: bool,
}

impl SessionClaims {
    #[inline]
    pub fn forget(&mut self, stream: StreamId) {
        self.bytes -= self.by_stream.remove(&stream).map_or(0, |it| it.1.len());
    }

    /// Whether a call has lacked its session's since the last time.
    pub fn take_miss(&mut self) -> bool {
        std::mem::take(&mut self.were_missed)
    }
}

impl World {
    #[inline]
    pub fn claims(&mut self) -> &mut SessionClaims {
        &mut self.claims
    }

    pub fn hear_claims(&mut self, attachment: Attachment, claims: &Vec<(String, String)>) {
        let stream = self
            .claims
            .are_used
            .then(|| self.stream_attached_as(attachment));
        let session = stream.flatten().map(|stream| *stream.session());
        let Some(session) = session.filter(|session| session.status == SessionStatus::Attached)
        else {
            return;
        };
        let (all, encoded) = (&mut self.claims, claims.to_bytes());
        all.forget(session.stream);
        if all.bytes > BYTES_MAX {
            (all.by_stream, all.bytes) = Default::default();
        }
        all.bytes += encoded.len();
        (all.by_stream).insert(session.stream, (attachment, encoded.into()));
    }
}

impl Transaction<'_> {
    /// The outer `None` means that the claims of [`Transaction::session`] must be asked for.
    pub fn claim(&mut self, name: &[u8]) -> Option<Option<&[u8]>> {
        let Some(stream) = self.session else {
            return Some(None);
        };
        let current = self.world.stream(stream).map(|it| it.session().attachment);
        let all = &mut self.world.claims;
        let known = all
            .by_stream
            .get(&stream)
            .filter(|it| Some(it.0) == current);
        (all.are_used, all.were_missed) = (true, known.is_none());
        let mut claims = Reader::new(&known?.1);
        claims.varint().expect("their number");
        let mut claims = std::iter::from_fn(|| claims.bytes().ok().zip(claims.bytes().ok()));
        Some(claims.find(|claim| claim.0 == name).map(|claim| claim.1))
    }
}
