//! What a client stores to carry on in another process. The TypeScript SDK writes the same bytes.

use worldkeep_protocol::HistoryMark;
use worldkeep_schema::{Codec, DecodeError, Reader, RequestId, StreamId, Type, WorldId};

/// Stands where a save of release 0.1.0 has its world's ID.
const SIGNATURE: &[u8; 16] = b"worldkeep save 2";

/// A stream and its unsettled requests, to carry on with in another process. Store it with
/// [`Codec::to_bytes`], beside the token of the identity that it belongs to.
#[derive(Clone, Debug, PartialEq)]
pub struct Saved {
    pub world: WorldId,
    /// 0 if the client had no stream.
    pub stream: StreamId,
    /// The program has seen the outcomes of all requests up to this one.
    pub settled: u64,
    /// The latest that the client had seen.
    pub history: Option<HistoryMark>,
    /// In sequence. A restored client gives them the tickets 1, 2, 3 and so on.
    pub requests: Vec<SavedRequest>,
}

#[derive(Clone, Debug, Codec, PartialEq)]
pub struct SavedRequest {
    /// 0 if it had no number yet.
    pub sequence: u64,
    pub label: u64,
    /// `None` for a publish, which is cancelled unless it has run.
    pub call: Option<SavedCall>,
    /// Tells its outcome from that of another request with the same number. Release 0.1.0 saved
    /// none, which is 0 here.
    pub mark: u64,
    pub intent: Intent,
}

#[derive(Clone, Debug, Codec, PartialEq)]
pub struct SavedCall {
    pub name: String,
    /// The types of the arguments, the value and the error.
    pub signature: (Type, Type, Type),
    pub arguments: Vec<u8>,
}

/// What is to become of a request that has no outcome yet.
#[derive(Clone, Copy, Debug, Codec, Eq, PartialEq)]
pub enum Intent {
    Run,
    Cancel,
    /// It may have run under another ID, as when it was saved before it had one. It is cancelled,
    /// which keeps its place among the calls, and finishes as unknown.
    ReportUnknown,
    /// The same for one that had this ID on a stream that is gone. It finishes under that ID.
    ReportUnknownAs(RequestId),
}

impl Codec for Saved {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(SIGNATURE);
        (self.world, self.stream, self.settled).encode(out);
        self.history.encode(out);
        self.requests.encode(out);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let has_signature = reader.rest().starts_with(SIGNATURE);
        if has_signature {
            reader.take(SIGNATURE.len())?;
        }
        let (world, stream, settled) = Codec::decode(reader)?;
        let (history, requests) = match has_signature {
            true => Codec::decode(reader)?,
            false => {
                let requests = Vec::decode(reader)?.into_iter().map(from_first_release);
                (None, requests.collect())
            }
        };
        Ok(Saved {
            world,
            stream,
            settled,
            history,
            requests,
        })
    }
}

fn from_first_release((sequence, label, call): (u64, u64, Option<SavedCall>)) -> SavedRequest {
    SavedRequest {
        sequence,
        label,
        call,
        mark: 0,
        intent: Intent::Run,
    }
}
