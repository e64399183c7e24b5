//! Sorts the holders of shared work so that no player's charge tells where another's hidden rows have led.
//!
//! Those whom hidden rows lead to a topic are a party for each outline of query, and all others are one.
//! Each party answers for all the work, as if the others were not there.

use crate::deltas::TopicId;
use crate::plans::Prepared;
use crate::topics::{Role, TopicGroup, Topics};
use crate::work_cause::WorkCause;
use foldhash::fast::FixedState;
use hashbrown::HashMap;
use worldkeep_schema::{Identity, TableId};

/// Players, each with a count.
#[derive(Default)]
pub(super) struct Players(HashMap<Identity, u32, FixedState>);

/// The players who have queries that follow hidden rows.
#[derive(Default)]
pub(super) struct Askers(HashMap<Asked, Players, FixedState>);

/// What a query's text alone tells.
#[derive(Clone, Copy, Eq, Hash, PartialEq)]
pub(super) enum Asked {
    Outline(u64),
    Table(TableId),
}

#[derive(Default)]
pub(super) struct Party {
    /// Whoever asks this may be among its holders, if hidden rows lead there.
    pub asked: Option<Asked>,
    pub holders: Players,
    pub work: usize,
    pub divided: usize,
    /// What each holder has been charged of that.
    pub charged: usize,
}

/// Whether a query with these topics follows rows that not everybody sees. Its first such row is picked openly.
pub(super) fn follows_hidden(topics: &Topics, prepared: &Prepared, held: &[TopicId]) -> bool {
    let mut groups = held.iter().map(|&id| topics.group_of(id));
    prepared.plan.has_rules()
        && groups.any(|it| it.is_guarded && matches!(it.form.role, Role::Anchor { .. }))
}

impl Asked {
    /// Names the party in which a query holds one of a group's causes. It has an `outline` if it follows hidden rows.
    pub fn party_of(cause: WorkCause, group: &TopicGroup, outline: Option<u64>) -> Option<Asked> {
        match cause {
            WorkCause::Topic(_) => outline.map(Asked::Outline),
            WorkCause::SemiJoin(_) if group.table().is_public() => outline.map(Asked::Outline),
            // This work grows with each topic, so no party could answer for it alone.
            _ => Some(Asked::Table(group.form.table)),
        }
    }

    fn all_of(prepared: &Prepared) -> impl Iterator<Item = Asked> {
        let tables = prepared.plan.tables_read().iter().copied();
        (tables.map(Asked::Table)).chain([Asked::Outline(prepared.outline)])
    }
}

impl Players {
    pub fn add(&mut self, player: Identity) {
        *self.0.entry(player).or_default() += 1;
    }

    pub fn remove(&mut self, player: Identity) {
        (self.0.entry(player)).and_replace_entry_with(|_, count| (count > 1).then(|| count - 1));
    }

    pub fn has(&self, player: Identity) -> bool {
        self.0.contains_key(&player)
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = Identity> {
        self.0.keys().copied()
    }
}

impl Askers {
    pub fn add(&mut self, player: Identity, prepared: &Prepared) {
        Asked::all_of(prepared).for_each(|it| self.0.entry(it).or_default().add(player));
    }

    pub fn remove(&mut self, player: Identity, prepared: &Prepared) {
        for asked in Asked::all_of(prepared) {
            self.0
                .entry(asked)
                .and_replace_entry_with(|_, mut players| {
                    players.remove(player);
                    (players.count() > 0).then_some(players)
                });
        }
    }
}

impl Party {
    /// Whether it has several players, or could have with other hidden rows.
    pub fn may_be_crowd(&self, askers: &Askers) -> bool {
        let askers = self.asked.and_then(|it| askers.0.get(&it));
        self.holders.count() > 1
            || askers.is_some_and(|it| it.count() > 1 || !it.iter().eq(self.holders.iter()))
    }
}
