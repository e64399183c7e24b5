//! What a world keeps of a stream's session beyond its [`Session`](crate::Session), in two of the
//! engine's tables. Most streams of HTTP requests have no row in either.

use crate::system::{SESSION_DETAILS, SESSION_STREAMS};
use crate::timers::stored;
use crate::{Attachment, Cause, Transaction, World};
use worldkeep_schema::{Codec, StreamId};

#[derive(Clone, Debug, Default, Codec, Eq, PartialEq)]
pub struct SessionDetails {
    /// `None` for a stream's first session, whose ID is the stream's.
    pub id: Option<u64>,
    /// When the latest of the stream's clients signed in, in microseconds. It grows with each.
    pub signed_in_at: u64,
    pub absence: Absence,
    /// A digest of the claims that the connect hook has passed, unless there were none.
    pub passed_claims: Option<[u8; 16]>,
    /// Those of the latest clients of this session.
    pub sign_in_ids: Vec<u32>,
    /// The last time that game logic ended a session of this stream.
    pub ending: Option<Ending>,
}

/// Why a stream's client is not online, though it has not left.
#[derive(Clone, Copy, Debug, Default, Codec, Eq, PartialEq)]
pub enum Absence {
    #[default]
    None,
    /// Its session ended because it stayed away.
    TimedOut,
    /// Its session was opened without the presence that it asked for.
    AwaitsHook,
    /// Such a session has ended, so that its client comes back for the hook. Game logic may still end it.
    SentForHook,
}

impl SessionDetails {
    pub fn has_timed_out(&self) -> bool {
        matches!(self.absence, Absence::TimedOut | Absence::SentForHook)
    }

    pub fn awaits_hook(&self) -> bool {
        self.absence == Absence::AwaitsHook
    }
}

#[derive(Clone, Debug, Codec, Eq, PartialEq)]
pub struct Ending {
    pub reason: String,
    /// Those of its clients, which may not come back even once another session has started.
    pub sign_in_ids: Vec<u32>,
    /// The stream's at that time. It marks all of its clients that have had a Welcome, however many.
    pub signed_in_at: u64,
    /// Whether no session has started since.
    pub is_latest: bool,
    /// The first connection that the reason was sent to. It may not have arrived.
    pub sent_to: Option<Attachment>,
}

impl World {
    pub fn session_details(&self, stream: StreamId) -> SessionDetails {
        let row = self.known_table(SESSION_DETAILS).get(&stream.to_bytes());
        let details = row.map(stored::<(u64, Vec<u8>)>);
        (details.and_then(|(_, details)| Codec::from_bytes(&details).ok())).unwrap_or_default()
    }

    /// That of the stream's latest session. Later sessions have higher ones.
    pub fn session_id(&self, stream: StreamId) -> u64 {
        self.session_details(stream).id.unwrap_or(stream.0)
    }

    /// `None` if its stream has had another session since.
    pub(crate) fn stream_of_session(&self, id: u64) -> Option<StreamId> {
        let row = self.known_table(SESSION_STREAMS).get(&id.to_bytes());
        let stream = StreamId(row.map_or(id, |row| stored::<(u64, u64)>(row).1));
        (self.session_id(stream) == id).then_some(stream)
    }
}

impl Transaction<'_> {
    /// In a record that takes no offset. A new ID must be that of [`World::next_stream`].
    pub fn record_session_details(
        mut self,
        stream: StreamId,
        details: &SessionDetails,
        out: &mut Vec<u8>,
    ) {
        const FITS: &str = "a few small rows fit in a transaction";
        let mut cause = Cause::Time(self.world().time());
        let old_id = self.world().session_details(stream).id;
        if old_id != details.id {
            if let Some(id) = old_id {
                (self.remove_row(SESSION_STREAMS, &id.to_bytes())).expect(FITS);
            }
            if let Some(id) = details.id {
                assert_eq!(id, self.world().next_stream().0);
                (self.put_row(SESSION_STREAMS, &(id, stream).to_bytes(), None)).expect(FITS);
                cause = Cause::SessionId;
            }
        }
        if *details == SessionDetails::default() {
            (self.remove_row(SESSION_DETAILS, &stream.to_bytes())).expect(FITS);
        } else {
            let row = (stream, details.to_bytes()).to_bytes();
            self.put_row(SESSION_DETAILS, &row, None).expect(FITS);
        }
        self.record(&cause, out);
    }
}
