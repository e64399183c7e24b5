//! What a voter shows of itself to operators.

use super::consensus::Consensus;
use super::metadata::Ban;
use super::{Phase, Voter};
use crate::context::Context;
use crate::wire::Profile;
use crate::{Member, ProgramLevels, Role, Status, VoterStatus};

impl Voter {
    fn is_working(&self, cx: &Context) -> bool {
        self.gate.is_serving()
            && !matches!(self.phase, Phase::Recovering(_))
            && !(self.store.disk_low || self.store.is_stalled(cx))
    }

    fn levels(&self, cx: &Context) -> ProgramLevels {
        ProgramLevels {
            own: cx.format_level_max,
            of_edges: self.feed.format_level_max(),
        }
    }

    pub(super) fn profile(&self, cx: &Context) -> Profile {
        Profile {
            place: self.place.clone(),
            is_working: self.is_working(cx),
            levels: self.levels(cx),
            synced: match &self.phase {
                Phase::Spare(spare) if spare.holds_other_history() => 0,
                _ => self.durable().min(self.store.synced_index()),
            },
        }
    }

    pub fn status(&self, cx: &Context) -> Status {
        let consensus = self.phase.consensus();
        let synced = |id| {
            let seat = self.store.roster()?.seat(id)?;
            consensus
                .filter(|consensus| consensus.primary().is_some())
                .map(|consensus| consensus.raft_core().matched(seat))
        };
        let out = (self.voter_that_is_out()).filter(|_| self.store.is_lineage_synced());
        let role = match self.phase.role() {
            Role::Standby if self.is_taking_seat => Role::Recovering,
            Role::Spare if self.is_copy() => Role::Copy,
            role => role,
        };
        let is_own = |member: &Member| member.id == self.store.id();
        let describe = |member: &Member| VoterStatus {
            place: match is_own(member) {
                true => self.place.clone(),
                false => self.profiles.place(member.id),
            },
            is_working: match is_own(member) {
                true => self.is_working(cx),
                false => self.profiles.is_working(cx, member.id),
            },
            levels: match is_own(member) {
                true => Some(self.levels(cx)),
                false => self.profiles.levels(cx, member.id),
            },
            lag: (consensus.is_some() && self.contacts.is_follower(member.id))
                .then(|| self.profiles.lag(cx, member.id)),
            member: member.clone(),
            synced: synced(member.id),
            is_out: out == Some(member.id),
            heard: cx.peers.pinged_by.get(&member.id).copied(),
            is_refused: (self.store.roster().and_then(|it| it.seat(member.id)))
                .is_some_and(|seat| self.store.refuses(seat)),
        };
        Status {
            id: self.store.id().into(),
            role,
            world: cx.world,
            term: self.store.term(),
            primary: self.primary_id(cx),
            serving: self.gate.is_serving(),
            waiting_for: match (self.checkpoints.download(), &self.phase) {
                _ if let Some(Ban::Succeeded(successor)) = self.store.ban() => Some(format!(
                    "its end, since a copy was promoted to world {}",
                    successor.world
                )),
                _ if let Some(words) = self.choice_awaits() => Some(words),
                (Some(download), _) if !self.gate.is_serving() => Some(download.describe()),
                _ if let Some(words) = self.stand_in_awaits(cx) => Some(words),
                _ if self.listens_for_edges() => {
                    Some("word from any edge or backup that is ahead of its disk".into())
                }
                (_, Phase::Recovering(recovery)) => self
                    .joining_awaits(cx)
                    .or_else(|| self.claim_awaits(cx))
                    .or_else(|| Some(recovery.waiting_for(cx, self))),
                (_, Phase::Spare(_)) if cx.world.is_none() => {
                    Some("a voter that holds a world".into())
                }
                (_, Phase::Spare(spare))
                    if self.contacts.is_growing()
                        && !self.is_copy()
                        && spare.is_idle()
                        && !self.gate.is_serving() =>
                {
                    Some(
                        "`worldkeep grow`, once the file of the world's voter lists this one"
                            .into(),
                    )
                }
                (_, Phase::Spare(spare)) => (self.gate.waiting_for(cx))
                    .map(|reason| spare.awaits_operator(role.name()).unwrap_or(reason)),
                _ => (self.gate.waiting_for(cx))
                    .map(|reason| self.world_awaits(cx).unwrap_or(reason)),
            },
            erased: self.reported_commit.erased(),
            log_end: self.store.log.end(),
            durable: self.durable(),
            released: self.gate.released().unwrap_or(0),
            applied: self.gate.applied(),
            lag: self.gate.lag(cx),
            checkpoint: self.checkpoints.position(),
            disk_low: self.store.disk_low,
            disks_full: consensus.is_some_and(Consensus::disks_full),
            sync_gap: self.store.sync_gap(cx),
            commit_time: consensus.and(self.commit_times.own()),
            clock_error_micros: self.clocks.error_micros(cx.clock()),
            voters: self.contacts.members().iter().map(describe).collect(),
            spares: self.contacts.spares().map(describe).collect(),
            has_ready_spare: self.ready_spare(cx).is_some(),
            copies: self.contacts.copies().map(describe).collect(),
            is_file_outdated: self.contacts.is_file_outdated(),
            has_one_voter: self.store.roster().and_then(|it| it.sole_voter()).is_some(),
            source: None,
            second_source: None,
            second_copies: self.feed.second_copies(cx),
            children: self.feed.children(),
            descendants: self.feed.descendants().into(),
            round_trips: cx.peers.round_trips(cx.now),
            counters: cx.counters,
        }
    }
}
