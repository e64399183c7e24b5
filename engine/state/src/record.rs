//! The encoding of a record: a cause, then operations on rows, then a zero.

use crate::terms::Terms;
use crate::{Attachment, Session, WiderColumn};
use worldkeep_protocol::{CloseReason, Discard};
use worldkeep_schema::{
    CallId, Codec, DecodeError, IndexDef, Reader, RequestId, StreamId, TableDef, TableId,
    Timestamp, write_bytes, write_varint,
};

/// A record that the writer cannot have written after the ones before it. The world is left
/// half changed, and must be thrown away.
#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
pub enum RecordError {
    #[error("a record is malformed: {0}")]
    Malformed(#[from] DecodeError),
    #[error("a record does not fit the world: {0}")]
    Mismatch(String),
    #[error(transparent)]
    TooLarge(#[from] crate::NoRoom),
    #[error(transparent)]
    NewerFormat(#[from] worldkeep_schema::NewerFormat),
}

#[cold]
pub(crate) fn mismatch(problem: impl ToString) -> RecordError {
    RecordError::Mismatch(problem.to_string())
}

/// Why a record was written, and all that it changes apart from rows.
#[derive(Clone, Debug, PartialEq)]
pub enum Cause<'a> {
    /// The time at which the records that follow ran.
    Time(Timestamp),
    /// Uses up a stream's next sequence number. `outcome` is what [`write_kept`] wrote.
    ///
    /// [`write_kept`]: crate::write_kept
    Request {
        request: RequestId,
        acknowledged: u64,
        /// Set in format 1 only. Since then the outcome names its call.
        call: Option<CallId>,
        outcome: &'a [u8],
    },
    Timer(CallId),
    /// Issues a stream, or changes its session. The rows are those that a hook wrote.
    Session(Session),
    /// Uses up the next stream ID, as that of a new session on an old stream.
    SessionId,
    OpenRefused(Attachment, CloseReason),
    Acknowledge(StreamId, u64),
    Discard(StreamId, Discard),
    /// No client may resume from before this point, where the rows that were deleted still show.
    Purge,
    /// Later records may use what this level has brought.
    FormatLevel(u32),
    /// Drops an expired stream.
    Forget(StreamId),
    /// A part of a module or of a migration, which may be too large for one batch.
    Piece(&'a [u8]),
    /// The pieces so far are the next module.
    Stage,
    /// Drops the staged module, the pieces, and all that was prepared for it.
    Unstage,
    /// The staged module takes over, and the pieces since are its migration.
    Publish {
        request: RequestId,
        acknowledged: u64,
        outcome: &'a [u8],
    },
    /// A primary's first record. It also skips some stream IDs.
    Term(u64),
    /// The same without a skip, for a primary that knows that no other history goes on from here.
    UnbrokenTerm(u64),
    /// Begins a hidden table, which is to replace the one with this id at the publish.
    Draft(Box<TableDef>),
    /// One of the steps in which each node builds an index that the staged module adds.
    Index {
        table: TableId,
        index: Box<IndexDef>,
        steps_left: u32,
    },
    /// One of the steps in which each node measures the rows that the staged module widens.
    Survey {
        table: TableId,
        wider: Vec<WiderColumn>,
        steps_left: u32,
    },
}

/// With the last sequence number that it acknowledges, and its outcome.
type EndedRequest<'a> = (RequestId, u64, &'a [u8]);

const TIME: u8 = 1;
const REQUEST: u8 = 2;
const TIMER: u8 = 3;
const SESSION: u8 = 4;
const OPEN_REFUSED: u8 = 5;
const ACKNOWLEDGE: u8 = 6;
const FORGET: u8 = 7;
const PIECE: u8 = 8;
const STAGE: u8 = 9;
const UNSTAGE: u8 = 10;
const PUBLISH: u8 = 11;
const TERM: u8 = 16;
const UNBROKEN_TERM: u8 = 17;
const DRAFT: u8 = 20;
const INDEX: u8 = 21;
const DISCARD: u8 = 22;
const SESSION_ID: u8 = 23;
const SURVEY: u8 = 24;
const PURGE: u8 = 30;
const FORMAT_LEVEL: u8 = 31;
/// Plus the number of terms since the request's stream was issued.
const SHORT_REQUEST: u8 = 0x40;
const TAKES_OFFSET: u8 = 0x80;

impl<'a> Cause<'a> {
    #[inline(always)]
    pub(crate) fn write(&self, terms: &Terms, takes_offset: bool, out: &mut Vec<u8>) {
        let start = out.len();
        match self {
            Cause::Time(time) => (TIME, *time).encode(out),
            &Cause::Request {
                request,
                acknowledged,
                call: None,
                outcome,
            } => Self::write_request(terms, takes_offset, (request, acknowledged, outcome), out),
            &Cause::Request {
                request,
                acknowledged,
                call,
                outcome,
            } => {
                (REQUEST, call).encode(out);
                write_ending(request, acknowledged, outcome, out);
            }
            Cause::Timer(call) => (TIMER, *call).encode(out),
            Cause::Session(session) => (SESSION, *session).encode(out),
            Cause::OpenRefused(attachment, reason) => {
                (OPEN_REFUSED, *attachment).encode(out);
                reason.encode(out);
            }
            Cause::Acknowledge(stream, sequence) => (ACKNOWLEDGE, *stream, *sequence).encode(out),
            Cause::Discard(stream, discard) => {
                (DISCARD, *stream).encode(out);
                discard.encode(out);
            }
            Cause::Forget(stream) => (FORGET, *stream).encode(out),
            Cause::Piece(bytes) => {
                out.push(PIECE);
                write_bytes(out, bytes);
            }
            Cause::Term(term) => (TERM, *term).encode(out),
            Cause::UnbrokenTerm(term) => (UNBROKEN_TERM, *term).encode(out),
            Cause::Draft(def) => {
                out.push(DRAFT);
                def.encode(out);
            }
            Cause::Index {
                table,
                index,
                steps_left,
            } => {
                (INDEX, *table, *steps_left).encode(out);
                index.encode(out);
            }
            Cause::Survey {
                table,
                wider,
                steps_left,
            } => {
                (SURVEY, *table, *steps_left).encode(out);
                wider.encode(out);
            }
            Cause::SessionId => out.push(SESSION_ID),
            Cause::Stage => out.push(STAGE),
            Cause::Unstage => out.push(UNSTAGE),
            Cause::Purge => out.push(PURGE),
            Cause::FormatLevel(level) => (FORMAT_LEVEL, *level).encode(out),
            &Cause::Publish {
                request,
                acknowledged,
                outcome,
            } => {
                out.push(PUBLISH);
                write_ending(request, acknowledged, outcome, out);
            }
        }
        if takes_offset {
            out[start] |= TAKES_OFFSET;
        }
    }

    /// Writes a [`Cause::Request`] that names no call.
    #[inline(always)]
    pub(crate) fn write_request(
        terms: &Terms,
        takes_offset: bool,
        (mut request, acknowledged, outcome): EndedRequest<'_>,
        out: &mut Vec<u8>,
    ) {
        let offset_bit = u8::from(takes_offset) * TAKES_OFFSET;
        match terms.shorten(request.stream, SHORT_REQUEST.into()) {
            Some((terms_back, distance)) => {
                out.push((SHORT_REQUEST + terms_back as u8) | offset_bit);
                request.stream = StreamId(distance);
            }
            None => (REQUEST | offset_bit, None::<CallId>).encode(out),
        }
        write_ending(request, acknowledged, outcome, out);
    }

    /// Nearly every record is one, so those who read many take it apart from the other causes.
    #[inline(always)]
    pub(crate) fn is_short_request(record: &[u8]) -> bool {
        (record.first()).is_some_and(|header| header & SHORT_REQUEST != 0)
    }

    #[inline(always)]
    pub(crate) fn read_short_request(
        terms: &Terms,
        reader: &mut Reader<'a>,
    ) -> Result<(EndedRequest<'a>, bool), DecodeError> {
        let header = reader.byte()?;
        let (mut request, acknowledged, outcome) = read_ending(reader)?;
        let stream = terms.lengthen((header % SHORT_REQUEST).into(), request.stream.0);
        request.stream = stream.ok_or(DecodeError::BadInteger)?;
        Ok(((request, acknowledged, outcome), header & TAKES_OFFSET != 0))
    }

    /// Also returns whether the record takes an offset.
    pub(crate) fn read(
        terms: &Terms,
        reader: &mut Reader<'a>,
    ) -> Result<(Self, bool), DecodeError> {
        if Self::is_short_request(reader.rest()) {
            let ((request, acknowledged, outcome), takes_offset) =
                Self::read_short_request(terms, reader)?;
            let cause = Cause::Request {
                request,
                acknowledged,
                call: None,
                outcome,
            };
            return Ok((cause, takes_offset));
        }
        let header = reader.byte()?;
        let cause = match header & !TAKES_OFFSET {
            TIME => Cause::Time(Codec::decode(reader)?),
            REQUEST => {
                let call = Codec::decode(reader)?;
                let (request, acknowledged, outcome) = read_ending(reader)?;
                Cause::Request {
                    request,
                    acknowledged,
                    call,
                    outcome,
                }
            }
            TIMER => Cause::Timer(Codec::decode(reader)?),
            SESSION => Cause::Session(Codec::decode(reader)?),
            SESSION_ID => Cause::SessionId,
            OPEN_REFUSED => Cause::OpenRefused(Codec::decode(reader)?, Codec::decode(reader)?),
            ACKNOWLEDGE => Cause::Acknowledge(Codec::decode(reader)?, reader.varint()?),
            DISCARD => Cause::Discard(Codec::decode(reader)?, Codec::decode(reader)?),
            FORGET => Cause::Forget(Codec::decode(reader)?),
            PIECE => Cause::Piece(reader.bytes()?),
            TERM => Cause::Term(reader.varint()?),
            UNBROKEN_TERM => Cause::UnbrokenTerm(reader.varint()?),
            DRAFT => Cause::Draft(Box::new(Codec::decode(reader)?)),
            INDEX => Cause::Index {
                table: Codec::decode(reader)?,
                steps_left: Codec::decode(reader)?,
                index: Box::new(Codec::decode(reader)?),
            },
            SURVEY => Cause::Survey {
                table: Codec::decode(reader)?,
                steps_left: Codec::decode(reader)?,
                wider: Codec::decode(reader)?,
            },
            STAGE => Cause::Stage,
            UNSTAGE => Cause::Unstage,
            PURGE => Cause::Purge,
            FORMAT_LEVEL => Cause::FormatLevel(Codec::decode(reader)?),
            PUBLISH => {
                let (request, acknowledged, outcome) = read_ending(reader)?;
                Cause::Publish {
                    request,
                    acknowledged,
                    outcome,
                }
            }
            other => return Err(DecodeError::UnknownVariant(other.into())),
        };
        Ok((cause, header & TAKES_OFFSET != 0))
    }
}

#[inline(always)]
fn write_ending(request: RequestId, acknowledged: u64, outcome: &[u8], out: &mut Vec<u8>) {
    write_varint(out, request.stream.0);
    write_varint(out, request.sequence);
    write_varint(out, request.sequence - acknowledged);
    write_bytes(out, outcome);
}

#[inline(always)]
fn read_ending<'a>(reader: &mut Reader<'a>) -> Result<EndedRequest<'a>, DecodeError> {
    let request = RequestId {
        stream: StreamId(reader.varint()?),
        sequence: reader.varint()?,
    };
    let acknowledged = request.sequence.checked_sub(reader.varint()?);
    Ok((
        request,
        acknowledged.ok_or(DecodeError::BadInteger)?,
        reader.bytes()?,
    ))
}

/// An operation opens with a varint: its kind in the low bits, and above them a table or a length.
pub(crate) mod op {
    use worldkeep_schema::{DecodeError, Reader};

    pub(crate) const KIND_BITS: u32 = 3;
    pub(crate) const END: u64 = 0;
    pub(crate) const INSERT: u64 = 1;
    pub(crate) const UPDATE: u64 = 2;
    pub(crate) const DELETE: u64 = 3;
    pub(crate) const EVENT: u64 = 4;
    pub(crate) const TAG: u64 = 5;

    /// The kind, and what is above it.
    #[inline(always)]
    pub(crate) fn read(reader: &mut Reader<'_>) -> Result<(u64, u16), DecodeError> {
        let header = reader.varint()?;
        let argument = u16::try_from(header >> KIND_BITS).or(Err(DecodeError::BadInteger))?;
        Ok((header & ((1 << KIND_BITS) - 1), argument))
    }
}

#[inline]
pub(crate) fn write_op(kind: u64, table: TableId, out: &mut Vec<u8>) {
    write_varint(out, u64::from(table.0) << op::KIND_BITS | kind);
}
