//! Events that came while a blocking request waited or after a handler panicked, kept for the
//! program's next poll.

use crate::{Cause, Changes, Client, Event, Finished, LookedUp, QueryRows, Reason, Ticket, Update};
use std::collections::{BTreeSet, VecDeque};
use worldkeep_protocol::QueryError;
use worldkeep_schema::{Offset, Timestamp};

/// A program may wait for requests and never poll, so what is kept for it must be bounded. The
/// bytes are those on the wire, and leave room for the largest snapshot.
const EVENTS_MAX: usize = 1 << 16;
const BYTES_MAX: usize = worldkeep_protocol::FRAME_BYTES_MAX;
/// How many finished calls can still be waited for.
pub(crate) const FINISHED_MAX: usize = 4096;

#[derive(Default)]
pub(crate) struct HeldEvents {
    /// Each with its size.
    events: VecDeque<(Held, usize)>,
    bytes: usize,
    /// How many came after `events`, and found no room.
    missed: u64,
    /// The latest outcomes among those, and any that the world keeps until the program has had them.
    /// They follow [`Event::Missed`], and do not count as missed.
    late: VecDeque<Finished>,
    /// The calls in `events` and `late` whose outcomes are still to be handed over.
    finished: BTreeSet<Ticket>,
}

/// An [`Event`] that owns its parts.
enum Held {
    Update {
        cause: Cause,
        offset: Offset,
        time: Timestamp,
        tag: Vec<u8>,
        changes: Changes,
        call: Option<Finished>,
        lacks_events: bool,
    },
    Finished(Finished),
    QueryRefused(Option<Ticket>, QueryError),
    Rows(Ticket, Result<QueryRows, QueryError>),
    Found(Ticket, LookedUp),
    Disconnected(usize, Reason),
    Stopped(Reason),
    Connected(usize),
    Resumed,
    Progress(Offset),
    Schema,
}

impl HeldEvents {
    pub fn is_empty(&self) -> bool {
        self.events.is_empty() && !self.has_overflowed()
    }

    fn has_overflowed(&self) -> bool {
        self.missed > 0 || !self.late.is_empty()
    }

    pub fn push(&mut self, client: &mut Client, event: Event<'_>) {
        if self.has_overflowed() || self.events.len() >= EVENTS_MAX || self.bytes >= BYTES_MAX {
            match event {
                Event::Finished(call) => self.push_late(client, call),
                Event::Missed(count) => self.missed += count,
                _ => self.missed += 1,
            }
            return;
        }
        let mut bytes = 0;
        let held = match event {
            Event::Update(update) => {
                bytes = update.bytes;
                Held::Update {
                    cause: update.cause,
                    offset: update.offset,
                    time: update.time,
                    tag: update.tag.to_vec(),
                    changes: update.changes.clone(),
                    call: update.call.cloned(),
                    lacks_events: update.lacks_events,
                }
            }
            Event::Finished(finished) => {
                self.finished.insert(finished.ticket);
                Held::Finished(finished.clone())
            }
            Event::QueryRefused { ticket, error } => Held::QueryRefused(ticket, error.clone()),
            Event::Rows { ticket, rows } => Held::Rows(ticket, rows.clone()),
            Event::Found { ticket, found } => Held::Found(ticket, found.clone()),
            Event::Disconnected { node, reason } => Held::Disconnected(node, reason.clone()),
            Event::Stopped(reason) => Held::Stopped(reason.clone()),
            Event::Connected { node } => Held::Connected(node),
            Event::Resumed => Held::Resumed,
            Event::Progress(offset) => Held::Progress(offset),
            Event::Schema => Held::Schema,
            // A blocking request has taken over the events that followed a panic.
            Event::Missed(count) => return self.missed += count,
        };
        self.bytes += bytes;
        self.events.push_back((held, bytes));
    }

    fn push_late(&mut self, client: &mut Client, call: &Finished) {
        self.finished.insert(call.ticket);
        self.late.push_back(call.clone());
        let may_go = |oldest: &mut Finished| !client.unseen().contains(oldest.ticket);
        if self.late.len() > FINISHED_MAX
            && let Some(oldest) = self.late.pop_front_if(may_go)
        {
            self.finished.remove(&oldest.ticket);
            self.missed += 1;
        }
    }

    #[cfg(feature = "net")]
    pub fn has_outcome(&self, call: Ticket) -> bool {
        self.finished.contains(&call)
    }

    /// The program has had this call's outcome in another way.
    #[cfg(feature = "net")]
    pub fn withdraw(&mut self, call: Ticket) {
        self.finished.remove(&call);
        self.late.retain(|late| late.ticket != call);
    }

    /// Hands the oldest over, unless it was withdrawn. There must be one.
    pub fn deliver(&mut self, client: &mut Client, handler: &mut impl crate::Handler) {
        let Some((held, bytes)) = self.events.pop_front() else {
            let late = self.late.drain(..);
            (self.events).extend(late.map(|call| (Held::Finished(call), 0)));
            if self.missed > 0 {
                handler(client, Event::Missed(std::mem::take(&mut self.missed)));
            }
            return;
        };
        self.bytes -= bytes;
        let event = match held {
            Held::Update {
                cause,
                offset,
                time,
                ref tag,
                ref changes,
                ref call,
                lacks_events,
            } => Event::Update(Update {
                cause,
                offset,
                time,
                tag,
                changes,
                call: call.as_ref(),
                lacks_events,
                bytes,
            }),
            Held::Finished(ref finished) => match self.finished.remove(&finished.ticket) {
                true => {
                    client.unseen().reporting(finished.ticket);
                    Event::Finished(finished)
                }
                false => return,
            },
            Held::QueryRefused(ticket, ref error) => Event::QueryRefused { ticket, error },
            Held::Rows(ticket, ref rows) => Event::Rows { ticket, rows },
            Held::Found(ticket, ref found) => Event::Found { ticket, found },
            Held::Disconnected(node, ref reason) => Event::Disconnected { node, reason },
            Held::Stopped(ref reason) => Event::Stopped(reason),
            Held::Connected(node) => Event::Connected { node },
            Held::Resumed => Event::Resumed,
            Held::Progress(offset) => Event::Progress(offset),
            Held::Schema => Event::Schema,
        };
        handler(client, event);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Config;

    #[test]
    fn events_beyond_the_limit_are_counted_in_their_place() {
        let (mut held, mut client) = (HeldEvents::default(), Client::new(Config::new(["a"])));
        (0..EVENTS_MAX as u64 + 3)
            .for_each(|at| held.push(&mut client, Event::Progress(Offset(at))));
        let mut seen = Vec::new();
        while !held.is_empty() {
            held.deliver(&mut client, &mut |_: &mut Client, event: Event<'_>| {
                seen.push(format!("{event:?}"));
            });
        }
        let last = format!("{:?}", Event::Progress(Offset(EVENTS_MAX as u64 - 1)));
        assert_eq!(seen[EVENTS_MAX - 1..], [last, "Missed(3)".into()]);
    }

    #[test]
    fn an_outcome_beyond_the_limit_stays_in_saves_until_it_is_handed_over() {
        let mut config = Config::new(["a"]);
        config.manual_acknowledge = true;
        let (mut held, mut client) = (HeldEvents::default(), Client::new(config));
        (0..=EVENTS_MAX as u64).for_each(|at| held.push(&mut client, Event::Progress(Offset(at))));
        let calls = client.calls_mut();
        calls.push(Ticket(1), 7, crate::calls::Work::Publish(None), None);
        let call = calls.next_refused().unwrap();
        held.push(&mut client, Event::Finished(&call));
        let mut seen = Vec::new();
        while !held.is_empty() {
            held.deliver(&mut client, &mut |client: &mut Client, event: Event<'_>| {
                let saved = client.save().unwrap().requests.len();
                match event {
                    Event::Missed(count) => seen.push(("missed", count, saved)),
                    Event::Finished(call) => seen.push(("finished", call.label, saved)),
                    _ => {}
                }
            });
        }
        assert_eq!(seen, [("missed", 1, 1), ("finished", 7, 0)]);
    }
}
