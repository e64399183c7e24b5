//! A batch of inputs on its way to the writer, with those of its calls that have been decoded.

use crate::calls::RequestTicket;
use bytes::Bytes;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use worldkeep_schema::{CallId, Codec, DecodeError, Reader, Schema, StreamId, Timestamp};
use worldkeep_state::{CallInput, Input, Prefetcher, World};

/// Encoded [`Input`]s, from the [`Intake`](crate::Intake) or as they are.
#[derive(Debug)]
pub struct Inputs {
    bytes: Bytes,
    /// In order. Other inputs may lie between them, and calls that have not been decoded behind them.
    calls: Vec<ReadCall>,
    /// What the calls were checked against.
    schema: Option<Arc<Schema>>,
    share: Option<ReadAheadShare>,
    /// So many bytes and calls have been taken.
    taken: (usize, usize),
}

/// A call, without its bytes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReadCall {
    pub(crate) ticket: RequestTicket,
    /// The end of time, if it does not expire.
    pub(crate) expires: Timestamp,
    pub(crate) seed: Option<[u8; 8]>,
    pub(crate) id: CallId,
    pub(crate) weight: u8,
    pub(crate) floats: bool,
    pub(crate) fingerprint: u32,
    /// Whether its batch's schema lets anyone make it, with these arguments.
    pub(crate) is_open_to_all: bool,
    /// Places in its batch.
    start: u32,
    arguments: (u32, u32),
    end: u32,
}

/// Counts toward a sum of bytes until it is dropped.
#[derive(Debug)]
pub(crate) struct ReadAheadShare(Arc<AtomicUsize>, usize);

#[derive(Clone, Copy)]
pub(crate) struct Call<'a> {
    read: &'a ReadCall,
    pub(crate) arguments: &'a [u8],
    schema: Option<&'a Arc<Schema>>,
}

/// An input whose turn has come.
pub(crate) enum ReadInput<'a> {
    Call(Call<'a>),
    Other(Box<Input>),
}

/// Inputs that were read and are to be read again. Their calls stay decoded and checked.
#[derive(Default)]
pub(crate) struct KeptInputs {
    bytes: Vec<u8>,
    calls: Vec<ReadCall>,
}

impl KeptInputs {
    #[inline]
    pub(crate) fn push_call(&mut self, call: &Call<'_>, encoded: &[u8], world: &World) {
        let moved = |place: u32| place - call.start + self.bytes.len() as u32;
        self.calls.push(ReadCall {
            is_open_to_all: call.is_open_to_all_in(world),
            start: moved(call.start),
            arguments: (moved(call.read.arguments.0), moved(call.read.arguments.1)),
            end: moved(call.end),
            ..*call.read
        });
        self.bytes.extend_from_slice(encoded);
    }

    pub(crate) fn push_other(&mut self, encoded: &[u8]) {
        self.bytes.extend_from_slice(encoded);
    }

    /// The world must still have the schema that it had for each call.
    pub(crate) fn into_inputs(self, world: &World) -> Inputs {
        Inputs {
            calls: self.calls,
            schema: Some(world.schema().clone()),
            ..self.bytes.into()
        }
    }
}

impl ReadCall {
    /// Returns its arguments too. `end` is where in their batch the reader's bytes end. For anything but a
    /// call it returns `None`, and leaves the reader somewhere inside that.
    #[inline(always)]
    pub(crate) fn read<'a>(reader: &mut Reader<'a>, end: usize) -> Option<(Self, &'a [u8])> {
        let rest = reader.rest();
        let call = CallInput::read(reader).ok()??;
        let start = end - rest.len();
        let arguments = start + (call.arguments.as_ptr().addr() - rest.as_ptr().addr());
        let read = ReadCall {
            ticket: RequestTicket::of_call(&call),
            expires: call.expires.unwrap_or(Timestamp(i64::MAX)),
            seed: None,
            id: call.call,
            weight: call.weight,
            floats: call.floats,
            fingerprint: call.fingerprint,
            is_open_to_all: false,
            start: start as u32,
            arguments: (arguments as u32, (arguments + call.arguments.len()) as u32),
            end: (end - reader.rest().len()) as u32,
        };
        Some((read, call.arguments))
    }

    #[inline]
    pub(crate) fn stream(&self) -> StreamId {
        self.ticket.request.stream
    }

    /// The same call of another version, which has not been checked.
    pub(crate) fn converted(&self, id: CallId) -> Self {
        ReadCall { id, ..*self }
    }
}

impl ReadAheadShare {
    pub(crate) fn take(sum: &Arc<AtomicUsize>, bytes: usize) -> Self {
        sum.fetch_add(bytes, Relaxed);
        ReadAheadShare(sum.clone(), bytes)
    }
}

impl Drop for ReadAheadShare {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

impl<'a> Call<'a> {
    pub(crate) fn new(read: &'a ReadCall, arguments: &'a [u8]) -> Self {
        let schema = None;
        Call {
            read,
            arguments,
            schema,
        }
    }

    /// Whether the intake has found that anyone may make it in this world, with these arguments.
    #[inline]
    pub(crate) fn is_open_to_all_in(&self, world: &World) -> bool {
        self.read.is_open_to_all && (self.schema).is_some_and(|it| Arc::ptr_eq(it, world.schema()))
    }
}

impl std::ops::Deref for Call<'_> {
    type Target = ReadCall;

    #[inline(always)]
    fn deref(&self) -> &ReadCall {
        self.read
    }
}

impl From<Bytes> for Inputs {
    fn from(bytes: Bytes) -> Self {
        assert!(u32::try_from(bytes.len()).is_ok(), "no message is so long");
        Inputs {
            bytes,
            calls: Vec::new(),
            schema: None,
            share: None,
            taken: (0, 0),
        }
    }
}

impl From<Vec<u8>> for Inputs {
    fn from(bytes: Vec<u8>) -> Self {
        Bytes::from(bytes).into()
    }
}

impl Inputs {
    /// Those that have not been taken.
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.bytes[self.taken.0..]
    }

    pub(crate) fn set_calls(
        &mut self,
        calls: Vec<ReadCall>,
        schema: Option<Arc<Schema>>,
        share: ReadAheadShare,
    ) {
        (self.calls, self.schema, self.share) = (calls, schema, Some(share));
    }

    /// The decoded calls that have not been taken.
    #[inline]
    pub(crate) fn calls(&self) -> impl Iterator<Item = Call<'_>> {
        self.calls[self.taken.1..].iter().map(|it| self.call(it))
    }

    #[inline(always)]
    fn call<'a>(&'a self, read: &'a ReadCall) -> Call<'a> {
        Call {
            read,
            arguments: &self.bytes[read.arguments.0 as usize..read.arguments.1 as usize],
            schema: self.schema.as_ref(),
        }
    }

    /// Whether the next input is a call. If that has not been decoded, this decodes it and some that follow.
    #[inline(always)]
    pub(crate) fn decode_if_call(&mut self) -> bool {
        match self.calls.get(self.taken.1) {
            Some(call) => call.start as usize == self.taken.0,
            None => self.decode_calls(),
        }
    }

    #[inline(never)]
    fn decode_calls(&mut self) -> bool {
        let (mut reader, end) = (Reader::new(&self.bytes[self.taken.0..]), self.bytes.len());
        let calls = std::iter::from_fn(|| Some(ReadCall::read(&mut reader, end)?.0));
        self.calls.clear();
        self.calls.extend(calls.take(Prefetcher::GROUP));
        self.taken.1 = 0;
        !self.calls.is_empty()
    }

    /// The next input and its bytes, for which [`Inputs::decode_if_call`] has returned `true`.
    #[inline(always)]
    pub(crate) fn take_call(&mut self) -> (Call<'_>, &[u8]) {
        let read = &self.calls[self.taken.1];
        self.taken = (read.end as usize, self.taken.1 + 1);
        let encoded = &self.bytes[read.start as usize..read.end as usize];
        (self.call(read), encoded)
    }

    /// The same after `false`. After an error none are left.
    #[inline(never)]
    pub(crate) fn take_other(&mut self) -> Result<(Box<Input>, &[u8]), DecodeError> {
        let rest = &self.bytes[self.taken.0..];
        let mut reader = Reader::new(rest);
        let input = Input::decode(&mut reader).inspect_err(|_| {
            self.taken = (self.bytes.len(), self.calls.len());
        })?;
        self.taken.0 = self.bytes.len() - reader.rest().len();
        Ok((Box::new(input), reader.read_since(rest)))
    }
}
