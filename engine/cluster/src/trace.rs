//! Finds how long a traced call stayed at each node on its way.
//!
//! A marker follows the call to the primary, and every node remembers when the latest entries passed
//! it. Once the caller's node knows the call's entry, it asks up the way that the entry came down.
//! Each node times only its own part, so no clocks need agree. What is left over was spent on links.

use std::collections::VecDeque;
use std::time::Duration;

use worldkeep_schema::Moment;

use crate::context::Context;
use crate::effect::CallTrip;
use crate::wire::{Message, Stays, Trace};
use crate::{Effect, Peer};

/// Each list forgets its oldest items past this, which takes a second or more.
const REMEMBERED_MAX: usize = 4096;

/// How far a node has got, and where its calls go.
pub(crate) struct NodeProgress {
    pub id: Peer,
    pub logged: u64,
    pub durable: u64,
    pub fed: u64,
    pub has_unsent_calls: bool,
    /// The next node on the main way. A primary names itself.
    pub next: Option<Peer>,
    pub direct: Option<Peer>,
}

#[derive(Default)]
pub(crate) struct Tracer {
    logged: Times,
    durable: Times,
    fed: Times,
    /// By name: when this node's traced calls left, and when any reached it as the primary.
    departures: Times,
    arrivals: Times,
    unsent: Vec<u64>,
    waiting: Vec<(Peer, Trace)>,
}

#[derive(Default)]
struct Times(VecDeque<(u64, Moment)>);

impl Times {
    fn push(&mut self, number: u64, now: Moment) {
        if self.0.len() == REMEMBERED_MAX {
            self.0.pop_front();
        }
        self.0.push_back((number, now));
    }

    fn of_name(&self, name: u64) -> Option<Moment> {
        self.0.iter().rfind(|it| it.0 == name).map(|it| it.1)
    }

    fn reach(&mut self, index: u64, now: Moment) {
        while self.0.pop_back_if(|it| it.0 > index).is_some() {}
        if self.0.back().is_none_or(|it| it.0 < index) {
            self.push(index, now);
        }
    }

    fn of_index(&self, index: u64) -> Option<Moment> {
        let earlier = self.0.partition_point(|it| it.0 < index);
        self.0.get(earlier).filter(|_| earlier > 0).map(|it| it.1)
    }
}

impl Tracer {
    pub fn begin(&mut self, cx: &Context, trace: u64) {
        if self.unsent.len() < REMEMBERED_MAX {
            self.unsent.push(trace ^ cx.boot);
        }
    }

    pub fn end(&mut self, cx: &Context, asker: Peer, trace: u64, index: u64) {
        let stays = Stays {
            asker,
            name: trace ^ cx.boot,
            index,
            writer: Duration::ZERO,
            sync: Duration::ZERO,
            feed: Duration::ZERO,
        };
        self.receive(asker, Trace::Question(stays));
    }

    pub fn receive(&mut self, from: Peer, message: Trace) {
        self.waiting.push((from, message));
    }

    pub fn advance(&mut self, cx: &mut Context, here: &NodeProgress) {
        let now = cx.clock().now;
        self.logged.reach(here.logged, now);
        self.durable.reach(here.durable, now);
        self.fed.reach(here.fed, now);
        if !here.has_unsent_calls {
            for name in self.unsent.drain(..) {
                self.departures.push(name, now);
                self.waiting.push((here.id, Trace::Marker { name }));
            }
        }
        for (from, message) in std::mem::take(&mut self.waiting) {
            self.act_on(cx, here, from, message);
        }
    }

    /// A trace is dropped if any node has forgotten its part.
    fn act_on(
        &mut self,
        cx: &mut Context,
        here: &NodeProgress,
        from: Peer,
        message: Trace,
    ) -> Option<()> {
        let (next, is_own) = (here.next?, from == here.id);
        let is_from_below = !is_own && matches!(from, Peer::Edge(_));
        // Between voters it could go round in a circle.
        let may_pass_on = is_own || is_from_below;
        match message {
            Trace::Marker { name } if next == here.id => {
                if self.arrivals.of_name(name).is_none() {
                    self.arrivals.push(name, cx.clock().now);
                }
            }
            Trace::Marker { .. } => {
                for to in here
                    .direct
                    .into_iter()
                    .chain([next])
                    .filter(|_| may_pass_on)
                {
                    cx.send(to, Message::Trace(message));
                }
            }
            Trace::Question(mut stays) => {
                let logged_at = self.logged.of_index(stays.index)?;
                if is_own || is_from_below {
                    let durable_at = self.durable.of_index(stays.index)?;
                    let fed_at = self.fed.of_index(stays.index).filter(|_| is_from_below);
                    let round = fed_at.unwrap_or(durable_at).since(durable_at);
                    stays.sync = durable_at.since(logged_at);
                    stays.feed = stays.feed.saturating_add(round);
                }
                if next != here.id {
                    return may_pass_on
                        .then(|| cx.send(next, Message::Trace(Trace::Question(stays))));
                }
                stays.writer = logged_at.since(self.arrivals.of_name(stays.name)?);
                match is_own {
                    true => return self.act_on(cx, here, from, Trace::Answer(stays)),
                    false => cx.send(stays.asker, Message::Trace(Trace::Answer(stays))),
                }
            }
            Trace::Answer(stays) => cx.emit(Effect::Traced(CallTrip {
                trace: stays.name ^ cx.boot,
                sent_at: self.departures.of_name(stays.name)?,
                writer: stays.writer,
                sync: stays.sync,
                feed: stays.feed,
                durable_at: self.durable.of_index(stays.index)?,
            })),
        }
        Some(())
    }
}
