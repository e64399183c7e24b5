//! The client's stream of requests.
//!
//! A request keeps its sequence number from the moment that it may have been sent, and is sent
//! again under that number until its outcome arrives, so it runs at most once. Numbers are given
//! out only after a node has said where the stream stands: a save may be older than the stream.

use crate::catalog::{Catalog, Target};
use crate::{Finished, Reason, Ticket};
use std::collections::VecDeque;
use worldkeep_protocol::{Action, Publish, Request, Resume, Welcome};
use worldkeep_schema::limits::REQUESTS_IN_FLIGHT_MAX;
use worldkeep_schema::{
    CallId, Codec, Offset, Outcome, Refusal, RequestId, StreamId, Type, WorldId,
};

/// No module has this call, so the world refuses it, and that refusal is the request's fence.
const NO_SUCH_CALL: CallId = CallId(u32::MAX);

/// A stream and its unsettled requests, to carry on with in another process. Store it with
/// [`Codec::to_bytes`], beside the token of the identity that it belongs to.
#[derive(Clone, Debug, Codec, PartialEq)]
pub struct Saved {
    pub world: WorldId,
    pub stream: StreamId,
    /// The program has seen the outcomes of all requests up to this one.
    pub settled: u64,
    /// In sequence. A restored client gives them the tickets 1, 2, 3 and so on.
    pub requests: Vec<SavedRequest>,
}

#[derive(Clone, Debug, Codec, PartialEq)]
pub struct SavedRequest {
    pub sequence: u64,
    pub label: u64,
    /// `None` for a cancelled call or a publish, which is cancelled unless it has run.
    pub call: Option<SavedCall>,
}

#[derive(Clone, Debug, Codec, PartialEq)]
pub struct SavedCall {
    pub name: String,
    /// The types of the arguments, the value and the error.
    pub signature: (Type, Type, Type),
    pub arguments: Vec<u8>,
}

pub(crate) enum Work {
    Call { target: Target, arguments: Vec<u8> },
    Publish(Box<Publish>),
    Cancelled,
}

struct Pending {
    ticket: Ticket,
    label: u64,
    sequence: Option<u64>,
    may_have_run: bool,
    work: Work,
}

#[derive(Default)]
pub(crate) struct Calls {
    stream: Option<(WorldId, StreamId)>,
    /// Known once a node has welcomed this process on the stream.
    next_sequence: Option<u64>,
    pending: VecDeque<Pending>,
    /// How many of `pending` need no sending on this connection.
    sent: usize,
    /// Every outcome up to here has been reported.
    settled: u64,
    /// What the world may forget. It follows `settled`, unless the program moves it by hand.
    acknowledged: u64,
    manual_acknowledge: bool,
    /// The outcome that this connection brings next.
    expected: u64,
}

impl Calls {
    pub fn new(saved: Option<Saved>, manual_acknowledge: bool) -> Self {
        let mut calls = Calls {
            manual_acknowledge,
            ..Calls::default()
        };
        if let Some(saved) = saved {
            calls.stream = Some((saved.world, saved.stream));
            (calls.settled, calls.acknowledged) = (saved.settled, saved.settled);
            let requests = saved.requests.into_iter().zip(1..);
            calls.pending = requests.map(Pending::restore).collect();
        }
        calls
    }

    pub fn len(&self) -> usize {
        self.pending.len()
    }

    pub fn stream(&self) -> Option<(WorldId, StreamId)> {
        self.stream
    }

    pub fn acknowledged(&self) -> u64 {
        self.acknowledged
    }

    pub fn acknowledge(&mut self) {
        self.acknowledged = self.settled;
    }

    pub fn push(&mut self, ticket: Ticket, label: u64, work: Work) {
        let sequence = self.next_sequence.as_mut().map(take_number);
        let may_have_run = false;
        self.pending.push_back(Pending {
            ticket,
            label,
            sequence,
            may_have_run,
            work,
        });
    }

    fn position(&self, ticket: Ticket) -> Option<usize> {
        self.pending
            .binary_search_by_key(&ticket, |call| call.ticket)
            .ok()
    }

    pub fn request_id(&self, ticket: Ticket) -> Option<RequestId> {
        let sequence = self.pending[self.position(ticket)?].sequence?;
        Some(RequestId {
            stream: self.stream?.1,
            sequence,
        })
    }

    pub fn cancel(&mut self, ticket: Ticket) -> bool {
        let position = self.position(ticket);
        position
            .inspect(|&at| self.pending[at].work = Work::Cancelled)
            .is_some()
    }

    pub fn save(&self) -> Option<Saved> {
        let (world, stream) = self.next_sequence.and(self.stream)?;
        let requests = self
            .pending
            .iter()
            .map(Pending::save)
            .collect::<Option<_>>()?;
        Some(Saved {
            world,
            stream,
            settled: self.settled,
            requests,
        })
    }

    /// For a new connection's Hello.
    pub fn resume(&self, offset: Option<Offset>) -> Option<Resume> {
        let acknowledged = self.acknowledged;
        let resume = |(world, stream)| Resume {
            world,
            stream,
            acknowledged,
            offset,
        };
        self.stream.map(resume)
    }

    /// Returns the requests whose outcomes were acknowledged after the save that they came from.
    pub fn welcomed(&mut self, welcome: &Welcome) -> Result<Vec<Finished>, Reason> {
        let stream = (welcome.world, welcome.stream);
        let settled = self.settled.max(welcome.acknowledged);
        if *self.stream.get_or_insert(stream) != stream || welcome.next_sequence <= settled {
            let problem = "the Welcome is for another stream, or has forgotten outcomes";
            return Err(Reason::Protocol(problem.into()));
        }
        self.settled = settled;
        self.acknowledged = self.acknowledged.max(welcome.acknowledged);
        self.expected = welcome.acknowledged + 1;
        let lost = self.lose_while(|call| call.sequence.is_some_and(|number| number <= settled));

        let highest = self.pending.iter().rev().find_map(|call| call.sequence);
        let mut next = welcome.next_sequence.max(highest.unwrap_or(0) + 1);
        for call in &mut self.pending {
            call.sequence.get_or_insert_with(|| take_number(&mut next));
        }
        self.next_sequence = Some(next);
        let has_outcome = |call: &Pending| call.sequence < Some(welcome.next_sequence);
        self.sent = self.pending.partition_point(has_outcome);
        Ok(lost)
    }

    /// The next request that the window has room for.
    pub fn next_request(&mut self, catalog: Option<&Catalog>) -> Option<Request> {
        let call = self.pending.get_mut(self.sent)?;
        let sequence = call.sequence?;
        if sequence > self.acknowledged + REQUESTS_IN_FLIGHT_MAX {
            return None;
        }
        self.sent += 1;
        call.may_have_run = true;
        let action = match &call.work {
            Work::Call { target, arguments } => Action::Call {
                call: (catalog.and_then(|catalog| catalog.resolve(target))).unwrap_or(NO_SUCH_CALL),
                arguments: arguments.clone(),
            },
            Work::Publish(publish) => Action::Publish(Publish::clone(publish)),
            Work::Cancelled => Action::Refuse(Refusal::Cancelled),
        };
        Some(Request {
            sequence,
            acknowledged: self.acknowledged,
            action,
        })
    }

    pub fn expected(&self) -> u64 {
        self.expected
    }

    /// Returns `None` for a repeat, and for a request that an earlier process made after its save.
    pub fn settle(&mut self, sequence: u64, outcome: Outcome) -> Result<Option<Finished>, Reason> {
        let was_sent = match self.pending.get(self.sent) {
            Some(unsent) => Some(sequence) < unsent.sequence,
            None => Some(sequence) < self.next_sequence,
        };
        if sequence != self.expected || !was_sent {
            return Err(Reason::Protocol(format!(
                "outcome {sequence} is out of turn"
            )));
        }
        self.expected += 1;
        self.settled = self.settled.max(sequence);
        if !self.manual_acknowledge {
            self.acknowledge();
        }
        let Some(call) = self
            .pending
            .pop_front_if(|call| call.sequence == Some(sequence))
        else {
            return Ok(None);
        };
        self.sent -= 1;
        Ok(self.finish(call, Some(outcome)))
    }

    /// Gives the stream up. Returns the requests that may have run; the rest wait for a new one.
    pub fn lose_stream(&mut self) -> Vec<Finished> {
        let lost = self.lose_while(|call| call.may_have_run);
        let mut pending = std::mem::take(&mut self.pending);
        pending.iter_mut().for_each(|call| call.sequence = None);
        *self = Calls {
            pending,
            ..Calls::new(None, self.manual_acknowledge)
        };
        lost
    }

    fn lose_while(&mut self, is_lost: impl Fn(&Pending) -> bool) -> Vec<Finished> {
        let mut lost = Vec::new();
        while let Some(call) = self.pending.pop_front_if(|call| is_lost(call)) {
            lost.extend(self.finish(call, None));
        }
        lost
    }

    fn finish(&self, call: Pending, outcome: Option<Outcome>) -> Option<Finished> {
        let request = RequestId {
            stream: self.stream?.1,
            sequence: call.sequence?,
        };
        Some(Finished {
            ticket: call.ticket,
            label: call.label,
            request,
            outcome,
        })
    }
}

fn take_number(next: &mut u64) -> u64 {
    std::mem::replace(next, *next + 1)
}

impl Pending {
    fn save(&self) -> Option<SavedRequest> {
        let call = match &self.work {
            Work::Call { target, arguments } => Some(SavedCall {
                name: target.name().into(),
                signature: target.signature().into(),
                arguments: arguments.clone(),
            }),
            Work::Publish(_) | Work::Cancelled => None,
        };
        Some(SavedRequest {
            sequence: self.sequence?,
            label: self.label,
            call,
        })
    }

    fn restore((saved, ticket): (SavedRequest, u64)) -> Self {
        let work = saved.call.map_or(Work::Cancelled, |call| Work::Call {
            target: Target::Named(Box::new((call.name, call.signature.into()))),
            arguments: call.arguments,
        });
        Pending {
            ticket: Ticket(ticket),
            label: saved.label,
            sequence: Some(saved.sequence),
            may_have_run: true,
            work,
        }
    }
}
