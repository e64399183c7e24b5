//! Admits a request whose turn has come, has it run, and charges its sender.

use super::Turn;
use crate::Writer;
use crate::calls::{RequestTicket, Sender, owner_of};
use crate::inputs::Call;
use crate::payer::Payer;
use crate::shares::WorkKind;
use worldkeep_protocol::Action;
use worldkeep_schema::limits::KEPT_OUTCOME_BYTES_MAX;
use worldkeep_schema::{Principal, Refusal, RequestId, StreamId, Timestamp};

impl Writer {
    #[inline]
    pub(crate) fn request_call(&mut self, call: &Call<'_>, encoded: &[u8], turn: Turn) {
        let ticket = call.ticket;
        let Some(sender) = self.executor.sender_in_turn(ticket) else {
            return self.keep_if_early(ticket, encoded, turn);
        };
        if self.is_of_other_era(call.expires) {
            return;
        }
        let payer = payer_of(sender.principal, call.stream());
        if !self.may_run(payer, turn) {
            return self.set_aside(payer, encoded, turn);
        }
        if let Err(refusal) = self.admit(call, sender, turn) {
            if !self.take_room_for_refusal(payer) {
                return;
            }
            self.executor.refuse(ticket, Some(call.id), refusal);
            match turn {
                Turn::Missed => self.count_work(WorkKind::Players),
                Turn::Arrived(_) | Turn::Come => self.charge(payer),
            };
            return;
        }
        let prefetch = &mut self.lead.call_prefetch;
        match call.floats {
            true => self.executor.run_in_current_version(call, sender, prefetch),
            false => self.executor.run_call(call, sender, prefetch, false),
        }
        self.charge_for_call(payer, call);
    }

    /// Such an expiry may be too late. Its node sends the call again when it hears of this era.
    #[inline]
    fn is_of_other_era(&self, expires: Timestamp) -> bool {
        (self.executor.ledger.time..Timestamp(i64::MAX)).contains(&expires)
            && !self.lead.clock_era.is_named_in(expires)
    }

    /// A request for whose refusal the log has no room is left unread, and its node sends it again.
    #[inline]
    fn take_room_for_refusal(&mut self, payer: Payer) -> bool {
        match &mut self.refusals_left {
            _ if matches!(payer, Payer::Administrator(_)) => {}
            Some(0) => {
                self.count_work(WorkKind::Players);
                return false;
            }
            Some(left) => *left -= 1,
            None => {}
        }
        true
    }

    pub(crate) fn request_other(
        &mut self,
        ticket: RequestTicket,
        action: Action,
        encoded: &[u8],
        turn: Turn,
    ) {
        let Some(sender) = self.executor.sender_in_turn(ticket) else {
            return self.keep_if_early(ticket, encoded, turn);
        };
        let payer = payer_of(sender.principal, ticket.request.stream);
        match action {
            Action::Call { .. } | Action::ExpiringCall { .. } => {
                unreachable!("calls are parsed apart")
            }
            // A node makes sure that a read is fresh by a cancelled request.
            Action::Refuse(Refusal::Cancelled) => {
                self.executor.refuse(ticket, None, Refusal::Cancelled)
            }
            Action::Refuse(refusal) => match self.take_room_for_refusal(payer) {
                true => self.executor.refuse(ticket, None, refusal),
                false => return,
            },
            Action::Purge => self.executor.purge(ticket, sender),
            Action::Edit(edit) => self.executor.edit(ticket, sender, &edit),
            Action::Replace(replacement) => {
                self.executor.replace_tables(ticket, sender, &replacement)
            }
            Action::Statement {
                statement,
                by,
                dry_run,
            } => self
                .executor
                .edit_by_statement(ticket, sender, &statement, (by, dry_run)),
            Action::Timer(command) => self.executor.command_timer(ticket, sender, command),
            Action::Publish(publish) => {
                self.lead.publisher.begin_publish(
                    &mut self.executor,
                    ticket,
                    sender.principal,
                    publish,
                );
                self.return_parked_requests()
            }
        }
        self.charge(payer);
    }

    /// A request that is out of turn may be so only because the one before it waits here.
    fn keep_if_early(&mut self, ticket: RequestTicket, encoded: &[u8], turn: Turn) {
        let RequestId { stream, sequence } = ticket.request;
        let early = (self.world().stream(stream)).filter(|it| sequence > it.next_sequence());
        let Some(sender) = early.map(|stream| owner_of(stream.session())) else {
            return;
        };
        let payer = payer_of(sender, stream);
        if !self.lead.publisher.park_behind_publish(ticket, encoded) && self.has_queue(payer) {
            self.set_aside(payer, encoded, turn);
        }
    }

    #[inline]
    fn admit(&self, call: &Call<'_>, sender: Sender, turn: Turn) -> Result<(), Refusal> {
        let Principal { identity, admin } = sender.principal;
        if !call.is_open_to_all_in(self.world()) {
            self.executor.check_call(call, admin)?;
        }
        if call.fingerprint != 0 || call.floats {
            self.executor.check_arguments_are_whole(call)?;
        }
        // World time stands still during a poll, however long the work before this call has taken.
        if call.expires < self.executor.ledger.time + self.executor.stopwatch.in_poll() {
            return Err(Refusal::expired());
        }
        if self.executor.disk_full {
            return Err(Refusal::DiskFull);
        }
        if sender.kept_bytes > KEPT_OUTCOME_BYTES_MAX
            || (!admin && (self.lead.reserves).refuses(self.executor.ledger.now, identity, call.id))
        {
            return Err(Refusal::OverBudget);
        }
        match turn {
            Turn::Missed => Err(Refusal::Overloaded),
            Turn::Arrived(_) | Turn::Come => Ok(()),
        }
    }
}

#[inline]
fn payer_of(sender: Principal, stream: StreamId) -> Payer {
    match sender.admin {
        true if sender.identity.has_service_mark() => Payer::Service(sender.identity),
        true => Payer::Administrator(stream),
        false => Payer::Player(sender.identity),
    }
}
