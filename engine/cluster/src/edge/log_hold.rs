//! Asks the voters to keep the log that an archive has yet to store, and learns which have heard.
//!
//! A question follows each request on the same connection, so its answer shows that the request came.
//! Voters of every release answer that question.

use std::collections::BTreeSet;

use worldkeep_schema::Moment;

use crate::VoterId;
use crate::contacts::Contacts;
use crate::context::Context;
use crate::wire::{LogExtent, Message};

pub(super) struct LogHold {
    run: u64,
    stored: u64,
    /// Tells answers to this request from those to earlier ones.
    nonce: u64,
    next_renewal: Moment,
    heard_by: BTreeSet<VoterId>,
}

/// How many voters have confirmed the latest request for a hold.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum HoldReceipts {
    TooFew,
    Majority,
    All,
}

impl LogHold {
    pub fn new(cx: &mut Context, run: u64, stored: u64) -> Self {
        Self {
            run,
            stored,
            nonce: cx.rng.u64(..),
            next_renewal: cx.now,
            heard_by: BTreeSet::new(),
        }
    }

    /// What was sent before the link was up is lost, and the voter may have restarted.
    pub fn link_up(&mut self, cx: &Context, voter: VoterId) {
        self.heard_by.remove(&voter);
        self.next_renewal = cx.now;
    }

    pub fn advance(&mut self, cx: &mut Context, contacts: &Contacts) {
        if cx.tick(&mut self.next_renewal, cx.tuning.election_timeout) {
            for voter in contacts.members() {
                let (archive, stored) = (self.run, self.stored);
                cx.send(voter.id, Message::HoldLog { archive, stored });
                cx.send(voter.id, Message::AskExtent { nonce: self.nonce });
            }
        }
    }

    pub fn answered(&mut self, voter: VoterId, extent: &LogExtent) {
        if extent.nonce == self.nonce {
            self.heard_by.insert(voter);
        }
    }

    pub fn receipts(&self, contacts: &Contacts, majority: usize) -> HoldReceipts {
        let voters = contacts.members();
        match (voters.iter().filter(|it| self.heard_by.contains(&it.id))).count() {
            count if count < majority => HoldReceipts::TooFew,
            count if count < voters.len() => HoldReceipts::Majority,
            _ => HoldReceipts::All,
        }
    }
}
