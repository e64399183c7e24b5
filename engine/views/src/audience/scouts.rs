//! Does in slices the searches that binding a request needs, where hidden rows make them long.
//!
//! Those are for the rows that a query follows, and for the first rows of a `LIMIT`. Each has a
//! *scout*, which reads as a one-off query does, and which commits keep exact. When all are done, the
//! request is bound again with their rows. That may call for more, if one search leads to another.

use super::matching::Matched;
use super::progress::{Answer, Progress};
use super::subscription::distinct;
use super::tries::FREE_TRIES;
use super::{Request, Rows, Subscription, TopicIds, at_most};
use crate::Viewer;
use crate::deltas::TopicId;
use crate::topics::{Contest, Role, Topics};
use hashbrown::HashSet;
use worldkeep_protocol::{QueryError, QueryId};
use worldkeep_query::{Key, Meter, Selection};
use worldkeep_schema::Principal;
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;
use worldkeep_search::{Budget, Found, Scouting, Search, Snapshot};
use worldkeep_state::Change;

/// How often commits may make a request need other searches than were made for it, before it
/// begins again. Each time, it may search four times as long at once.
const SETBACKS_MAX: usize = 12;

pub(super) struct Scouts {
    viewer: Viewer,
    principal: Principal,
    drop: Vec<QueryId>,
    set: Vec<Subscription>,
    rows: Rows,
    scouts: Vec<Scout>,
    /// Of them all. Sorted.
    topics: TopicIds,
    /// The first that the last binding lacked. Only a commit can make the next do without it.
    first_wanted: Option<Search>,
    setbacks: usize,
    at_once: usize,
}

struct Scout {
    search: Search,
    answer: Answer,
    /// Sorted.
    topics: TopicIds,
    progress: Option<Progress>,
}

impl Scouts {
    /// Binding may search for `at_once` without them.
    pub fn new(request: Request, at_once: usize) -> Scouts {
        Scouts {
            viewer: request.viewer,
            principal: request.principal,
            drop: request.drop.to_vec(),
            set: request.set,
            rows: request.rows,
            scouts: Vec::new(),
            topics: TopicIds::new(),
            first_wanted: None,
            setbacks: 0,
            at_once,
        }
    }

    pub fn request(&self) -> Request<'_> {
        Request {
            viewer: self.viewer,
            principal: self.principal,
            drop: &self.drop,
            set: self.set.clone(),
            rows: self.rows,
        }
    }

    /// What the next binding is given, and how long it may search besides. All must be done.
    pub fn found(&self) -> (Found, usize) {
        let found = self.scouts.iter().map(|scout| {
            let keys = scout.progress.iter().flat_map(|it| it.gathered.values());
            let keys = keys.take(scout.answer.limit).map(Key::from_slice);
            (scout.search.clone(), keys.collect())
        });
        (found.collect(), self.at_once)
    }

    /// Whether commits change what it must search for faster than it can search.
    pub fn is_outrun(&self) -> bool {
        self.setbacks > SETBACKS_MAX
    }

    /// Keeps those that a binding used, and adds those that it wanted. Returns what must hold their topics.
    pub fn send(
        &mut self,
        snapshot: Snapshot,
        topics: &mut Topics,
        Scouting { used, wanted, .. }: Scouting,
        at_once_max: usize,
    ) -> Subscription {
        let mut needed = HashSet::<Search>::from_iter(used);
        let earlier = self.first_wanted.replace(wanted[0].clone());
        if earlier.is_some_and(|search| !needed.contains(&search)) {
            self.setbacks += 1;
            self.at_once = (self.at_once.saturating_mul(4)).min(at_once_max);
        }
        self.scouts.retain(|scout| needed.contains(&scout.search));
        for search in wanted.into_iter().filter(|it| needed.insert(it.clone())) {
            let found = snapshot.paid_on(Meter::Hidden, |apart| {
                let topic_of = |it: &Selection| {
                    let columns = apart.catalog.table(it.filter.table).all_columns();
                    topics.selection(apart, Role::Rows(columns), it.clone())
                };
                search.selections.iter().map(topic_of).collect()
            });
            let (order, limit) = search.first.clone().unzip();
            self.scouts.push(Scout {
                search,
                answer: Answer {
                    order,
                    limit: limit.unwrap_or(usize::MAX),
                    keys_only: true,
                },
                topics: distinct(found),
                progress: None,
            });
        }
        self.topics = distinct(
            self.scouts
                .iter()
                .flat_map(|it| it.topics.clone())
                .collect(),
        );
        self.set[0].holding(self.topics.clone())
    }

    /// What they cost for each row that is written to their tables.
    pub fn rate(&self, topics: &Topics) -> usize {
        let tried = self
            .topics
            .iter()
            .filter(|&&it| !topics.group_of(it).search().exact);
        tried.count().saturating_sub(FREE_TRIES)
    }

    pub fn rest(&mut self) {
        self.scouts.iter_mut().for_each(|it| it.progress = None);
    }

    /// Returns whether all are done. It fails only for the rows that they have found.
    pub fn read_on(
        &mut self,
        snapshot: Snapshot,
        topics: &mut Topics,
        slice: usize,
    ) -> Result<bool, QueryError> {
        let (mut left, mut rows, mut bytes) = (slice, 0, 0);
        for Scout {
            answer,
            topics: own,
            progress,
            ..
        } in &mut self.scouts
        {
            let progress = progress.get_or_insert_with(|| {
                Progress::new([TopicIds::new(), own.clone()], Some(answer), slice)
            });
            let is_done = snapshot.paid_on(Meter::Hidden, |apart| {
                progress.read_on(
                    (apart, Some(answer)),
                    topics,
                    |_| Meter::Hidden,
                    (&mut left, slice),
                )
            });
            let gathered = &progress.gathered;
            // The binding would be charged for each, but for the spare rows of a `LIMIT`.
            rows += gathered
                .len()
                .min(answer.limit.saturating_sub(Contest::SPARE_ROWS_MAX));
            bytes += gathered.bytes().max(gathered.key_bytes() / 2);
            Budget::check_work(rows, snapshot.budget.limit())?;
            at_most(bytes, SNAPSHOT_BYTES_MAX, "bytes at once")?;
            if !is_done {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub fn fold<'a>(
        &mut self,
        (after, topics): (Snapshot, &Topics),
        matching: &Matched,
        changes: impl Iterator<Item = Change<'a>> + Clone,
    ) {
        let is_theirs = |topic: &TopicId| self.topics.binary_search(topic).is_ok();
        let hits = Vec::from_iter(
            matching
                .hits
                .iter()
                .copied()
                .filter(|hit| is_theirs(&hit.topic)),
        );
        for Scout {
            answer, progress, ..
        } in &mut self.scouts
        {
            let Some(progress) = progress.as_mut().filter(|_| after.budget.spend(hits.len()))
            else {
                return;
            };
            progress.fold((after, topics, Some(answer)), (&matching.rows, &hits), None);
            progress.note_changes(after, topics, changes.clone());
        }
    }
}
