//! Which voters a node keeps links to.

use crate::context::Context;
use crate::roster::Roster;
use crate::{Config, Effect, LinkOp, Member, VoterId};
use std::collections::BTreeMap;
use worldkeep_schema::Moment;

/// The voters to talk to, and the links to them.
pub(crate) struct Contacts {
    config: Config,
    /// The node's file is from before a promotion, and `config` is what it stands for now.
    is_file_outdated: bool,
    /// An edge has no use for the spare until that has a seat.
    is_edge: bool,
    /// On a machine that keeps the log: the world has one voter, and the file lists two more.
    is_growing: bool,
    members: Vec<Member>,
    /// Those of the configured that an operator has removed.
    expelled: Vec<VoterId>,
    dialled: BTreeMap<VoterId, String>,
    /// Machines that have lost their seats, and until when they are still dialled to be told so.
    former: Vec<(Member, Moment)>,
}

impl Contacts {
    pub fn of_voter(config: &Config) -> Self {
        Self {
            is_edge: false,
            ..Self::of_edge(config)
        }
    }

    pub fn of_edge(config: &Config) -> Self {
        Self {
            config: config.clone(),
            is_file_outdated: false,
            is_edge: true,
            is_growing: false,
            members: config.voters.clone(),
            expelled: Vec::new(),
            dialled: BTreeMap::new(),
            former: Vec::new(),
        }
    }

    /// The voters, and then the spare if there is one.
    pub fn configured(&self) -> impl Iterator<Item = &Member> + Clone {
        self.config.seat_holders()
    }

    /// Must come before any other look at a roster that may be a promoted world's.
    pub fn follow_promotion(&mut self, roster: &Roster) {
        if let Some(config) = self.config.after_promotion(roster) {
            (self.config, self.is_file_outdated) = (config, true);
        }
    }

    pub fn is_file_outdated(&self) -> bool {
        self.is_file_outdated
    }

    /// What a roster of one voter becomes, if the file lists two more.
    pub fn grown(&self, roster: &Roster) -> Option<Roster> {
        roster.grown(&self.config.voters)
    }

    pub fn follow_growth(&mut self, roster: Option<&Roster>) {
        self.is_growing = !self.is_edge && roster.is_some_and(|it| self.grown(it).is_some());
    }

    pub fn is_growing(&self) -> bool {
        self.is_growing
    }

    /// For a file that has changed since the start.
    pub fn list_voters(&mut self, voters: Vec<Member>) {
        (self.config.copies).retain(|copy| voters.iter().all(|it| it.id != copy.id));
        (self.config.voters, self.is_file_outdated) = (voters, false);
    }

    pub fn members(&self) -> &[Member] {
        &self.members
    }

    fn has_seat(&self, id: VoterId) -> bool {
        self.members.iter().any(|member| member.id == id)
    }

    /// On a voter: the machine that is the spare when a world is founded.
    pub fn first_spare(&self) -> Option<VoterId> {
        let spare = self.config.spare.as_ref().filter(|_| !self.is_edge);
        spare.map(|spare| spare.id)
    }

    /// The listed machines that have no seat, if the configuration has a spare or the world is to grow.
    pub fn spares(&self) -> impl Iterator<Item = &Member> {
        let has_spares = self.first_spare().is_some() || self.is_growing;
        self.configured().filter(move |it| {
            has_spares && !self.has_seat(it.id) && !self.expelled.contains(&it.id)
        })
    }

    pub fn lists_copy(&self, id: VoterId) -> bool {
        self.config.lists_copy(id)
    }

    pub fn copies(&self) -> impl Iterator<Item = &Member> {
        (self.config.copies.iter()).filter(|it| !self.has_seat(it.id))
    }

    /// The machines that keep the log without a vote.
    pub fn followers(&self) -> impl Iterator<Item = &Member> {
        self.spares().chain(self.copies())
    }

    pub fn is_follower(&self, id: VoterId) -> bool {
        self.followers().any(|it| it.id == id)
    }

    /// All machines that keep the log, but for `own`.
    pub fn others(&self, own: VoterId) -> impl Iterator<Item = VoterId> {
        let all = self.members.iter().chain(self.followers());
        all.map(|it| it.id).filter(move |id| *id != own)
    }

    pub fn dialled(&self) -> impl Iterator<Item = VoterId> {
        self.dialled.keys().copied()
    }

    pub fn former(&self) -> impl Iterator<Item = VoterId> {
        self.former.iter().map(|(member, _)| member.id)
    }

    /// One machine that is shut out cannot serve, and so dials until it learns why. Two would go on
    /// as a world of their own. Returns whether there are two.
    pub fn keep_shut_out_pair(&mut self, cx: &Context, roster: &Roster) -> bool {
        let until = cx.now + cx.tuning.farewell_to_pair();
        let former = self.members.iter().filter(|it| roster.shuts_out(it.id));
        let former = Vec::from_iter(former.map(|member| (member.clone(), until)));
        let is_pair = former.len() > 1;
        if is_pair {
            self.former = former;
        }
        is_pair
    }

    /// Follows the roster, if there is one, and keeps links to the voters that `dials` picks.
    pub fn update(
        &mut self,
        cx: &mut Context,
        roster: Option<&Roster>,
        dials: impl Fn(VoterId) -> bool,
    ) {
        if let Some(roster) = roster {
            self.follow_promotion(roster);
            self.follow_growth(Some(roster));
            let configured = |id| self.config.seat_holders().find(|it| it.id == id).cloned();
            let listed = self.config.seat_holders().map(|member| member.id);
            self.expelled = listed.filter(|id| roster.has_expelled(*id)).collect();
            self.members = roster
                .members()
                .map(|member| configured(member.id).unwrap_or(member))
                .collect();
        }
        self.former.retain(|(_, until)| cx.now < *until);
        cx.peers.followers = self.followers().map(|it| it.id.into()).collect();
        let wanted = self
            .members
            .iter()
            .chain(self.followers())
            .filter(|member| dials(member.id));
        let wanted: BTreeMap<_, _> = wanted
            .chain(self.former.iter().map(|(member, _)| member))
            .map(|member| (member.id, member.address.clone()))
            .collect();
        for id in self.dialled.keys().filter(|id| !wanted.contains_key(id)) {
            cx.emit(Effect::Link(LinkOp::HangUp((*id).into())));
        }
        for (id, address) in wanted
            .iter()
            .filter(|(id, address)| self.dialled.get(id) != Some(address))
        {
            cx.emit(Effect::Link(LinkOp::Dial {
                peer: (*id).into(),
                address: address.clone(),
            }));
        }
        self.dialled = wanted;
    }
}
