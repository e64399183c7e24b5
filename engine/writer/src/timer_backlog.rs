//! Fires the timers that fell due while none could, before any call gets to run. Otherwise a
//! player could act on a world in which something that is past has not yet happened.
//!
//! Calls always wait for the [overdue one-shot timers](crate::overdue_timers). After a standstill they
//! also wait for one round of all that are due.
//!
//! Administrators can still publish and cancel meanwhile, since that is the only remedy for a
//! backlog that would take hours.

use crate::calls::RequestTicket;
use crate::load::WORK_MAX;
use crate::time_account::Outage;
use crate::timers::{Round, SLEEP_MAX, SLICE_TIMERS_MAX};
use crate::turns::Turn;
use crate::unread_inputs::Waiting;
use crate::{SLICE, Writer};
use worldkeep_protocol::Action;
use worldkeep_schema::{Codec, Reader, Timestamp};
use worldkeep_state::Input;

#[derive(Default)]
pub(crate) enum TimerBacklog {
    /// Timers could not fire until now.
    #[default]
    Uncounted,
    Firing(Firing),
    Cleared,
}

#[derive(Default)]
pub(crate) struct Firing {
    /// Whether an outage has made the current round part of it.
    has_round: bool,
    /// The inputs that wait for it.
    held: Vec<u8>,
    held_since: Timestamp,
    has_dropped_inputs: bool,
    /// The worst outage since the round began.
    outage: Option<Outage>,
    /// Set once the backlog has begun anew.
    progress: Option<Progress>,
}

/// On slow disks the backlog's own records make it wait again and again. It would never end if
/// each such wait brought back the timers that it has fired or set.
struct Progress {
    fired: Vec<u64>,
    last_timer_id: u64,
}

impl Writer {
    /// Works on the backlog for a slice. Returns whether all else must still wait.
    #[inline]
    pub(crate) fn fire_backlog(&mut self) -> bool {
        if !self.executor.can_fire_timers() {
            // Callers should hear that nothing runs. Hooks ask `timers_wait` for themselves.
            self.end_backlog(TimerBacklog::Uncounted);
            return false;
        }
        let now = self.executor.ledger.time;
        let interval = self.lead.timers.account.look(now);
        let outage = interval.outage;
        (self.lead.timers.overdue).advance(self.executor.world(), interval.overdue_until);
        let has_overdue = self.lead.timers.first_overdue(&mut self.executor).is_some();
        let world = self.executor.world();
        let mut has_round = match &self.lead.backlog {
            TimerBacklog::Firing(firing) => firing.has_round,
            TimerBacklog::Uncounted => true,
            TimerBacklog::Cleared => false,
        };
        has_round |= outage.is_some();
        match &mut self.lead.backlog {
            TimerBacklog::Cleared if !has_round && !has_overdue => return false,
            // Beginning anew at once would get nowhere if counting took as long as an outage.
            TimerBacklog::Firing(firing) if firing.has_round => {
                firing.outage = firing.outage.max(outage);
                self.lead.window.is_widened |= outage == Some(Outage::WaitForLog);
            }
            _ if has_round => {
                let blames_large_tick = outage == Some(Outage::WaitForLog)
                    && interval.start.since(self.lead.timers.last_large_tick)
                        <= self.executor.config.run_ahead_max + SLEEP_MAX;
                self.lead.timers.round = Round::at(world, now, |tick| {
                    self.lead.timers.rests.holds_back(tick, now)
                        || (blames_large_tick && self.lead.timers.after_large_ticks.contains(&tick))
                });
            }
            TimerBacklog::Firing(_) => self.lead.window.is_widened |= interval.has_waited_for_log,
            _ => {}
        }
        for _ in 0..SLICE_TIMERS_MAX {
            let world = &self.executor.ledger.world;
            let of_round = has_round
                .then(|| self.lead.timers.round.next(world))
                .flatten();
            let Some(timer) = of_round.or_else(|| {
                let tick = self.lead.timers.first_overdue(&mut self.executor)?;
                self.executor.world().timer(tick.id)
            }) else {
                break;
            };
            let (call, id) = (timer.call, timer.id);
            if let TimerBacklog::Firing(firing) = &mut self.lead.backlog
                && let Some(progress) = &mut firing.progress
            {
                progress.fired.push(timer.id);
            }
            self.lead.timers.fire(&mut self.executor, timer);
            // Not on the load clock, so that this wait gets no call refused.
            let took = self.executor.stopwatch.lap();
            self.executor.add_cost(call, took);
            // The timers that are not part of it wait meanwhile. But one long tick is no outage.
            let worked = self.executor.work_within(took);
            (self.lead.timers.account).note_work(worked.saturating_sub(WORK_MAX));
            self.end_tick(id, took, worked);
            if self.executor.stopwatch.elapsed() >= SLICE {
                break;
            }
        }
        if self.lead.timers.round.is_over() {
            self.add_timers_of_later_outage();
        }
        let is_in_round = has_round && !self.lead.timers.round.is_over();
        match is_in_round || self.lead.timers.first_overdue(&mut self.executor).is_some() {
            true => self.hold_inputs(has_round),
            false => self.end_backlog(TimerBacklog::Cleared),
        }
        // All calls wait for these records anyway, so holding them back spares nobody.
        self.lead.window.is_widened |=
            self.is_firing_backlog() && outage == Some(Outage::WaitForLog);
        self.executor.end_turn();
        self.is_firing_backlog()
    }

    fn add_timers_of_later_outage(&mut self) {
        let TimerBacklog::Firing(firing) = &mut self.lead.backlog else {
            return;
        };
        let Some(outage) = firing.outage.take() else {
            return;
        };
        let (world, now) = (&self.executor.ledger.world, self.executor.ledger.time);
        self.lead.timers.round = Round::at(world, now, |tick| {
            self.lead.timers.rests.holds_back(tick, now)
        });
        match (outage, &mut firing.progress) {
            (Outage::WaitForLog, Some(progress)) => {
                progress.fired.sort_unstable();
                self.lead.timers.round.retain(|id| {
                    *id <= progress.last_timer_id && progress.fired.binary_search(id).is_err()
                });
            }
            (_, progress) => {
                *progress = Some(Progress {
                    fired: Vec::new(),
                    last_timer_id: world.last_timer_id(),
                });
            }
        }
    }

    /// The window stays wide for the inputs that the backlog held, or they would meet the next one.
    pub(crate) fn narrow_window_after_backlog(&mut self) {
        if self.lead.window.is_widened && !self.is_firing_backlog() {
            self.lead.window.is_widened = !self.lead.stalled && self.inputs_wait();
        }
    }

    pub(crate) fn is_firing_backlog(&self) -> bool {
        matches!(self.lead.backlog, TimerBacklog::Firing(_))
    }

    fn end_backlog(&mut self, next: TimerBacklog) {
        if let TimerBacklog::Firing(firing) = std::mem::replace(&mut self.lead.backlog, next) {
            (self.lead.sessions).allow_for_backlog(&self.executor, firing.held_since);
            // One of them may have been a client's return, with little of its grace period left.
            if firing.has_dropped_inputs {
                self.lead.sessions.give_grace_from(self.executor.ledger.now);
            }
            self.lead.unread_inputs.push_front(Waiting {
                inputs: firing.held.into(),
                since: self.lead.load.clock(),
            });
            self.excuse_pile();
            // Inputs that overtook the backlog were charged for its records. On slow disks, that debt
            // would keep the held calls waiting until the next backlog.
            self.lead.turns.forgive_kinds();
        }
    }

    fn hold_inputs(&mut self, has_round: bool) {
        let mut firing = match std::mem::take(&mut self.lead.backlog) {
            TimerBacklog::Firing(firing) => firing,
            _ => Firing {
                held_since: self.executor.ledger.time,
                ..Firing::default()
            },
        };
        firing.has_round = has_round;
        while let Some(Waiting { inputs, .. }) = self.lead.unread_inputs.pop() {
            let mut reader = Reader::new(inputs.bytes());
            while !reader.is_empty() {
                let start = reader.rest();
                let Ok(input) = Input::decode(&mut reader) else {
                    self.executor.stats.inputs_dropped += 1;
                    break;
                };
                let encoded = reader.read_since(start);
                if self.may_overtake_backlog(&input) {
                    self.run_other(input, encoded, Turn::Come);
                } else if firing.held.len() < self.executor.config.queue_bytes_max {
                    firing.held.extend_from_slice(encoded);
                } else {
                    self.executor.stats.inputs_dropped += 1;
                    firing.has_dropped_inputs = true;
                    break;
                }
            }
        }
        self.lead.backlog = TimerBacklog::Firing(firing);
    }

    fn may_overtake_backlog(&self, input: &Input) -> bool {
        match *input {
            Input::Open {
                admin, presence, ..
            } => admin && !presence,
            // This is how a publish is cancelled.
            Input::Detach { stream, .. } => self.lead.publisher.is_publisher(stream),
            Input::Request {
                action: Action::Call { .. } | Action::ExpiringCall { .. },
                ..
            } => false,
            _ => (RequestTicket::of(input).and_then(|ticket| self.executor.sender_in_turn(ticket)))
                .is_some_and(|sender| sender.principal.admin),
        }
    }
}
