//! The topics that somebody holds, each kept once.
//!
//! A topic lives from [`Topics::selection`] or [`Topics::ranking`] until a [`Topics::sweep`] finds
//! it unheld. So work that fails half way leaves nothing behind, and ids stay valid between sweeps.

mod cell_tables;
mod exclusions;
mod form;
mod group;
mod holds;
mod index;
mod kept_order;
mod permits;
mod plain_updates;
mod r_tree;
mod ranking;
mod ranking_topics;
mod viewer_index;

pub(crate) use form::{Form, Role, sole_code};
pub(crate) use group::TopicGroup;
pub(crate) use index::{Fit, for_each_short_code, short_code};
pub(crate) use ranking::{Boundary, BoundaryMove, Ranking, RankingReader, RankingSpec};

use crate::Limits;
use crate::deltas::TopicId;
use crate::work_cause::WorkCause;
use cell_tables::{KeptTable, RouterLink};
use form::Sameness;
use hashbrown::{DefaultHashBuilder, HashMap};
use plain_updates::PlainUpdates;
use smallvec::SmallVec;
use std::hash::{BuildHasher, Hash};
use std::ops::{Index, IndexMut};
use worldkeep_query::{Catalog, Selection};
use worldkeep_schema::{Offset, TableId};
use worldkeep_search::{WorldAt, work};
use worldkeep_store::{Slab, SlotId, SlotIndex};

/// These figures include the slack of hash tables. `tests/subscription_memory.rs` compares them with an
/// allocator's. The first is for a topic's entries in its group's index, in the loads, in the router and in a fanout.
const TOPIC_BYTES: usize = size_of::<Topic>() + 192;
/// One that its key does not decide has an account of its own, and may have a tree or a permit.
const TRIED_FILTER_BYTES: usize = 1536;
const GROUP_BYTES: usize = 3072;

#[derive(Default)]
pub(crate) struct Topics {
    topics: Slab<Topic>,
    /// By the hash of each topic's role and subject, unless its group knows it by its key.
    interned: SlotIndex,
    hasher: DefaultHashBuilder,
    groups: Slab<TopicGroup>,
    forms: HashMap<Form, TopicGroupId>,
    largest_row_count: u32,
    /// How many of the groups are of counts.
    count_groups: usize,
    /// By table id.
    interests: Vec<Interest>,
    maybe_unheld: Vec<TopicId>,
    router: Option<RouterLink>,
    /// How many more rows rankings may keep in order.
    ordered_room: usize,
    ordered_rows_max: usize,
    /// How many more joined values permits may list.
    joined_room: usize,
    bytes: usize,
    counted_bytes: usize,
    boundary_bytes: usize,
}

type TopicHash = [u8; 8];

#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub(crate) struct TopicGroupId(pub u32);

/// What a move needs of every topic comes first, and takes one cache line.
#[repr(C, align(64))]
pub(crate) struct Topic {
    pub group: TopicGroupId,
    /// `None` until its rows are first read, and always for anchors and inputs.
    row_count: Option<u32>,
    /// Whether changed rows and new bindings can find it.
    pub listed: bool,
    /// While it has no row count: how many rows it has gained since its size was last bounded.
    pub growth: u16,
    /// How many subscribers hold it.
    pub holders: u32,
    /// How many queries hold it that follow no hidden row.
    open_holds: u32,
    /// The one that the router keeps of its rows.
    table: Option<KeptTable>,
    /// The offset at which it was made.
    pub born: Offset,
    /// An anchor's subscribers, or an input's rankings.
    pub dependents: SmallVec<[u32; 4]>,
    pub subject: Subject,
}

pub(crate) enum Subject {
    Selection(Selection),
    Ranking(Box<Ranking>),
}

/// The groups that a change to one table can affect.
#[derive(Clone, Default)]
pub(crate) struct Interest {
    pub anchors: Vec<TopicGroupId>,
    /// Those that select from it, for connections or for rankings.
    pub selecting: Vec<TopicGroupId>,
    /// Those that have a semi-join to it.
    pub joining: Vec<TopicGroupId>,
    /// Those that may list its joined values.
    pub listing: Vec<TopicGroupId>,
    plain_updates: Option<PlainUpdates>,
}

static NO_INTEREST: Interest = Interest {
    anchors: Vec::new(),
    selecting: Vec::new(),
    joining: Vec::new(),
    listing: Vec::new(),
    plain_updates: None,
};

impl Interest {
    /// Whether there are more groups than a game's own queries make, so that it matters whose they are.
    #[inline]
    pub fn is_crowded(&self) -> bool {
        self.anchors.len() + self.selecting.len() + self.joining.len() > 64
    }
}

impl Subject {
    fn bytes(&self) -> usize {
        TOPIC_BYTES
            + match self {
                // A short key lies in the topic, and its length would tell something of its value.
                Subject::Selection(it) if form::is_exact(it) => {
                    it.bytes()
                        - it.filter.key.len()
                            * usize::from(it.filter.key.len() <= it.filter.key.inline_size())
                }
                Subject::Selection(it) => {
                    let by_viewer = it
                        .semi_joins
                        .iter()
                        .map(|it| viewer_index::bytes_for(&it.filter));
                    2 * it.bytes()
                        + it.filters().count() * TRIED_FILTER_BYTES
                        + by_viewer.max().unwrap_or(0)
                }
                Subject::Ranking(it) => size_of_val(&it.spec.inputs[..]) * 4 + TRIED_FILTER_BYTES,
            }
    }
}

impl TopicGroupId {
    #[inline]
    fn slot(self) -> SlotId {
        SlotId(self.0)
    }
}

impl Topic {
    #[inline]
    pub fn row_count(&self) -> Option<u32> {
        self.row_count
    }

    #[inline]
    pub fn selection(&self) -> &Selection {
        match &self.subject {
            Subject::Selection(selection) => selection,
            Subject::Ranking(_) => unreachable!("a ranking is in no index"),
        }
    }

    pub fn ranking(&self) -> Option<&Ranking> {
        match &self.subject {
            Subject::Ranking(ranking) => Some(ranking),
            Subject::Selection(_) => None,
        }
    }

    pub fn boundary_bytes(&self) -> usize {
        self.ranking()
            .map_or(0, |it| it.state.boundary.long_bytes())
    }

    fn remove_dependent(&mut self, dependent: u32) {
        let position = self.dependents.iter().position(|&other| other == dependent);
        self.dependents.swap_remove(position.expect("a dependent"));
    }
}

impl Topics {
    pub fn new(limits: &Limits) -> Topics {
        Topics {
            ordered_room: limits.ordered_rows_max,
            ordered_rows_max: limits.ordered_rows_max,
            joined_room: limits.joined_values_max,
            ..Topics::default()
        }
    }

    pub fn len(&self) -> usize {
        self.topics.len()
    }

    /// Without the rows and values that have limits of their own.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.bytes + self.boundary_bytes + self.groups.len() * GROUP_BYTES
    }

    /// The same as if the queries that follow hidden rows shared no topic. A player can measure this sum by
    /// filling the node, so it must not show where those rows lead.
    #[inline]
    pub fn counted_bytes(&self) -> usize {
        self.counted_bytes + self.boundary_bytes + self.groups.len() * GROUP_BYTES
    }

    /// The part of either that is for the long rows at which rankings end.
    #[inline]
    pub fn boundary_bytes(&self) -> usize {
        self.boundary_bytes
    }

    #[inline]
    pub fn set_row_count(&mut self, id: TopicId, count: u32) {
        self[id].row_count = Some(count);
        self.largest_row_count = self.largest_row_count.max(count);
    }

    /// For a count, whose rows nobody gets, and so no limit applies to.
    pub fn set_count(&mut self, id: TopicId, count: u32) {
        self[id].row_count = Some(count);
    }

    /// How many rows a connection gets of it.
    pub fn sent_rows(&self, id: TopicId) -> usize {
        usize::from(!self.role(id).is_count()) * self[id].row_count.unwrap_or(0) as usize
    }

    #[inline]
    pub fn has_counts(&self) -> bool {
        self.count_groups > 0
    }

    /// That any topic has ever had.
    #[inline]
    pub fn largest_row_count(&self) -> u32 {
        self.largest_row_count
    }

    pub fn group_count(&self) -> usize {
        self.groups.len()
    }

    pub fn ids(&self) -> impl Iterator<Item = TopicId> {
        self.topics.iter().map(|(slot, _)| TopicId(slot.0))
    }

    #[inline]
    pub fn interest(&self, table: TableId) -> &Interest {
        self.interests
            .get(usize::from(table.0))
            .unwrap_or(&NO_INTEREST)
    }

    #[inline]
    pub fn group_of(&self, topic: TopicId) -> &TopicGroup {
        &self[self[topic].group]
    }

    #[inline]
    pub fn role(&self, topic: TopicId) -> Role {
        self.group_of(topic).form.role
    }

    /// A hint that this topic is about to be held, released or counted.
    #[inline]
    pub fn prefetch(&self, topic: TopicId) {
        self.topics.line(topic.slot()).prefetch();
    }

    /// A hint that its subject and its dependents are needed too.
    #[inline]
    pub fn prefetch_subject(&self, topic: TopicId) {
        let second = self.topics.line(topic.slot()).next();
        second.prefetch();
        second.next().prefetch();
    }

    /// A hint that [`Topics::selection`] is about to be asked for this.
    #[inline]
    pub fn foresee(&self, role: Role, selection: &Selection) {
        if let Some((group, code)) = self.by_key(role, selection) {
            self[group].prefetch(code);
        }
    }

    pub fn selection(&mut self, world_at: WorldAt, role: Role, selection: Selection) -> TopicId {
        let same = |subject: &Subject| matches!(subject, Subject::Selection(s) if Sameness::of(s) == Sameness::of(&selection));
        let keyed = self.by_key(role, &selection);
        let known = match keyed {
            Some((group, code)) => self[group].topic_with(code),
            None => {
                (self.hash_unless_keyed(role, &selection)).and_then(|it| self.find(it, role, same))
            }
        };
        if let Some(known) = known {
            self.prefetch(known);
            return known;
        }
        let group = keyed.map_or_else(
            || self.group_for(world_at.catalog, Form::of(role, &selection)),
            |it| it.0,
        );
        self.add(world_at, group, Subject::Selection(selection))
    }

    /// Must be given each row that a commit writes or stops hiding, before any join is followed.
    #[inline]
    pub fn note(&mut self, after: WorldAt, table: TableId, row: &[u8]) {
        for position in 0..self.interest(table).listing.len() {
            let id = self.interest(table).listing[position];
            let row = (after.catalog.table(table), row);
            self.groups[id.slot()].note(after, row, &mut self.joined_room);
        }
    }

    /// The topics that the commit at `offset` has made, or has left with no holder. They may repeat.
    #[inline]
    pub fn turnover(&self, offset: Offset) -> impl Iterator<Item = TopicId> {
        let ids = self.maybe_unheld.iter().copied();
        ids.filter(move |&id| self[id].holders == 0 || self[id].born == offset)
    }

    /// The same topic here as `id` is among `others`, which stand at the same offset.
    pub fn copy(&mut self, world_at: WorldAt, others: &Topics, id: TopicId) -> TopicId {
        let (topic, role) = (&others[id], others.role(id));
        let Some(ranking) = topic.ranking() else {
            let copy = self.selection(world_at, role, topic.selection().clone());
            (self[copy].row_count.or(topic.row_count)).inspect(|&it| self.set_row_count(copy, it));
            return copy;
        };
        let mut spec = ranking.spec.clone();
        (spec.inputs.iter_mut()).for_each(|input| *input = self.copy(world_at, others, *input));
        self.known_ranking(role, &spec).unwrap_or_else(|| {
            let state = ranking.state.copy_within(self.ordered_room);
            let row_count = topic.row_count.expect("a ranking is counted");
            self.add_ranking(world_at, role, Ranking { spec, state }, row_count)
        })
    }

    /// Visits all that commits work for on a topic's behalf.
    #[inline]
    pub fn for_each_cause(&self, id: TopicId, mut visit: impl FnMut(WorkCause)) {
        let topic = &self[id];
        let Some(search) = &self[topic.group].form.search else {
            return visit(WorkCause::Topic(id));
        };
        visit(WorkCause::TopicGroup(topic.group));
        if search.exact {
            return;
        }
        visit(WorkCause::Topic(id));
        for (position, semi_join) in topic.selection().semi_joins.iter().enumerate() {
            if search.driver != Some(position) {
                visit(WorkCause::of_semi_join(
                    topic.group,
                    position,
                    &semi_join.filter,
                ));
            }
        }
    }

    #[inline]
    pub fn sweep(&mut self) {
        while let Some(id) = self.maybe_unheld.pop() {
            let is_unheld = |topic: &Topic| topic.holders == 0 && topic.dependents.is_empty();
            if self.topics.get(id.slot()).is_some_and(is_unheld) {
                self.remove(id);
            }
        }
    }

    /// The group that knows `selection` by its key alone, if there is one, and that key's code.
    #[inline]
    pub fn by_key(&self, role: Role, selection: &Selection) -> Option<(TopicGroupId, u64)> {
        let (code, filter) = (sole_code(selection)?, &selection.filter);
        let fits = |TopicGroup { form, .. }: &TopicGroup| {
            (form.table, form.role) == (filter.table, role)
                && (form.search.as_ref()).is_some_and(|s| {
                    s.exact && s.filing.equal == filter.equal && s.gate == *filter.gate()
                })
        };
        let Interest {
            anchors, selecting, ..
        } = self.interest(filter.table);
        // Trying a few is quicker than making a form.
        let mut likely = selecting.iter().chain(anchors).take(8).copied();
        let group = likely
            .find(|&id| fits(&self[id]))
            .or_else(|| self.forms.get(&Form::of(role, selection)).copied());
        Some((group?, code))
    }

    fn hash_unless_keyed(&self, role: Role, selection: &Selection) -> Option<TopicHash> {
        (sole_code(selection).is_none()).then(|| self.hash(role, &Sameness::of(selection)))
    }

    fn hash(&self, role: Role, subject: &impl Hash) -> TopicHash {
        self.hasher.hash_one((role, subject)).to_le_bytes()
    }

    fn find(
        &self,
        hash: TopicHash,
        role: Role,
        same: impl Fn(&Subject) -> bool,
    ) -> Option<TopicId> {
        let is_it = |SlotId(id)| same(&self[TopicId(id)].subject) && self.role(TopicId(id)) == role;
        self.interned.find(&hash, is_it).map(|slot| TopicId(slot.0))
    }

    fn add(&mut self, world_at: WorldAt, group: TopicGroupId, subject: Subject) -> TopicId {
        world_at.budget.spend(work::TOPIC);
        self.bytes += subject.bytes();
        self.groups[group.slot()].topic_count += 1;
        let topic = TopicId(
            self.topics
                .insert(Topic {
                    subject,
                    group,
                    born: world_at.offset,
                    row_count: None,
                    listed: false,
                    growth: 0,
                    holders: 0,
                    open_holds: 0,
                    table: None,
                    dependents: SmallVec::new(),
                })
                .0,
        );
        self.list(world_at, topic);
        self.maybe_unheld.push(topic);
        topic
    }

    /// Lets changed rows and new bindings find one that is not listed. No equal one may be.
    pub fn list(&mut self, world_at: WorldAt, id: TopicId) {
        self[id].listed = true;
        self.tell_router_of_topic(id, true);
        if let Some(hash) = self.hash_of(id) {
            self.interned.insert(&hash, id.slot());
        }
        let topic = &self.topics[id.slot()];
        if let Subject::Selection(selection) = &topic.subject {
            let group = &mut self.groups[topic.group.slot()];
            let followed = group.followed_columns();
            group.insert(
                (topic.group, id),
                selection,
                (world_at, &mut self.joined_room),
            );
            if group.followed_columns() != followed {
                self.review_plain_updates(selection.filter.table);
            }
        }
    }

    /// Commits then do nothing for it, so all who hold it must be evicted, or read it for themselves.
    pub fn unlist(&mut self, id: TopicId) {
        if !std::mem::take(&mut self[id].listed) {
            return;
        }
        self.tell_router_of_topic(id, false);
        if let Some(hash) = self.hash_of(id) {
            self.interned.remove(&hash, id.slot());
        }
        let topic = &self.topics[id.slot()];
        if let Subject::Selection(selection) = &topic.subject {
            let group = &mut self.groups[topic.group.slot()];
            group.remove((topic.group, id), selection, &mut self.joined_room);
        }
    }

    fn hash_of(&self, id: TopicId) -> Option<TopicHash> {
        match &self[id].subject {
            Subject::Selection(selection) => self.hash_unless_keyed(self.role(id), selection),
            Subject::Ranking(ranking) => Some(self.hash(self.role(id), &ranking.spec)),
        }
    }

    fn remove(&mut self, id: TopicId) {
        self.unlist(id);
        let topic = self.topics.remove(id.slot());
        self.bytes -= topic.subject.bytes();
        self.boundary_bytes -= topic.boundary_bytes();
        self.ordered_room += topic.ranking().map_or(0, |r| r.state.capacity());
        for &input in topic.ranking().iter().flat_map(|r| &r.spec.inputs) {
            self[input].remove_dependent(id.0);
            self.maybe_unheld.push(input);
        }
        let group = &mut self.groups[topic.group.slot()];
        group.topic_count -= 1;
        if group.topic_count == 0 {
            self.tell_router_of_group(topic.group, false);
            let form = self[topic.group].form.clone();
            self.for_each_list(&form, |groups| groups.retain(|&group| group != topic.group));
            self.groups.remove(topic.group.slot());
            self.forms.remove(&form);
            self.count_groups -= usize::from(form.role.is_count());
        }
    }

    fn group_for(&mut self, catalog: &Catalog, form: Form) -> TopicGroupId {
        if let Some(&known) = self.forms.get(&form) {
            return known;
        }
        let group = TopicGroupId(self.groups.insert(TopicGroup::new(catalog, form.clone())).0);
        self.tell_router_of_group(group, true);
        self.for_each_list(&form, |groups| {
            if groups.last() != Some(&group) {
                groups.push(group);
            }
        });
        self.count_groups += usize::from(form.role.is_count());
        self.forms.insert(form, group);
        group
    }

    /// Changes the lists of interest in which a group of this form belongs.
    fn for_each_list(&mut self, form: &Form, mut change: impl FnMut(&mut Vec<TopicGroupId>)) {
        let Some(search) = &form.search else { return };
        let mut visit = |table, list: fn(&mut Interest) -> &mut Vec<TopicGroupId>| {
            change(list(self.interest_mut(table)));
            self.review_plain_updates(table);
        };
        let own = search.listed_joins().next().map(|_| form.table);
        for table in own
            .into_iter()
            .chain(search.listed_semi_joins().map(|it| it.1.table))
        {
            visit(table, |it| &mut it.listing);
        }
        match form.role {
            // Its partners are anchors of their own.
            Role::Anchor { .. } => return visit(form.table, |it| &mut it.anchors),
            _ => visit(form.table, |it| &mut it.selecting),
        }
        for semi_join in search.semi_joins.iter() {
            visit(semi_join.table, |it| &mut it.joining);
        }
    }

    fn interest_mut(&mut self, table: TableId) -> &mut Interest {
        let table = usize::from(table.0);
        if self.interests.len() <= table {
            self.interests.resize(table + 1, Interest::default());
        }
        &mut self.interests[table]
    }
}

impl IndexMut<TopicGroupId> for Topics {
    #[inline]
    fn index_mut(&mut self, group: TopicGroupId) -> &mut TopicGroup {
        &mut self.groups[group.slot()]
    }
}

impl Index<TopicId> for Topics {
    type Output = Topic;

    #[inline]
    fn index(&self, topic: TopicId) -> &Topic {
        &self.topics[topic.slot()]
    }
}

impl IndexMut<TopicId> for Topics {
    #[inline]
    fn index_mut(&mut self, topic: TopicId) -> &mut Topic {
        &mut self.topics[topic.slot()]
    }
}

impl Index<TopicGroupId> for Topics {
    type Output = TopicGroup;

    #[inline]
    fn index(&self, group: TopicGroupId) -> &TopicGroup {
        &self.groups[group.slot()]
    }
}
