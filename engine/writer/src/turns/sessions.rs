//! The turns of logins, logouts and the sweep, and who pays for their hooks.

use super::Turn;
use crate::Writer;
use crate::executor::Executor;
use crate::sessions::{NotYet, SessionChanges, payer_of_hook, sessions_to_end};
use crate::shares::WorkKind;
use worldkeep_state::{Attachment, Input};

impl Writer {
    fn session_changes(&mut self) -> SessionChanges<'_> {
        SessionChanges {
            executor: &mut self.executor,
            sessions: &mut self.lead.sessions,
            backlog: &self.lead.backlog,
        }
    }

    pub(crate) fn open_world_if_asked(&mut self) {
        if std::mem::take(&mut self.lead.opens_world) && self.world().is_held() {
            let (transaction, batch) = self.executor.ledger.begin();
            transaction.open_world(batch);
        }
    }

    pub(crate) fn session_input(&mut self, input: &Input, encoded: &[u8], turn: Turn) {
        if let Input::Alive { node_boot }
        | Input::Open {
            attachment: Attachment { node_boot, .. },
            ..
        } = *input
        {
            self.lead.sessions.renew(node_boot);
        }
        self.lead.opens_world |= matches!(input, Input::OpenWorld);
        let payer = payer_of_hook(input, &self.executor.ledger);
        let may_hook = payer.is_some_and(|payer| self.may_run(payer, turn));
        match (
            self.session_changes().try_session_input(input, may_hook),
            payer,
        ) {
            (Err(NotYet), Some(payer)) => self.set_aside(payer, encoded, turn),
            (Ok(()), Some(payer)) if may_hook => _ = self.charge(payer),
            _ => _ = self.count_work(WorkKind::Players),
        }
    }

    pub(crate) fn sweep(&mut self) {
        let (lead, ledger) = (&mut self.lead, &self.executor.ledger);
        let positions = lead.sessions.begin_sweep(ledger, &lead.unread_inputs);
        for position in positions.clone() {
            if self.session_changes().expire_if_over(position) {
                self.count_work(WorkKind::Logins);
                if self.slice_is_spent() {
                    return self.lead.sessions.interrupt_sweep(position + 1);
                }
            }
        }
        self.count_work(WorkKind::Logins);
        self.lead.sessions.end_sweep(&self.executor, positions.end);
    }

    /// Must follow any logic before the next call runs, and before the batch is closed. So the
    /// player gets no further call in, and a failover cannot part a ban from its effect.
    #[inline]
    pub(crate) fn carry_out_endings(&mut self) {
        if self.world().has_endings() {
            self.end_sessions();
        }
    }

    #[cold]
    fn end_sessions(&mut self) {
        let Executor {
            ledger,
            memory,
            config,
            ..
        } = &mut self.executor;
        // No slice can end here, so the hooks of very many sessions would all be in one batch.
        let written_max =
            ledger.written_bytes() + memory.ahead_bytes_max(config.run_ahead_bytes_max) as u64;
        ledger.keeps_batch_open = true;
        // A disconnect hook may end further sessions.
        while self.world().has_endings() {
            for ending in self.executor.ledger.world.take_endings() {
                for session in sessions_to_end(self.world(), &ending) {
                    self.executor.measure_memory(false);
                    let may_hook = self.executor.ledger.written_bytes() < written_max;
                    if (self.session_changes()).end_session(session, &ending, may_hook) {
                        self.count_work(WorkKind::Logins);
                    }
                }
            }
        }
        self.executor.ledger.keeps_batch_open = false;
    }
}
