//! The stage between the replica and the writer, as a part.
//!
//! The writer can stand still for a minute, in a migration, while nodes repeat all that waits for it. So its mailbox is
//! bounded here. What has no room is dropped, as if a link had lost it, and never refused: another copy may have run.

use crate::{Config, Mail, MailOut, Part, ToIntake, ToWriter};
use worldkeep_budget::{Reservation, Share};
use worldkeep_schema::{Clock, Codec, Moment, Reader};
use worldkeep_state::Input;
use worldkeep_writer::{Inputs, Intake};

/// A batch's place in a mailbox that doubles, and the headers of its allocations.
const BATCH_OVERHEAD_BYTES: usize = 2 * size_of::<ToWriter>() + 64;
/// Calls and logins leave this part of the share to the inputs that renew or end sessions.
const KEPT_PART: usize = 8;

pub struct IntakePart {
    intake: Intake,
    share: Share,
}

impl IntakePart {
    pub(crate) fn new(config: &Config) -> Self {
        IntakePart {
            intake: Intake::new(&config.writer),
            share: config.inputs.clone(),
        }
    }

    fn admit(&self, inputs: Inputs) -> Option<(Inputs, Reservation)> {
        let size = |inputs: &Inputs| inputs.bytes().len() + BATCH_OVERHEAD_BYTES;
        let (mut room, kept) = (self.share.reserve(0), self.share.bytes_max() / KEPT_PART);
        // One batch of any size fits, or a large module would be sent and dropped for ever.
        if self.share.held_bytes() < self.share.bytes_max() - kept {
            room.resize(size(&inputs));
            return Some((inputs, room));
        }
        let rest = Inputs::from(without_calls_and_logins(inputs.bytes()));
        (!rest.bytes().is_empty() && room.try_resize(size(&rest))).then_some((rest, room))
    }
}

fn without_calls_and_logins(inputs: &[u8]) -> Vec<u8> {
    let (mut reader, mut rest) = (Reader::new(inputs), Vec::new());
    while let Ok(input) = Input::decode(&mut reader) {
        if !matches!(input, Input::Request { .. } | Input::Open { .. }) {
            input.encode(&mut rest);
        }
    }
    rest.shrink_to_fit();
    rest
}

impl Part for IntakePart {
    type Message = ToIntake;

    fn handle(&mut self, _: Clock, message: ToIntake, _: &mut MailOut) {
        match message {
            ToIntake::Inputs(piece) => self.intake.add(piece),
            ToIntake::Catalog(catalog) => self.intake.set_catalog(*catalog),
        }
    }

    fn poll(&mut self, _: Clock, mail_out: &mut MailOut) -> Option<Moment> {
        while let Some(batch) = self.intake.next_batch() {
            let mail = |(inputs, room)| Mail::Writer(ToWriter::Inputs(inputs, room));
            mail_out.extend(self.admit(batch).map(mail));
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::LoadBudget;
    use worldkeep_protocol::Action;
    use worldkeep_schema::{CallId, StreamId};

    #[test]
    fn a_writer_that_stands_still_gets_its_share_of_calls_and_still_hears_of_sessions() {
        let mut config = Config::new(worldkeep_cluster::Config::new(1, Vec::new()), 1, 1);
        let share = LoadBudget::fit(&mut config, 128 << 20).inputs;
        let (mut part, mut mailbox) = (IntakePart::new(&config), MailOut::new());
        let mut send = |piece: Vec<u8>, mailbox: &mut MailOut| {
            part.handle(Clock::default(), ToIntake::Inputs(piece.into()), mailbox);
            part.poll(Clock::default(), mailbox);
        };
        let (stream, epoch) = (StreamId(1), 1);
        let call = |bytes| {
            let (call, arguments) = (CallId(0), vec![7; bytes]);
            let request = Input::Request {
                stream,
                epoch,
                sequence: 1,
                acknowledged: 0,
                mark: 0,
                weight: 1,
                action: Action::Call { call, arguments },
            };
            request.to_bytes()
        };
        (0..1000).for_each(|_| send(call(60_000), &mut mailbox));
        assert!((3 << 20..4 << 20).contains(&(mailbox.len() * 60_000)));
        let clean = true;
        let detach = Input::Detach {
            stream,
            epoch,
            clean,
        }
        .to_bytes();
        send([call(100), detach.clone()].concat(), &mut mailbox);
        let last = mailbox.pop();
        assert!(
            matches!(&last, Some(Mail::Writer(ToWriter::Inputs(it, _))) if it.bytes() == detach)
        );

        drop(last);
        mailbox.clear();
        assert_eq!(share.held_bytes(), 0);
        send(call(8 << 20), &mut mailbox);
        assert_eq!(mailbox.len(), 1);
    }
}
