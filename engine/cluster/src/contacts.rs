//! Which voters a node keeps links to.

use crate::context::Context;
use crate::roster::Roster;
use crate::{Config, Effect, LinkOp, Member, VoterId};
use std::collections::BTreeMap;
use worldkeep_schema::Moment;

/// The voters to talk to, and the links to them.
pub(crate) struct Contacts {
    /// The voters, and then the spare if there is one.
    configured: Vec<Member>,
    /// On a voter: the machine that is the spare when a world is founded.
    first_spare: Option<VoterId>,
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
            first_spare: config.spare.as_ref().map(|spare| spare.id),
            ..Self::of_edge(config)
        }
    }

    pub fn of_edge(config: &Config) -> Self {
        Self {
            configured: config.listed().cloned().collect(),
            first_spare: None,
            members: config.voters.clone(),
            expelled: Vec::new(),
            dialled: BTreeMap::new(),
            former: Vec::new(),
        }
    }

    pub fn configured(&self) -> &[Member] {
        &self.configured
    }

    pub fn members(&self) -> &[Member] {
        &self.members
    }

    pub fn first_spare(&self) -> Option<VoterId> {
        self.first_spare
    }

    /// The listed machines that have no seat, if the configuration has a spare.
    pub fn spares(&self) -> impl Iterator<Item = &Member> {
        let has_seat = |id| self.members.iter().any(|member| member.id == id);
        (self.configured.iter()).filter(move |it| {
            self.first_spare.is_some() && !has_seat(it.id) && !self.expelled.contains(&it.id)
        })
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
        let until = cx.now + 5 * cx.tuning.patience();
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
            let configured = |id| {
                self.configured
                    .iter()
                    .find(|member| member.id == id)
                    .cloned()
            };
            let listed = self.configured.iter().map(|member| member.id);
            self.expelled = listed.filter(|id| roster.has_expelled(*id)).collect();
            self.members = roster
                .members()
                .map(|member| configured(member.id).unwrap_or(member))
                .collect();
        }
        self.former.retain(|(_, until)| cx.now < *until);
        cx.peers.spares = self.spares().map(|spare| spare.id.into()).collect();
        let wanted = self
            .members
            .iter()
            .chain(self.spares())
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
