//! Refuses the heaviest callers' calls among the first unread inputs, and leaves the rest in order.
//!
//! The longer they have waited, the larger the share that is refused, which holds the wait steady.
//! Doing it before any of them runs means that no rows are fetched for a call that is refused.

use crate::Writer;
use crate::inputs::{Call, KeptInputs, ReadInput};
use crate::payer::Payer;
use crate::shares::WorkKind;
use crate::turns::Reading;
use crate::unread_inputs::Waiting;
use worldkeep_schema::Refusal;

const GROUP_INPUTS: usize = 512;
/// Refusing fewer would save less than sifting costs, and a writer that has room would not get clear.
const SHARE_MIN: f32 = 0.25;

impl Writer {
    /// Reads for a turn, and sifts first if the writer is overloaded.
    pub(crate) fn sift_and_read(&mut self) {
        if self.lead.shedding.sifted == 0 && !self.sift() {
            return self.read_inputs();
        }
        self.lead.shedding.sifted -= self.read_inputs_up_to(self.lead.shedding.sifted);
        if self.lead.unread_inputs.is_empty() {
            self.lead.shedding.sifted = 0;
        }
    }

    /// It begins at half of the longest wait, and refuses all at one and a half. Returns whether it did.
    fn sift(&mut self) -> bool {
        let Some(since) = (self.lead.unread_inputs)
            .since()
            .filter(|_| self.is_overloaded())
        else {
            return false;
        };
        let share =
            (self.lead.load.clock() - since).div_duration_f32(self.executor.config.wait_max) - 0.5;
        if share <= 0.0 {
            return false;
        }
        self.carry_out_endings();
        self.note_overload();
        let (share, mut kept) = (share.max(SHARE_MIN), KeptInputs::default());
        self.read_each(
            GROUP_INPUTS,
            Reading::ToSift,
            |writer, input, encoded, _| {
                match input {
                    ReadInput::Call(call) if writer.refuse_if_heavy(&call, share) => return,
                    ReadInput::Call(call) => kept.push_call(&call, encoded, writer.world()),
                    ReadInput::Other(_) => kept.push_other(encoded),
                }
                writer.lead.shedding.sifted += 1;
            },
        );
        let inputs = kept.into_inputs(self.world());
        (self.lead.unread_inputs).push_front(Waiting { inputs, since });
        self.count_work(WorkKind::Players);
        true
    }

    /// Returns whether the call is a player's, and among this share of the heaviest.
    #[inline]
    fn refuse_if_heavy(&mut self, call: &Call<'_>, share: f32) -> bool {
        let ticket = call.ticket;
        let Some(sender) = self
            .executor
            .sender_in_turn(ticket)
            .filter(|it| !it.principal.admin)
        else {
            return false;
        };
        let player = Payer::Player(sender.principal.identity);
        let rank = self.lead.turns.players().rank(player, call.weight.into());
        let is_heavy = self.lead.shedding.ranks.is_heavy(rank, share);
        if is_heavy {
            self.executor
                .refuse(ticket, Some(call.id), Refusal::Overloaded);
        }
        is_heavy
    }
}
