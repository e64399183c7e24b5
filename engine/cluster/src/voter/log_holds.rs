//! The log that archives have yet to store. A voter keeps it for a while after it last heard from
//! one, so that an archive which is restarted goes on without a gap.
//!
//! Holds are kept in memory only. A voter that restarts forgets them, so the others tell it.

use std::collections::BTreeMap;
use std::time::Duration;

use worldkeep_schema::Moment;

use crate::VoterId;
use crate::context::Context;
use crate::wire::{KnownHold, Message};

const HOLD_TIME: Duration = Duration::from_secs(15 * 60);
const TELL_PERIOD: Duration = Duration::from_secs(1);
const LEVEL_WITH_TOLD_HOLDS: u32 = 6;

#[derive(Default)]
pub(super) struct LogHolds {
    /// For each run of an archive's command: the last entry that it has stored, and when its hold lapses.
    holds: BTreeMap<u64, (u64, Moment)>,
    next_telling: Moment,
}

impl LogHolds {
    pub fn heard(&mut self, cx: &Context, archive: u64, stored: u64) {
        self.holds.insert(archive, (stored, cx.now + HOLD_TIME));
    }

    /// Takes only the holds that it lacks or that have moved on, so that two voters cannot renew one for each other.
    pub fn heard_from_voter(&mut self, cx: &Context, holds: &[KnownHold]) {
        for &KnownHold {
            archive,
            stored,
            left,
        } in holds
        {
            let lapses_at = cx.now + left.min(HOLD_TIME);
            let is_outdated = |(known, _): &(u64, Moment)| *known < stored;
            if self.holds.get(&archive).is_none_or(is_outdated) {
                self.holds.insert(archive, (stored, lapses_at));
            }
        }
    }

    /// A voter that has restarted may prune as soon as it has been answered.
    pub fn tell_at_once(&mut self, cx: &Context) {
        self.next_telling = cx.now;
    }

    pub fn tell(&mut self, cx: &mut Context, others: impl Iterator<Item = VoterId>) {
        self.forget_lapsed(cx);
        if self.holds.is_empty()
            || cx.format_level < LEVEL_WITH_TOLD_HOLDS
            || !cx.tick(&mut self.next_telling, TELL_PERIOD)
        {
            return;
        }
        let holds =
            Vec::from_iter(
                self.holds
                    .iter()
                    .map(|(&archive, &(stored, lapses_at))| KnownHold {
                        archive,
                        stored,
                        left: lapses_at.since(cx.now),
                    }),
            );
        others.for_each(|voter| cx.send(voter, Message::Holds(holds.clone())));
    }

    /// The last entry that no archive needs.
    pub fn prunable_through(&mut self, cx: &Context) -> u64 {
        self.forget_lapsed(cx);
        (self.holds.values().map(|(stored, _)| *stored).min()).unwrap_or(u64::MAX)
    }

    fn forget_lapsed(&mut self, cx: &Context) {
        self.holds.retain(|_, (_, lapses_at)| cx.now < *lapses_at);
    }
}
