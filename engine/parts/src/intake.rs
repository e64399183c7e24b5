//! The stage between the replica and the writer, as a part.

use crate::{Config, Mail, MailOut, Part, ToIntake, ToWriter};
use worldkeep_schema::{Clock, Moment};
use worldkeep_writer::Intake;

pub struct IntakePart(Intake);

impl IntakePart {
    pub(crate) fn new(config: &Config) -> Self {
        IntakePart(Intake::new(&config.writer))
    }
}

impl Part for IntakePart {
    type Message = ToIntake;

    fn handle(&mut self, _: Clock, message: ToIntake, _: &mut MailOut) {
        match message {
            ToIntake::Inputs(piece) => self.0.add(piece),
            ToIntake::Catalog(catalog) => self.0.set_catalog(*catalog),
        }
    }

    fn poll(&mut self, _: Clock, mail_out: &mut MailOut) -> Option<Moment> {
        let batches = std::iter::from_fn(|| self.0.next_batch());
        mail_out.extend(batches.map(|inputs| Mail::Writer(ToWriter::Inputs(inputs))));
        None
    }
}
