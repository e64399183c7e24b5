//! The topics that somebody holds, each kept once.
//!
//! A topic lives from [`Topics::selection`] or [`Topics::ranking`] until a [`Topics::sweep`] finds
//! it unheld. So work that fails half way leaves nothing behind, and ids stay valid between sweeps.

mod group;
mod ranking;

pub(crate) use group::{Group, Role};
pub(crate) use ranking::{Boundary, Contest, Ranking};

use crate::deltas::TopicId;
use crate::read::Snapshot;
use group::{Form, Search};
use hashbrown::{DefaultHashBuilder, HashMap};
use smallvec::SmallVec;
use std::hash::{BuildHasher, Hash};
use std::ops::{Index, IndexMut};
use worldkeep_protocol::QueryError;
use worldkeep_query::{Catalog, Selection};
use worldkeep_schema::{ColumnMask, Offset, TableId};
use worldkeep_store::{Slab, SlotId, SlotIndex};

#[derive(Default)]
pub(crate) struct Topics {
    topics: Slab<Topic>,
    /// By the hash of each topic's role and subject.
    interned: SlotIndex,
    hasher: DefaultHashBuilder,
    groups: Slab<Group>,
    forms: HashMap<Form, GroupId>,
    /// By table id.
    interests: Vec<Interest>,
    maybe_unheld: Vec<TopicId>,
}

type TopicHash = [u8; 8];

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) struct GroupId(u32);

pub(crate) struct Topic {
    pub subject: Subject,
    pub group: GroupId,
    /// The offset at which it was made.
    pub born: Offset,
    /// `None` until its rows are first read, and always for anchors and feeds.
    pub row_count: Option<u32>,
    holders: u32,
    /// An anchor's watchers, or a feed's rankings.
    pub followers: SmallVec<[u32; 4]>,
}

pub(crate) enum Subject {
    Selection(Selection),
    Ranking(Box<Ranking>),
}

/// The groups that a change to one table can affect.
#[derive(Clone, Default)]
pub(crate) struct Interest {
    pub anchors: Vec<GroupId>,
    /// Those that select from it, for viewers or for rankings.
    pub selecting: Vec<GroupId>,
    /// Those that link to it.
    pub linking: Vec<GroupId>,
}

static NO_INTEREST: Interest = Interest {
    anchors: Vec::new(),
    selecting: Vec::new(),
    linking: Vec::new(),
};

impl GroupId {
    #[inline]
    fn slot(self) -> SlotId {
        SlotId(self.0)
    }
}

impl Topic {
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
}

impl Topics {
    pub fn len(&self) -> usize {
        self.topics.len()
    }

    pub fn group_count(&self) -> usize {
        self.groups.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Topic> {
        self.topics.iter().map(|(_, topic)| topic)
    }

    #[inline]
    pub fn interest(&self, table: TableId) -> &Interest {
        self.interests
            .get(usize::from(table.0))
            .unwrap_or(&NO_INTEREST)
    }

    #[inline]
    pub fn group_of(&self, topic: TopicId) -> &Group {
        &self[self[topic].group]
    }

    #[inline]
    pub fn role(&self, topic: TopicId) -> Role {
        self.group_of(topic).form.role
    }

    pub fn feeds<'t>(&'t self, contest: &'t Contest) -> impl Iterator<Item = &'t Selection> {
        contest.feeds.iter().map(|&feed| self[feed].selection())
    }

    #[inline]
    pub fn is_selection(&self, topic: TopicId, role: Role, selection: &Selection) -> bool {
        matches!(&self[topic].subject, Subject::Selection(own) if own == selection)
            && self.role(topic) == role
    }

    pub fn selection(&mut self, snapshot: Snapshot, role: Role, selection: Selection) -> TopicId {
        let hash = self.hash(role, &selection);
        let same = |subject: &Subject| matches!(subject, Subject::Selection(s) if *s == selection);
        if let Some(known) = self.find(hash, role, same) {
            return known;
        }
        let form = Form {
            table: selection.filter.table,
            role,
            search: Some(Search::of(&selection)),
        };
        let topic = self.add(snapshot, hash, form, Subject::Selection(selection));
        let group = &mut self.groups[self.topics[topic.slot()].group.slot()];
        group.insert(topic, |topic| self.topics[topic.slot()].selection());
        topic
    }

    /// Fails if the snapshot's budget runs out.
    pub fn ranking(
        &mut self,
        snapshot: Snapshot,
        columns: ColumnMask,
        contest: Contest,
    ) -> Result<TopicId, QueryError> {
        let role = Role::Rows(columns);
        let hash = self.hash(role, &contest);
        let same =
            |subject: &Subject| matches!(subject, Subject::Ranking(r) if r.contest == contest);
        if let Some(known) = self.find(hash, role, same) {
            return Ok(known);
        }
        let standing = contest.open(snapshot, self.feeds(&contest));
        snapshot.budget.check()?;
        let form = Form {
            table: contest.table,
            role,
            search: None,
        };
        let (feeds, boundary) = (contest.feeds.clone(), standing.boundary);
        let subject = Subject::Ranking(Box::new(Ranking { contest, boundary }));
        let topic = self.add(snapshot, hash, form, subject);
        self[topic].row_count = Some(standing.row_count as u32);
        feeds.iter().for_each(|&feed| self.hold(feed, topic.0));
        Ok(topic)
    }

    /// `holder` is a watcher, or for a feed a ranking. Each holds a topic once at most.
    pub fn hold(&mut self, topic: TopicId, holder: u32) {
        self[topic].holders += 1;
        if !matches!(self.role(topic), Role::Rows(_)) {
            self[topic].followers.push(holder);
        }
    }

    pub fn release(&mut self, id: TopicId, holder: u32) {
        let topic = &mut self[id];
        if let Some(position) = topic.followers.iter().position(|&other| other == holder) {
            topic.followers.swap_remove(position);
        }
        topic.holders -= 1;
        if topic.holders == 0 {
            self.maybe_unheld.push(id);
        }
    }

    #[inline]
    pub fn sweep(&mut self) {
        while let Some(id) = self.maybe_unheld.pop() {
            if (self.topics.get(id.slot())).is_some_and(|topic| topic.holders == 0) {
                self.remove(id);
            }
        }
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

    fn add(
        &mut self,
        snapshot: Snapshot,
        hash: TopicHash,
        form: Form,
        subject: Subject,
    ) -> TopicId {
        let known = self.forms.get(&form).copied();
        let group = known.unwrap_or_else(|| self.add_group(snapshot.catalog, form));
        self.groups[group.slot()].topic_count += 1;
        let topic = TopicId(
            self.topics
                .insert(Topic {
                    subject,
                    group,
                    born: snapshot.offset,
                    row_count: None,
                    holders: 0,
                    followers: SmallVec::new(),
                })
                .0,
        );
        self.interned.insert(&hash, topic.slot());
        self.maybe_unheld.push(topic);
        topic
    }

    fn remove(&mut self, id: TopicId) {
        let role = self.role(id);
        let topic = self.topics.remove(id.slot());
        let hash = match &topic.subject {
            Subject::Selection(selection) => {
                self.groups[topic.group.slot()].remove(id, selection);
                self.hash(role, selection)
            }
            Subject::Ranking(ranking) => {
                (ranking.contest.feeds.iter()).for_each(|&feed| self.release(feed, id.0));
                self.hash(role, &ranking.contest)
            }
        };
        self.interned.remove(&hash, id.slot());
        let group = &mut self.groups[topic.group.slot()];
        group.topic_count -= 1;
        if group.topic_count == 0 {
            let form = self.groups.remove(topic.group.slot()).form;
            self.for_each_list(&form, |groups| groups.retain(|&group| group != topic.group));
            self.forms.remove(&form);
        }
    }

    fn add_group(&mut self, catalog: &Catalog, form: Form) -> GroupId {
        let group = GroupId(self.groups.insert(Group::new(catalog, form.clone())).0);
        self.for_each_list(&form, |groups| {
            if groups.last() != Some(&group) {
                groups.push(group);
            }
        });
        self.forms.insert(form, group);
        group
    }

    /// Visits the lists of interest in which a group of this form belongs.
    fn for_each_list(&mut self, form: &Form, mut visit: impl FnMut(&mut Vec<GroupId>)) {
        let Some(search) = &form.search else { return };
        let own = self.interest_mut(form.table);
        match form.role {
            Role::Anchor(_) => visit(&mut own.anchors),
            Role::Rows(_) | Role::Feed => visit(&mut own.selecting),
        }
        for link in &search.links {
            visit(&mut self.interest_mut(link.table).linking);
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

impl Index<GroupId> for Topics {
    type Output = Group;

    #[inline]
    fn index(&self, group: GroupId) -> &Group {
        &self.groups[group.slot()]
    }
}
