//! What a client stores to carry on in another process. The TypeScript SDK writes the same bytes.

use worldkeep_protocol::HistoryMark;
use worldkeep_schema::{
    CallId, Codec, DecodeError, Reader, RequestId, StreamId, Timestamp, Type, WorldId,
};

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
    /// A hash of the stream's player, or 0. Saves of earlier releases lack this and `left_streams`.
    pub owner: u32,
    pub left_streams: Vec<LeftStream>,
}

/// A stream that was left at a switch of players with a call on its way. That call can still run.
/// So when its player returns, the client connects to the stream once more, which shuts the old
/// connection out, and then leaves it.
#[derive(Clone, Copy, Debug, Codec, Eq, PartialEq)]
pub struct LeftStream {
    pub world: WorldId,
    pub stream: StreamId,
    /// As [`Saved::owner`].
    pub owner: u32,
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

#[derive(Clone, Debug, PartialEq)]
pub struct SavedCall {
    pub name: String,
    /// The types of the arguments, the value and the error.
    pub signature: (Type, Type, Type),
    pub arguments: Vec<u8>,
    /// The id that it asks for, and the types of that version's value and error. This and the
    /// later fields come at the end of a save, and those of earlier releases lack them.
    pub version: Option<(CallId, Type, Type)>,
    pub expires: Option<Timestamp>,
    /// These two are as in a [`Request`](worldkeep_protocol::Request). SDKs of earlier releases refuse
    /// a save that has them, since they would misread the result of a call that floats.
    pub counted_ms: u64,
    pub floats: bool,
}

impl Codec for SavedCall {
    fn encode(&self, out: &mut Vec<u8>) {
        self.name.encode(out);
        self.signature.encode(out);
        self.arguments.encode(out);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (name, signature, arguments) = Codec::decode(reader)?;
        Ok(SavedCall {
            name,
            signature,
            arguments,
            version: None,
            expires: None,
            counted_ms: 0,
            floats: false,
        })
    }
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
    /// Its node's limit on calls kept it from an ID. It is cancelled, and finishes as `Overloaded`.
    ReportOverloaded,
}

impl Codec for Saved {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(SIGNATURE);
        (self.world, self.stream, self.settled).encode(out);
        self.history.encode(out);
        self.requests.encode(out);
        for call in self.requests.iter().flat_map(|request| &request.call) {
            call.version.encode(out);
            call.expires.encode(out);
        }
        self.owner.encode(out);
        self.left_streams.encode(out);
        let calls = self.requests.iter().flat_map(|request| &request.call);
        Vec::from_iter(calls.map(|call| (call.counted_ms, call.floats))).encode(out);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let has_signature = reader.rest().starts_with(SIGNATURE);
        if has_signature {
            reader.take(SIGNATURE.len())?;
        }
        let (world, stream, settled) = Codec::decode(reader)?;
        let (history, mut requests): (_, Vec<SavedRequest>) = match has_signature {
            true => Codec::decode(reader)?,
            false => {
                let requests = Vec::decode(reader)?.into_iter().map(from_first_release);
                (None, requests.collect())
            }
        };
        if has_signature && !reader.is_empty() {
            for call in requests.iter_mut().flat_map(|request| &mut request.call) {
                (call.version, call.expires) = Codec::decode(reader)?;
            }
        }
        let (owner, left_streams) = match has_signature && !reader.is_empty() {
            true => Codec::decode(reader)?,
            false => Default::default(),
        };
        if has_signature && !reader.is_empty() {
            let calls = Vec::from_iter(requests.iter_mut().flat_map(|request| &mut request.call));
            if reader.length()? != calls.len() {
                return Err(DecodeError::BadInteger);
            }
            for call in calls {
                (call.counted_ms, call.floats) = Codec::decode(reader)?;
            }
        }
        Ok(Saved {
            world,
            stream,
            settled,
            history,
            requests,
            owner,
            left_streams,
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
