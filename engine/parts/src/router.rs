//! The stage between committed state and the connection groups, which finds the topics of most commits,
//! encodes their operations, and copies the cells that views gain and lose.
//!
//! Committed state counts a batch as unread until the connection groups have dropped it, so it waits for
//! this part as it does for them.

use crate::{Config, Mail, MailOut, Part, ToConnectionGroup};
use worldkeep_schema::{Clock, Moment};
use worldkeep_sessions::{BatchRouter, UnfinishedBatch};

pub struct RouterPart {
    router: BatchRouter,
    connection_groups: u16,
}

impl RouterPart {
    pub(crate) fn new(config: &Config) -> Self {
        RouterPart {
            router: BatchRouter::default(),
            connection_groups: config.connection_groups,
        }
    }
}

impl Part for RouterPart {
    type Message = UnfinishedBatch;

    fn handle(&mut self, _: Clock, batch: UnfinishedBatch, mail_out: &mut MailOut) {
        let batch = self.router.finish(batch);
        mail_out.extend((0..self.connection_groups).map(|group| {
            Mail::ConnectionGroup(group, ToConnectionGroup::DeltaBatch(batch.clone()))
        }));
    }

    fn poll(&mut self, _: Clock, _: &mut MailOut) -> Option<Moment> {
        None
    }
}
