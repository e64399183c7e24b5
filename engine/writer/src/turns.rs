//! One slice of the writer's time: whose work runs in it, and what each is charged.
//!
//! An input runs as it is read, unless its sender or its [kind](crate::shares) is ahead of the
//! others, or the writer is crowded with costly calls. It is then set aside in its sender's
//! [queue](crate::sender_queues).

mod charges;
mod requests;
mod sessions;
mod timers;

use crate::calls::RequestTicket;
use crate::inputs::{Call, ReadCall, ReadInput};
use crate::memory::{hear_voter_limit, reserve_for_module};
use crate::payer::Payer;
use crate::prefetch::UpcomingInputs;
use crate::sender_queues::SenderQueues;
use crate::shares::{KINDS, Shares, WorkKind};
use crate::unread_inputs::Waiting;
use crate::{SLICE, Writer};
use charges::Uncounted;
use std::time::Duration;
use worldkeep_schema::{Codec, Reader};
use worldkeep_state::{CallInput, Input};

const TURN_INPUTS_MAX: usize = 1024;
/// So many turns in a row may go to reading while players wait in a queue.
const READING_TURNS_MAX: u32 = 8;
/// A stay in a queue costs a few microseconds among many senders. Calls that are on average cheaper than
/// this keep their order of arrival in a crowd, or a backlog would slow the writer and never clear.
const WORTH_ORDERING: Duration = Duration::from_micros(30);
/// Its node asks again each second for as long as the client waits, so the copy is of no more use.
const LOGIN_WAIT_MAX: Duration = Duration::from_secs(2);

/// How an input comes before the writer.
#[derive(Clone, Copy)]
pub(crate) enum Turn {
    /// It has just been read, and came at this time on the load clock.
    Arrived(Duration),
    /// It was set aside, and its sender's turn has come.
    Come,
    /// It was set aside, and there is no room for it.
    Missed,
}

#[derive(Clone, Copy)]
pub(crate) enum Reading {
    ToRun,
    ToSift,
}

#[derive(Default)]
pub(crate) struct Turns {
    shares: Shares,
    /// By kind. That of timers stays empty, since they wait in the world.
    queues: [SenderQueues; KINDS.len()],
    /// What this slice has cost so far.
    spent: Duration,
    /// It also ends when the ledger's written bytes reach this.
    bytes_end: u64,
    /// How many of the latest turns have gone to reading.
    reading_turns: u32,
    uncounted: Uncounted,
}

impl Turns {
    pub(crate) fn size_bytes(&self) -> usize {
        self.queues.iter().map(SenderQueues::size_bytes).sum()
    }

    pub(crate) fn charge_kind(&mut self, kind: WorkKind, cost: Duration) {
        self.shares.charge(kind, cost);
    }

    pub(crate) fn forgive_kinds(&mut self) {
        self.shares.forgive();
    }

    pub(crate) fn fill(&mut self, passed: Duration) {
        self.queues
            .iter_mut()
            .for_each(|queues| queues.fill(passed));
    }

    #[inline]
    pub(crate) fn queues(&mut self, kind: WorkKind) -> &mut SenderQueues {
        &mut self.queues[kind as usize]
    }

    pub(crate) fn players(&mut self) -> &mut SenderQueues {
        self.queues(WorkKind::Players)
    }

    #[inline]
    pub(crate) fn calls_are_cheap(&self) -> bool {
        self.queues[WorkKind::Players as usize].expected_cost < WORTH_ORDERING
    }
}

impl Writer {
    pub(crate) fn take_turns(&mut self) {
        self.lead.turns.spent = Duration::ZERO;
        let bytes_max = (self.lead.window).slice_bytes_max(self.lead.load.is_crowded());
        self.lead.turns.bytes_end = bytes_max.saturating_add(self.executor.ledger.written_bytes());
        (self.lead.turns)
            .uncounted
            .take_bytes(self.executor.ledger.written_bytes());
        for kind in self.lead.turns.shares.order() {
            if self.has_work(kind) {
                let spent = self.lead.turns.spent;
                self.lead.turns.shares.begin_turn(kind);
                self.take_turn(kind);
                // Without a stopwatch nothing costs anything, and the kinds simply go in turn.
                if self.slice_is_spent() || (self.lead.turns.spent > spent && self.has_work(kind)) {
                    break;
                }
            }
        }
        if !KINDS.into_iter().any(|kind| self.has_work(kind)) {
            self.lead.turns.shares.forgive();
        }
        self.executor.end_turn();
    }

    pub(crate) fn inputs_wait(&self) -> bool {
        !(self.lead.unread_inputs.is_empty()
            && self.lead.turns.queues.iter().all(SenderQueues::is_empty))
    }

    #[inline]
    pub(crate) fn slice_is_spent(&self) -> bool {
        self.lead.turns.spent >= SLICE
            || self.executor.ledger.written_bytes() >= self.lead.turns.bytes_end
    }

    /// What this slice has cost so far.
    pub(crate) fn spent(&self) -> Duration {
        self.lead.turns.spent
    }

    fn has_work(&mut self, kind: WorkKind) -> bool {
        !self.lead.turns.queues(kind).is_empty()
            || match kind {
                WorkKind::Timers => self.lead.timers.timers_are_due(&mut self.executor),
                WorkKind::Logins => self.lead.sessions.sweep_is_due(&self.executor),
                WorkKind::Players => !self.lead.unread_inputs.is_empty(),
                WorkKind::Rechecks | WorkKind::Administrators | WorkKind::Services => false,
            }
    }

    fn take_turn(&mut self, kind: WorkKind) {
        match kind {
            WorkKind::Timers => self.fire_timers(),
            WorkKind::Logins => {
                if self.lead.sessions.sweep_is_due(&self.executor) {
                    self.sweep();
                }
                self.serve_queues(kind);
            }
            WorkKind::Rechecks | WorkKind::Administrators | WorkKind::Services => {
                self.serve_queues(kind)
            }
            WorkKind::Players => self.take_players_turn(),
        }
    }

    /// Whoever has used least may be among those that are still to be read, so reading goes first.
    /// But only outcomes hold clients back, so a flood of inputs gets every other turn at most.
    fn take_players_turn(&mut self) {
        self.executor.stopwatch.mark_cpu();
        self.lead.turns.players().expected_cost = self.lead.load.mean_cost();
        if self.lead.turns.calls_are_cheap() && self.lead.load.is_crowded() {
            return self.take_turn_in_order_of_arrival();
        }
        if self.lead.turns.reading_turns >= READING_TURNS_MAX {
            self.lead.turns.reading_turns -= 1;
        } else {
            self.read_inputs();
            let is_read = self.lead.unread_inputs.is_empty();
            if !is_read {
                // Otherwise nothing would show crowding while all who send are in a queue already.
                self.note_first_wait();
            }
            let (took_turn, turns) = (!is_read || self.spent() >= SLICE / 2, &mut self.lead.turns);
            let keeps_others = self.lead.load.is_crowded() && !turns.players().is_empty();
            turns.reading_turns = u32::from(took_turn && keeps_others) * (turns.reading_turns + 1);
            if !is_read {
                return;
            }
        }
        if !self.shed() {
            self.serve_queues(WorkKind::Players);
        }
    }

    /// Only those who are ahead of the others wait in a queue, and they get the time that is left. But
    /// whoever joins them may have caught up, and so gives the first of them a turn.
    fn take_turn_in_order_of_arrival(&mut self) {
        let waiting = self.lead.turns.players().senders();
        self.sift_and_read();
        for _ in waiting..self.lead.turns.players().senders() {
            self.serve_first(WorkKind::Players);
            if self.spent() >= 2 * SLICE {
                break;
            }
        }
        if !self.shed() && self.lead.unread_inputs.is_empty() {
            self.serve_queues(WorkKind::Players);
        }
    }

    pub(crate) fn read_inputs(&mut self) {
        self.read_inputs_up_to(TURN_INPUTS_MAX);
    }

    pub(crate) fn read_inputs_up_to(&mut self, count_max: usize) -> usize {
        self.read_each(
            count_max,
            Reading::ToRun,
            #[inline(always)]
            |writer, input, encoded, since| writer.run_input(input, encoded, Turn::Arrived(since)),
        )
    }

    /// Gives unread inputs to `take`, each with its bytes and the time when it came. Returns how many.
    #[inline]
    pub(crate) fn read_each(
        &mut self,
        count_max: usize,
        reading: Reading,
        mut take: impl FnMut(&mut Self, ReadInput<'_>, &[u8], Duration),
    ) -> usize {
        let uses_accounts = self.charges_each_call() || !self.lead.turns.players().is_empty();
        let (mut count, mut has_room) = (0, count_max > 0);
        while has_room && let Some(Waiting { mut inputs, since }) = self.lead.unread_inputs.pop() {
            while has_room && !inputs.bytes().is_empty() {
                if inputs.decode_if_call() {
                    let upcoming = UpcomingInputs {
                        rest_of_batch: &inputs,
                        unread_inputs: &self.lead.unread_inputs,
                        accounts: uses_accounts
                            .then(|| &self.lead.turns.queues[WorkKind::Players as usize]),
                        will_run: matches!(reading, Reading::ToRun),
                    };
                    (self.lead.call_prefetch).before_call(upcoming, &self.executor.ledger.world);
                    let (call, encoded) = inputs.take_call();
                    take(self, ReadInput::Call(call), encoded, since);
                } else if let Ok((input, encoded)) = inputs.take_other() {
                    take(self, ReadInput::Other(input), encoded, since);
                } else {
                    self.executor.stats.inputs_dropped += 1;
                    break;
                }
                count += 1;
                has_room = count < count_max && !self.slice_is_spent();
            }
            (self.lead.unread_inputs).push_front(Waiting { inputs, since });
        }
        self.count_brief_calls();
        count
    }

    /// Runs at least one input, if any waits.
    fn serve_queues(&mut self, kind: WorkKind) {
        for _ in 0..TURN_INPUTS_MAX {
            if !self.serve_first(kind) || self.slice_is_spent() {
                return;
            }
        }
    }

    /// Returns whether anyone was waiting.
    pub(crate) fn serve_first(&mut self, kind: WorkKind) -> bool {
        let first = match kind {
            WorkKind::Players => self.note_first_wait(),
            _ => self.lead.turns.queues(kind).first(),
        };
        first.map(|payer| self.serve(payer, Turn::Come)).is_some()
    }

    /// Returns the player who is first among the queues.
    fn note_first_wait(&mut self) -> Option<Payer> {
        let (queues, load) = (self.lead.turns.players(), &mut self.lead.load);
        let player = queues.first()?;
        load.note_wait(queues.wait(player, load.clock()));
        Some(player)
    }

    /// Runs or refuses the first input in a queue.
    pub(crate) fn serve(&mut self, payer: Payer, turn: Turn) {
        let (kind, spent) = (payer.kind(), self.lead.turns.spent);
        let taken = self.lead.turns.queues(kind).take(payer);
        let taken = taken.expect("a queue is never empty");
        let is_login = matches!(kind, WorkKind::Logins | WorkKind::Rechecks);
        if !is_login || self.lead.load.clock() - taken.since <= LOGIN_WAIT_MAX {
            let call = ReadCall::read(&mut Reader::new(&taken.input), taken.input.len());
            let input = match &call {
                Some((read, arguments)) => ReadInput::Call(Call::new(read, arguments)),
                None => {
                    let input = Input::from_bytes(&taken.input).expect("it was read before");
                    ReadInput::Other(input.into())
                }
            };
            self.run_input(input, &taken.input, turn);
        }
        let took = self.lead.turns.spent - spent;
        self.lead.turns.queues(kind).end_turn(payer, took);
    }

    #[inline(always)]
    fn run_input(&mut self, input: ReadInput<'_>, encoded: &[u8], turn: Turn) {
        self.carry_out_endings();
        match input {
            ReadInput::Call(call) => self.request_call(&call, encoded, turn),
            ReadInput::Other(input) => self.run_other(*input, encoded, turn),
        }
    }

    pub(crate) fn run_other(&mut self, input: Input, encoded: &[u8], turn: Turn) {
        if let Some(ticket) = RequestTicket::of(&input)
            && let Input::Request { action, .. } = input
        {
            return self.request_other(ticket, action, encoded, turn);
        }
        match input {
            Input::StepCost(cost) => self.lead.timers.runs.hear_step_cost(cost),
            Input::EdgeLimit { name, bytes_max } => {
                (self.lead.edge_limits).hear(&mut self.executor.ledger, &name, bytes_max)
            }
            Input::MemoryLimit {
                voter,
                size_bytes_max,
                voters,
            } => {
                if hear_voter_limit(&mut self.executor.ledger, (voter, size_bytes_max), &voters) {
                    reserve_for_module(&mut self.executor.ledger, &mut self.executor.modules);
                }
            }
            input => self.session_input(&input, encoded, turn),
        }
    }

    /// Whether an input may run now, or must be set aside.
    #[inline(always)]
    pub(crate) fn may_run(&mut self, payer: Payer, turn: Turn) -> bool {
        let Turn::Arrived(since) = turn else {
            return true;
        };
        let (kind, lead) = (payer.kind(), &mut self.lead);
        let kind_may = match kind {
            // A writer that is crowded with costly calls reads all that has come before it chooses,
            // or it would never get to those who wait.
            WorkKind::Players => {
                let has_waited = lead.load.note_wait(lead.load.clock() - since);
                // Otherwise one queue that has waited long would draw all other calls into queues.
                if lead.turns.calls_are_cheap() {
                    return !lead.turns.players().is_overdrawn(payer);
                }
                !has_waited && (lead.turns.players().is_empty() || !lead.load.is_crowded())
            }
            _ => lead.turns.shares.is_prompt(kind),
        };
        kind_may && lead.turns.queues(kind).is_prompt(payer)
    }

    pub(crate) fn has_queue(&mut self, payer: Payer) -> bool {
        self.lead.turns.queues(payer.kind()).has_queue(payer)
    }

    /// Each kind has its own bound, so that an import cannot crowd out the nodes' signs of life.
    pub(crate) fn set_aside(&mut self, payer: Payer, input: &[u8], turn: Turn) {
        let Turn::Arrived(since) = turn else {
            return;
        };
        let call = CallInput::read(&mut Reader::new(input)).ok().flatten();
        let weight = call.map_or(1, |call| call.weight.into());
        let queues = self.lead.turns.queues(payer.kind());
        match queues.size_bytes() < self.executor.config.queue_bytes_max / 2 {
            true => queues.push(payer, input, weight, since),
            false => self.executor.stats.inputs_dropped += 1,
        }
        self.count_work(WorkKind::Players);
    }
}
