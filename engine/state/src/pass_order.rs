//! Keeps the passes of one repeating timer apart: its own, those that an operator has retried, and
//! the `then` of each.
//!
//! The last two have ids of their own. Counters of the engine tie them to the timer, so that the next
//! primary knows them too.

use crate::system::{COUNTERS, RUNS, TIMERS};
use crate::{Transaction, TransactionError, World};
use worldkeep_schema::{Codec, TableId};

/// Leads from one id to another.
#[derive(Clone, Copy)]
enum Link {
    /// From a timer to the `then` of its last pass.
    Then,
    /// From a timer to the retried pass whose turn it is, or last was.
    Retried,
    /// From a pass that has failed to its timer.
    Timer,
    /// From a `then` that is itself a job to the timer that waits for it.
    Origin,
}

impl Link {
    fn name(self, from: u64) -> Vec<u8> {
        let kind: &[u8] = match self {
            Link::Then => b"then of ",
            Link::Retried => b"retry of ",
            Link::Timer => b"timer of ",
            Link::Origin => b"origin of ",
        };
        [kind, &from.to_le_bytes()].concat()
    }

    fn key(self, from: u64) -> Vec<u8> {
        (true, self.name(from)).to_bytes()
    }
}

impl World {
    fn linked(&self, link: Link, from: u64) -> Option<u64> {
        Some(self.counter_with_key(&link.key(from))).filter(|&to| to > 0)
    }

    fn is_in(&self, table: TableId, id: u64) -> bool {
        self.known_table(table).get(&id.to_bytes()).is_some()
    }

    /// The timer whose next pass is to wait for this one's `then`.
    pub fn timer_of_pass(&self, pass: u64) -> u64 {
        let timer = self.linked(Link::Timer, pass);
        timer
            .or_else(|| self.linked(Link::Origin, pass))
            .unwrap_or(pass)
    }

    /// The timer or run that must end before this pass takes its first step, or its first since a retry.
    pub fn work_before_pass(&self, pass: u64) -> Option<u64> {
        let timer = self.linked(Link::Timer, pass).unwrap_or(pass);
        let is_running = |id: &u64| self.is_in(RUNS, *id);
        let then = self.linked(Link::Then, timer);
        let then = then.filter(|id| is_running(id) || self.is_in(TIMERS, *id));
        let in_turn = self.linked(Link::Retried, timer).filter(is_running);
        then.or_else(|| match pass == timer {
            true => in_turn.or_else(|| self.retried_passes(timer).next()),
            false => (Some(timer).filter(is_running)).or(in_turn.filter(|&id| id != pass)),
        })
    }

    fn retried_passes(&self, timer: u64) -> impl Iterator<Item = u64> {
        let runs = self.linked(Link::Retried, timer).map(|_| self.runs());
        let ids = runs.into_iter().flatten().map(|run| run.timer.id);
        ids.filter(move |&id| self.linked(Link::Timer, id) == Some(timer))
    }
}

impl Transaction<'_> {
    /// A full world must not stop a pass for this.
    fn link(&mut self, link: Link, from: u64, to: u64) -> Result<(), TransactionError> {
        self.leave_out_of_growth(COUNTERS, |this| {
            this.change_counter(true, &link.name(from), |_| Some(to))
                .map(drop)
        })
    }

    fn unlink(&mut self, link: Link, from: u64) -> Result<(), TransactionError> {
        self.leave_out_of_growth(COUNTERS, |this| {
            this.remove_row(COUNTERS, &link.key(from)).map(drop)
        })
    }

    /// Makes the next pass of `timer`, if there is one, wait for the timer `then`.
    pub fn set_then(
        &mut self,
        timer: u64,
        then: u64,
        is_job: bool,
    ) -> Result<(), TransactionError> {
        if !self.world().is_in(TIMERS, timer) {
            return Ok(());
        }
        self.forget_origin_of_then(timer)?;
        if is_job {
            self.link(Link::Origin, then, timer)?;
        }
        self.link(Link::Then, timer, then)
    }

    /// It is still there if the `then` was cancelled before it fired.
    fn forget_origin_of_then(&mut self, timer: u64) -> Result<(), TransactionError> {
        let then = self.world().linked(Link::Then, timer);
        then.map_or(Ok(()), |then| self.unlink(Link::Origin, then))
    }

    /// If this pass was retried, makes the others of its timer wait for it.
    pub fn give_turn_to(&mut self, pass: u64) -> Result<(), TransactionError> {
        let world = self.world();
        let timer = world.linked(Link::Timer, pass).filter(|&timer| {
            let in_turn = world.linked(Link::Retried, timer);
            (world.is_in(TIMERS, timer) || world.is_in(RUNS, timer))
                && !in_turn.is_some_and(|id| world.is_in(RUNS, id))
        });
        timer.map_or(Ok(()), |timer| self.link(Link::Retried, timer, pass))
    }

    pub(crate) fn note_failed_pass(
        &mut self,
        pass: u64,
        timer: u64,
    ) -> Result<(), TransactionError> {
        self.link(Link::Timer, pass, timer)
    }

    /// For an id that is gone for good. A timer's retried passes go with it.
    pub(crate) fn forget_passes(&mut self, id: u64) -> Result<(), TransactionError> {
        for pass in Vec::from_iter(self.world().retried_passes(id)) {
            self.cancel(pass)?;
        }
        self.forget_origin_of_then(id)?;
        let links = [Link::Then, Link::Retried, Link::Timer, Link::Origin];
        links.into_iter().try_for_each(|link| self.unlink(link, id))
    }
}
