//! What a client tells its program.

use crate::cache::{DynamicTable, decode_rows};
use crate::catalog::{Answer, Target};
use crate::{CallError, Changes, DynamicRow, LookedUp, Reason};
use std::borrow::Cow;
use std::sync::Arc;
use worldkeep_protocol::{QueryError, QueryId, Rows, TableShape};
use worldkeep_schema::{
    Call, CallDef, Codec, DecodeError, Offset, Outcome, RequestId, Row, Timestamp, Type,
};

/// Matches an answer to what was asked. It means nothing outside its client.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct Ticket(pub u64);

#[derive(Debug)]
pub enum Event<'a> {
    /// The cache has changed, and already shows all of it.
    Update(Update<'a>),
    /// Comes once for every call, in the order of the calls, and never before the call's changes.
    Finished(&'a Finished),
    /// A node has welcomed the client. `Resumed` or a snapshot follows.
    Connected { node: usize },
    /// The cache stands, and the transactions that it missed follow.
    Resumed,
    /// The cache's offset moved on, with no change to its rows.
    Progress(Offset),
    /// The world's schema has arrived or changed.
    Schema,
    /// A change of queries was refused. With no ticket, a standing query cannot be served for now,
    /// and the cache has lost its rows. They come back with [`Cause::Restored`].
    QueryRefused {
        ticket: Option<Ticket>,
        error: &'a QueryError,
    },
    /// The answer to a one-off query.
    Rows {
        ticket: Ticket,
        rows: &'a Result<QueryRows, QueryError>,
    },
    /// The answer to a look-up.
    Found { ticket: Ticket, found: &'a LookedUp },
    /// A connection, or an attempt at one, has ended. The client tries again by itself.
    Disconnected { node: usize, reason: &'a Reason },
    /// The client has stopped for good, unless it is told to reconnect.
    Stopped(&'a Reason),
    /// This many events came during blocking requests or after a handler's panic, beyond those that
    /// could be kept for this poll. The cache shows them all, so read it afresh.
    Missed(u64),
}

/// One whole step of the cache from an offset to the same or a later one.
#[derive(Debug)]
pub struct Update<'a> {
    pub cause: Cause,
    pub offset: Offset,
    /// When the transaction ran, or the world's time at the offset, in whole milliseconds.
    pub time: Timestamp,
    /// What the game's logic attached to the transaction.
    pub tag: &'a [u8],
    /// Net changes to the union of all queries: at most one for each row.
    pub changes: &'a Changes,
    /// Set if this transaction is the client's own call. One replayed after a reconnect is not
    /// marked, so rely on [`Event::Finished`].
    pub call: Option<&'a Finished>,
    /// Set on a snapshot that may not have all the events since the last update, as after a long
    /// time away. Also set when a query on events takes effect after a lost connection, and a call
    /// that was made after it may have run already, or if an event has a variant that its row type lacks.
    pub lacks_events: bool,
    /// Its size before the node packed it.
    pub bytes: usize,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Cause {
    Transaction,
    /// The cache was replaced. The changes are the difference from what it held.
    Snapshot,
    /// A change of queries took effect. If it was asked for before a snapshot, its rows may have
    /// come with the snapshot.
    Queries(Ticket),
    /// A suspended query can be served again, and these are its rows.
    Restored(QueryId),
}

/// How a call or a publish ended.
#[derive(Clone, Debug, PartialEq)]
pub struct Finished {
    pub ticket: Ticket,
    /// The program's own number for the call, or 0.
    pub label: u64,
    /// `0-0` for a call that was refused in a pause, or saved before it had an ID.
    pub request: RequestId,
    /// `None` if `id_taken`, or if it cannot be known, as when the client was away for too long.
    /// In that case the call may have run.
    pub outcome: Option<Outcome>,
    /// See [`CallError::IdTaken`].
    pub id_taken: bool,
    /// The call as it was made, perhaps by an earlier version of the program.
    pub(crate) target: Option<Target>,
}

impl Finished {
    /// Where the call committed, if it did.
    pub fn offset(&self) -> Option<Offset> {
        match self.outcome {
            Some(Outcome::Committed { offset, .. }) => Some(offset),
            _ => None,
        }
    }

    /// The outcome in the types of `C`, which must be the call that was made. If it was another, or was
    /// made with types that `C` does not fit, its value or error is [`CallError::Undecodable`].
    pub fn result<C: Call>(&self) -> Result<C::Value, CallError<C::Error>> {
        self.decode_with(|answer| self.target.as_ref()?.result_for::<C>(answer))
    }

    /// The call's name. A publish has none.
    pub fn name(&self) -> Option<&str> {
        self.target.as_ref().map(Target::name)
    }

    /// As [`Finished::name`], but a saved call that a publish has renamed has its new name.
    pub fn present_name(&self) -> Option<&str> {
        self.target.as_ref().map(Target::present_name)
    }

    /// The value or the error, encoded in the types of `call` or else in those that it was made with.
    /// `None` if there is none, or it does not fit.
    pub fn described_result(&self, call: Option<&Arc<CallDef>>) -> Option<(Vec<u8>, Type)> {
        let answer = Answer::of(self.outcome.as_ref()?)?;
        let Some(target) = &self.target else {
            return Some((answer.bytes.into(), Type::String));
        };
        let described = call.cloned().map(Target::described);
        let reader = described.as_ref().unwrap_or(target);
        let bytes = target.read_as(reader, answer)?;
        Some((bytes, answer.type_in(reader.own_signature())))
    }

    #[cfg(feature = "net")]
    pub(crate) fn decode<V: Codec, E: Codec>(&self) -> Result<V, CallError<E>> {
        self.decode_with(|answer| Some(answer.bytes.into()))
    }

    fn decode_with<'a, V: Codec, E: Codec>(
        &'a self,
        convert: impl Fn(Answer<'a>) -> Option<Cow<'a, [u8]>>,
    ) -> Result<V, CallError<E>> {
        let read = |outcome| {
            let bytes = Answer::of(outcome).and_then(&convert);
            bytes.ok_or(CallError::Undecodable(DecodeError::OtherType))
        };
        match self.outcome.as_ref() {
            Some(outcome @ Outcome::Committed { .. }) => {
                V::from_bytes(&read(outcome)?).map_err(CallError::Undecodable)
            }
            Some(outcome @ Outcome::Rejected(_)) => {
                let error = E::from_bytes(&read(outcome)?);
                Err(error.map_or_else(CallError::Undecodable, CallError::Rejected))
            }
            Some(Outcome::Failed(message)) => Err(CallError::Failed(message.clone())),
            Some(Outcome::Refused(refusal)) => Err(CallError::Refused(refusal.clone())),
            None if self.id_taken => Err(CallError::IdTaken(self.request)),
            None => Err(CallError::Unknown(self.request)),
        }
    }
}

/// A one-off query's result, in the query's order if it has one.
#[derive(Clone, Debug, PartialEq)]
pub struct QueryRows {
    pub offset: Offset,
    pub shape: TableShape,
    pub rows: Vec<DynamicRow>,
}

impl QueryRows {
    pub(crate) fn read(rows: Rows) -> Result<Self, Reason> {
        Ok(QueryRows {
            offset: rows.offset,
            rows: DynamicTable::new(rows.shape.clone())?.read_all(rows.count, &rows.rows)?,
            shape: rows.shape,
        })
    }

    /// `None` unless the query is a `COUNT(*)`.
    pub fn count(&self) -> Option<u64> {
        self.rows.first()?.as_count()
    }

    /// The rows as `R`, matching columns by name.
    pub fn decode<R: Row>(&self) -> Result<Vec<R>, Reason> {
        decode_rows(&self.shape, &self.rows)
    }
}
