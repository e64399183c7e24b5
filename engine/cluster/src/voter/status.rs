//! What a voter shows of itself to operators.

use super::consensus::Consensus;
use super::fork::Fork;
use super::metadata::Ban;
use super::wait::Wait;
use super::{Phase, Voter};
use crate::context::Context;
use crate::{Member, Role, Status, VoterStatus};

impl Voter {
    /// The first reason that an operator could act on, or else the one that keeps it from serving.
    fn wait(&self, cx: &Context, role: Role) -> Option<Wait<'_>> {
        let (store, membership, restart) = (&self.store, &self.membership, &self.restart);
        let is_serving = self.gate.is_serving();
        let progress = self.gate.waiting_for(cx).map(Wait::Progress);
        match &self.phase {
            _ if let Some(Ban::Succeeded(successor)) = store.ban() => {
                Some(Wait::End(successor.world))
            }
            _ if let Some(reason) = &self.no_room => Some(Wait::Progress(reason.clone())),
            _ if let Some(rival) = store.siblings().rival() => {
                let unapplied = store.log.end().index.saturating_sub(self.gate.applied());
                Some(Wait::Sibling(rival, unapplied))
            }
            _ if self.is_set_aside() => Some(restart.set_aside.wait(store)),
            Phase::Recovering(_)
                if let Some(rival) = restart.set_aside.rival(store, membership) =>
            {
                let fork = Fork::BestIsForeign(rival);
                Some(Wait::Fork { fork, unread: None })
            }
            _ if let Some(download) = self.checkpoints.download().filter(|_| !is_serving) => {
                Some(Wait::Progress(download.describe()))
            }
            _ if store.hides_its_world() => Some(Wait::UnreadableFiles),
            _ if let Some(wait) = membership.wait_for_stand_in(cx, store) => Some(wait),
            _ if restart.reported_commit.listens_for_edges(store) => Some(Wait::Edges),
            Phase::Recovering(recovery) => (restart.joining.wait(cx, store, membership))
                .or_else(|| self.wait_for_claim(cx))
                .or_else(|| Some(recovery.wait(cx, self))),
            Phase::Spare(_) if cx.world.is_none() => Some(Wait::World),
            Phase::Spare(spare)
                if membership.contacts.is_growing() && !self.is_copy() && spare.is_idle() =>
            {
                progress.and(Some(Wait::Growth))
            }
            Phase::Spare(spare) => progress.map(|it| spare.wait_for_operator(role).unwrap_or(it)),
            Phase::Running(_) => progress.map(|it| self.wait_of_world(cx).unwrap_or(it)),
        }
    }

    /// The voters whose word this run needs before it can follow the restart rule.
    fn wait_for_claim(&self, cx: &Context) -> Option<Wait<'static>> {
        let (store, claims) = (&self.store, &self.restart.claims);
        let is_claiming = claims.is_claiming(store);
        if is_claiming && claims.hears_rival(cx) {
            return Some(Wait::Twin(store.id()));
        }
        if store.is_sole_voter() {
            return self.wait_for_newcomer();
        }
        (is_claiming && self.membership.successors(store).is_empty())
            .then(|| self.wait_for_answers(cx, claims.undecided(store, &self.membership)))
    }

    pub fn status(&self, cx: &Context) -> Status {
        let consensus = self.phase.consensus();
        let synced = |id| {
            let seat = self.store.roster()?.seat(id)?;
            consensus
                .filter(|consensus| consensus.primary().is_some())
                .map(|consensus| consensus.raft_core().matched(seat))
        };
        let out = (self.store.voter_that_is_out()).filter(|_| self.store.is_lineage_synced());
        let role = match self.phase.role() {
            Role::Standby if self.is_taking_seat => Role::Recovering,
            Role::Spare if self.is_copy() => Role::Copy,
            role => role,
        };
        let is_own = |member: &Member| member.id == self.store.id();
        let describe = |member: &Member| VoterStatus {
            place: self.place_of(member.id),
            is_working: self.is_working(cx, member.id),
            levels: match is_own(member) {
                true => Some(self.levels(cx)),
                false => self.profiles.levels(cx, member.id),
            },
            lag: (consensus.is_some() && self.membership.contacts.is_follower(member.id))
                .then(|| self.profiles.lag(cx, member.id)),
            world_bytes_max_when_back: (self.profiles.world_bytes_max(member.id))
                .filter(|_| self.membership.hearing.is_silent(cx, member.id)),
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
            waiting_for: self.wait(cx, role).map(|it| it.to_string()),
            erased: self.restart.reported_commit.erased(),
            log_end: self.store.log.end(),
            durable: self.durable(),
            released: self.gate.released().unwrap_or(0),
            applied: self.gate.applied(),
            lag: self.gate.lag(cx),
            checkpoint: self.checkpoints.position(),
            disk_low: self.store.disk_low,
            disks_full: consensus.is_some_and(Consensus::disks_full),
            sync_gap: self.store.sync_gap(cx),
            commit_time: consensus.and(self.commit_times.own(cx)),
            clock_error_micros: self.clocks.error_micros(cx.clock()),
            voters: self
                .membership
                .contacts
                .members()
                .iter()
                .map(describe)
                .collect(),
            spares: self.membership.contacts.spares().map(describe).collect(),
            has_ready_spare: self.has_ready_spare(cx),
            survives_any_machine: self.survives_any_machine(cx),
            copies: self.membership.contacts.copies().map(describe).collect(),
            is_file_outdated: self.membership.contacts.is_file_outdated(),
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
