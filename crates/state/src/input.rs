//! What sessions send to the writer, and what comes back to them through the log.
//!
//! Inputs travel encoded, back to back. Any of them may be lost, repeated or late, so a node sends
//! each again until its receipt has committed.

use std::time::Duration;
use worldkeep_protocol::{Action, CloseReason};
use worldkeep_schema::{
    CallId, Codec, DecodeError, Identity, Outcome, Reader, RequestId, StreamId, write_bytes,
};

/// One connection to one run of one node. Never reused.
#[derive(Clone, Copy, Debug, Codec, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct Attachment {
    pub node_boot: u64,
    pub connection: u64,
}

#[derive(Clone, Debug, Codec, PartialEq)]
pub enum Input {
    /// Runs only if `sequence` is the stream's next and `epoch` its current one.
    Request {
        stream: StreamId,
        epoch: u64,
        sequence: u64,
        acknowledged: u64,
        /// Kept with the outcome.
        mark: u64,
        action: Action,
    },
    /// Issues a stream, or attaches the owner's under a new epoch. A repeat changes nothing.
    Open {
        attachment: Attachment,
        identity: Identity,
        admin: bool,
        presence: bool,
        stream: Option<StreamId>,
    },
    /// Frees the outcomes up to this sequence number. It has no receipt.
    Acknowledge {
        stream: StreamId,
        epoch: u64,
        acknowledged: u64,
    },
    /// Ends the session: at once if `clean`, else after the grace period.
    Detach {
        stream: StreamId,
        epoch: u64,
        clean: bool,
    },
    /// Renews the lease on all of a node's sessions. It is not logged.
    Alive { node_boot: u64 },
    /// How long a node took to apply some records that held a job's step. It is not logged.
    StepCost(Duration),
    /// Ends the hold on a restored world. A node sends it until its committed state shows that.
    OpenWorld,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Receipt {
    Outcome {
        request: RequestId,
        outcome: Outcome,
    },
    /// May repeat. A late copy of an `Open` can attach a connection that is gone; its node must
    /// then detach it.
    Opened {
        attachment: Attachment,
        stream: StreamId,
        epoch: u64,
        next_sequence: u64,
    },
    OpenRefused {
        attachment: Attachment,
        reason: CloseReason,
    },
    /// May repeat, and also comes unasked when a node's lease has run out.
    Detached { stream: StreamId, epoch: u64 },
}

/// An [`Input::Request`] for a call, with the same encoding, that borrows its arguments.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct CallInput<'a> {
    pub stream: StreamId,
    pub epoch: u64,
    pub sequence: u64,
    pub acknowledged: u64,
    pub mark: u64,
    pub call: CallId,
    pub arguments: &'a [u8],
}

const REQUEST_VARIANT: u8 = 0;
const CALL_VARIANT: u8 = 0;

impl<'a> CallInput<'a> {
    /// `None` if the input is of another kind. The reader is then left somewhere inside it.
    #[inline(always)]
    pub fn read(reader: &mut Reader<'a>) -> Result<Option<Self>, DecodeError> {
        if reader.byte()? != REQUEST_VARIANT {
            return Ok(None);
        }
        let (stream, epoch, sequence, acknowledged) = Codec::decode(reader)?;
        let mark = reader.varint()?;
        if reader.byte()? != CALL_VARIANT {
            return Ok(None);
        }
        let (call, arguments) = (CallId::decode(reader)?, reader.bytes()?);
        Ok(Some(CallInput {
            stream,
            epoch,
            sequence,
            acknowledged,
            mark,
            call,
            arguments,
        }))
    }

    #[inline]
    pub fn encode(&self, out: &mut Vec<u8>) {
        (
            REQUEST_VARIANT,
            self.stream,
            self.epoch,
            self.sequence,
            self.acknowledged,
        )
            .encode(out);
        (self.mark, CALL_VARIANT, self.call).encode(out);
        write_bytes(out, self.arguments);
    }
}
