//! One connection's queries at an offset of their own, where they can take as long as they need.
//!
//! A [`CatchUp`] works in short steps, and can stop after any of them while commits go on. At its
//! offset it can [read](read) a snapshot or a change of queries. From there it goes forward through
//! the history. It [follows](history_walk) most commits with the live code, and a long one [in parts](commit_parts).
//! If that cannot be done, it reads the view on both sides. A publish is read in that way too if it replaces only
//! some of the cache's tables. The view before it then lacks their queries.

mod binding;
mod commit_parts;
mod commit_work;
mod comparison;
mod history_walk;
mod read;

use crate::former_events::FormerEvents;
use crate::limits::outlasted_history;
use crate::plans::Plans;
use crate::subscriber_set::{SubscribedQuery, Subscriber, SubscriberSet};
use crate::{ConnectionId, Deltas, Limits, RequestOps};
use binding::{Binding, BoundSet, CONNECTION};
use commit_parts::{CommitParts, Followed};
use history_walk::{HistoryWalk, Walked};
use read::ViewRead;
use std::collections::{BTreeMap, BTreeSet};
use worldkeep_protocol::{QueryError, QueryId, TableShape};
use worldkeep_query::Grain;
use worldkeep_schema::{Offset, Principal, TableId, Timestamp};
use worldkeep_search::{Lapses, WorldAt};

/// What one slice of work is done with.
pub(crate) struct Slice<'a> {
    /// Its budget only counts.
    pub latest: WorldAt<'a, 'a>,
    pub former_events: &'a FormerEvents,
    pub plans: &'a mut Plans,
    pub limits: &'a Limits,
    /// It ends with the step that passes this.
    pub work_max: usize,
}

/// What one commit does to a connection's cache.
#[derive(Debug, Eq, PartialEq)]
pub struct MissedTransaction {
    pub offset: Offset,
    pub time: Timestamp,
    pub tag: Vec<u8>,
    pub ops: Vec<u8>,
}

pub(crate) enum Found {
    Transaction(MissedTransaction),
    /// The end of a snapshot or a change of queries.
    Rows(CacheRows),
    /// What a publish does to the cache: it changes these tables, and replaces the others.
    Publish(CacheRows, Vec<TableId>),
}

pub(crate) struct CatchUp {
    pub connection: ConnectionId,
    pub principal: Principal,
    pub served: Vec<SubscribedQuery>,
    pub suspended: Vec<SubscribedQuery>,
    /// It has found all transactions up to here.
    pub offset: Offset,
    /// All that its queries read, as they were last planned. Sorted.
    pub tables: Vec<TableId>,
    /// Those of `served` whose rows the next commit, which is a publish, replaces.
    pub outdated: Vec<QueryId>,
    /// A commit that the live code has failed at.
    long_commit: Option<Offset>,
    /// Besides what the present subscriber set has counted.
    work_by_query: BTreeMap<QueryId, usize>,
    lapses: Option<Lapses>,
    /// `None` while it rests.
    progress: Option<Box<(BoundSet, Stage)>>,
}

enum Stage {
    Binding(Binding),
    HistoryWalk(HistoryWalk),
    FollowingParts(CommitParts),
    ReadingCommit(ViewRead),
    ReadingRequest(ViewRead),
}

impl Slice<'_> {
    pub fn is_over(&self) -> bool {
        self.latest.budget.spent() >= self.work_max
    }
}

impl CatchUp {
    /// It has no queries.
    pub fn new(connection: ConnectionId, principal: Principal, offset: Offset) -> CatchUp {
        CatchUp {
            connection,
            principal,
            served: Vec::new(),
            suspended: Vec::new(),
            offset,
            tables: Vec::new(),
            outdated: Vec::new(),
            long_commit: None,
            work_by_query: BTreeMap::new(),
            lapses: None,
            progress: None,
        }
    }

    /// For a subscriber that did not get the commit at `offset`.
    pub fn left_behind(subscriber: &Subscriber, offset: Offset) -> CatchUp {
        let mut catch_up = CatchUp::new(
            subscriber.connection,
            subscriber.principal,
            Offset(offset.0 - 1),
        );
        catch_up.take_queries_of(subscriber);
        catch_up
    }

    /// Takes a connection out of the live subscriber set, between two commits.
    pub fn detach(
        slice: &Slice,
        live: &mut SubscriberSet,
        connection: ConnectionId,
        deltas: &mut Deltas,
    ) -> CatchUp {
        let (subscriber, offset) = (live.subscriber(connection), slice.latest.offset);
        let mut catch_up = CatchUp::new(connection, subscriber.principal, offset);
        let mut bound = BoundSet::new(slice.limits);
        bound.change(|own, deltas| {
            own.adopt(
                slice.latest,
                (subscriber.copy_for(CONNECTION), &live.topics),
                deltas,
            )
        });
        catch_up.take_queries_of(subscriber);
        catch_up.progress = Some(Box::new((
            bound,
            Stage::HistoryWalk(HistoryWalk::new(offset)),
        )));
        live.remove(connection, deltas);
        catch_up
    }

    /// Hands it to the live subscriber set, once it [has reached](CatchUp::has_reached) the latest offset.
    pub fn attach(&self, latest: WorldAt, live: &mut SubscriberSet, deltas: &mut Deltas) {
        assert!(self.has_reached(latest.offset));
        let (bound, _) = &**self.progress.as_ref().expect("it is bound");
        live.adopt(
            latest,
            (
                bound.subscriber().copy_for(self.connection),
                &bound.subscriber_set.topics,
            ),
            deltas,
        );
    }

    /// It must [have reached](CatchUp::has_reached) its offset.
    pub fn subscriber(&self) -> &Subscriber {
        self.progress.as_ref().expect("it is bound").0.subscriber()
    }

    pub fn bound_subscriber(&self) -> Option<&Subscriber> {
        self.progress.as_ref()?.0.subscriber_set.get(CONNECTION)
    }

    /// The one that is bound, and the one that is being bound.
    pub fn subscribers(&self) -> impl Iterator<Item = &Subscriber> {
        let coming = self.stage().and_then(|stage| match stage {
            Stage::Binding(binding) => Some(&binding.subscriber),
            Stage::ReadingCommit(read) | Stage::ReadingRequest(read) => {
                Some(&read.binding.subscriber)
            }
            Stage::HistoryWalk(_) | Stage::FollowingParts(_) => None,
        });
        self.bound_subscriber().into_iter().chain(coming)
    }

    /// It shares no topic.
    pub fn topic_bytes(&self) -> usize {
        (self.progress.as_deref())
            .map_or(0, |it| size_of_val(it) + it.0.subscriber_set.topics.bytes())
    }

    /// Of the rows that it has gathered.
    pub fn read_bytes(&self) -> usize {
        match self.stage() {
            Some(Stage::Binding(binding)) => binding.held_bytes(),
            Some(Stage::ReadingCommit(read) | Stage::ReadingRequest(read)) => read.held_bytes(),
            Some(Stage::FollowingParts(parts)) => parts.held_bytes(),
            Some(Stage::HistoryWalk(_)) | None => 0,
        }
    }

    /// As [`SlicedSearch::noted_bytes`](worldkeep_search::SlicedSearch::noted_bytes).
    pub fn noted_bytes(&self) -> usize {
        match self.stage() {
            Some(Stage::Binding(binding)) => binding.noted_bytes(),
            Some(Stage::ReadingCommit(read) | Stage::ReadingRequest(read)) => read.noted_bytes(),
            Some(Stage::FollowingParts(_) | Stage::HistoryWalk(_)) | None => 0,
        }
    }

    pub fn boundary_bytes(&self) -> usize {
        (self.progress.as_deref()).map_or(0, |it| it.0.subscriber_set.topics.boundary_bytes())
    }

    /// Has its rankings keep at most so many rows in order. Returns how many they keep.
    pub fn limit_ordered_rows(&mut self, most: usize) -> usize {
        self.progress.as_deref_mut().map_or(0, |(bound, _)| {
            let topics = &mut bound.subscriber_set.topics;
            if topics.ordered_rows() > most {
                topics.forget_orders(most);
            }
            topics.ordered_rows()
        })
    }

    /// Whether its queries are bound at `offset`, with nothing under way.
    pub fn has_reached(&self, offset: Offset) -> bool {
        self.offset == offset && matches!(self.stage(), Some(Stage::HistoryWalk(_)))
    }

    pub fn is_reading_request(&self) -> bool {
        matches!(self.stage(), Some(Stage::ReadingRequest(_)))
    }

    /// Lets go of all that it holds. A request that it was reading must begin again.
    pub fn rest(&mut self) {
        (self.progress, self.lapses) = (None, None);
    }

    pub fn rest_unless_following(&mut self) {
        self.progress
            .take_if(|it| !matches!(it.1, Stage::HistoryWalk(_)));
    }

    /// If it rests, has it bind its queries only after the next commit. They must all be on events.
    pub fn begin_with_next_events(&mut self, limits: &Limits) {
        if self.progress.is_none() {
            let read = ViewRead::of_events(self.offset.next(), self.new_binding());
            self.progress = Some(Box::new((
                BoundSet::new(limits),
                Stage::ReadingCommit(read),
            )));
        }
    }

    pub fn begin_snapshot(&mut self, slice: &Slice) {
        self.offset = slice.latest.offset;
        self.tables.clear();
        let read = ViewRead::of_request(self.offset, self.new_binding());
        let bound = BoundSet::new(slice.limits);
        self.progress = Some(Box::new((bound, Stage::ReadingRequest(read))));
    }

    /// It must [have reached](CatchUp::has_reached) its offset.
    pub fn begin_change(
        &mut self,
        drop: &[QueryId],
        set: &[SubscribedQuery],
    ) -> Result<(), QueryError> {
        let (bound, stage) = &mut **self.progress.as_mut().expect("it is bound");
        let binding = Binding::new(bound.subscriber().before_adding(drop, set)?, set);
        *stage = Stage::ReadingRequest(ViewRead::of_request(self.offset, binding));
        Ok(())
    }

    /// Goes back to the queries that it had before the change that is under way, or has failed.
    pub fn abandon_change(&mut self) {
        if let Some((bound, stage)) = self.progress.as_deref_mut() {
            bound.subscriber_set.topics.sweep();
            *stage = Stage::HistoryWalk(HistoryWalk::new(self.offset));
        }
    }

    /// Lets a snapshot that has failed go on, without the queries that are to blame. Returns those.
    pub fn leave_out_failed(&mut self) -> Vec<QueryId> {
        let Some((_, Stage::ReadingRequest(read))) = self.progress.as_deref_mut() else {
            unreachable!("a snapshot is under way");
        };
        read.leave_out_failed()
    }

    /// The query whose rows a snapshot or a change is reading.
    pub fn present_query(&self) -> Option<QueryId> {
        match self.stage()? {
            Stage::ReadingRequest(read) => read.present_query(),
            _ => None,
        }
    }

    pub fn is_outlasted(&self, latest: WorldAt) -> bool {
        self.offset < latest.history.start_of(&self.tables)
    }

    pub fn suspend(&mut self, ids: &[QueryId]) {
        let ids = BTreeSet::from_iter(ids);
        (self.suspended).extend(self.served.extract_if(.., |it| ids.contains(&it.id)));
    }

    /// All that it has done for each query.
    pub fn work_by_query(&self) -> BTreeMap<QueryId, usize> {
        let mut work = self.work_by_query.clone();
        if let Some((bound, Stage::HistoryWalk(_) | Stage::FollowingParts(_))) =
            self.progress.as_deref()
        {
            for it in &bound.subscriber().subscriptions {
                *work.entry(it.query.id).or_default() += bound.subscriber_set.work_for(it);
            }
        }
        work
    }

    /// Takes steps until it finds something, has reached the latest offset, or the slice is over.
    pub fn advance(&mut self, slice: &mut Slice) -> Result<Option<Found>, QueryError> {
        self.advance_after(slice, 0)
    }

    /// The same for a read whose earlier tries have `lost` so much work. Its slices are longer.
    pub fn advance_after(
        &mut self,
        slice: &mut Slice,
        lost: usize,
    ) -> Result<Option<Found>, QueryError> {
        if self.is_outlasted(slice.latest) {
            return Err(outlasted_history());
        }
        let lapses = (self.lapses.take()).unwrap_or_else(|| Lapses::new(self.principal.identity));
        let slice = &mut Slice {
            latest: slice.latest.minding(&lapses),
            former_events: slice.former_events,
            plans: slice.plans,
            limits: slice.limits,
            work_max: slice.limits.slice_work_after(lost),
        };
        let mut found = None;
        while found.is_none() && !self.has_reached(slice.latest.offset) && !slice.is_over() {
            let mut progress = self.progress.take().unwrap_or_else(|| {
                let bound = BoundSet::new(slice.limits);
                Box::new((bound, Stage::Binding(self.new_binding())))
            });
            let stepped = self.step(slice, &mut progress);
            self.progress = Some(progress);
            found = stepped?;
        }
        self.lapses = Some(lapses);
        Ok(found)
    }

    fn step(
        &mut self,
        slice: &mut Slice,
        (bound, stage): &mut (BoundSet, Stage),
    ) -> Result<Option<Found>, QueryError> {
        let (latest, mut ops) = (slice.latest, Vec::new());
        latest.budget.spend(1);
        match stage {
            Stage::Binding(binding) if !binding.is_done() => {
                binding.step(slice, self.offset, &mut bound.subscriber_set.topics)?;
            }
            Stage::Binding(binding) => {
                binding.subscriber.may_be_uncounted = true;
                bound.install(binding.subscriber.clone());
                self.take_grains_of(bound.subscriber());
                if !self.outdated.is_empty() {
                    let mut read = ViewRead::of_commit(self.offset.next(), bound);
                    let outdated = self.served.iter().filter(|it| self.is_outdated(it));
                    read.binding.unbound.extend(outdated.cloned());
                    *stage = Stage::ReadingCommit(read);
                    return Ok(None);
                }
                self.tables = tables_of(bound.subscriber());
                *stage = match self.long_commit == Some(self.offset.next()) {
                    true => Stage::ReadingCommit(ViewRead::of_commit(self.offset.next(), bound)),
                    false => Stage::HistoryWalk(HistoryWalk::new(self.offset)),
                };
            }
            Stage::HistoryWalk(history_walk) => {
                match history_walk.step(latest.at(self.offset), bound, (slice.limits, &self.tables))
                {
                    Walked::UpTo(offset, found) => (self.offset, ops) = (offset, found),
                    Walked::InParts(parts) => {
                        self.offset = Offset(parts.offset.0 - 1);
                        *stage = Stage::FollowingParts(parts);
                    }
                    Walked::TooLong(offset) => {
                        self.offset = Offset(offset.0 - 1);
                        *stage = Stage::ReadingCommit(ViewRead::of_commit(offset, bound));
                    }
                    Walked::Failed(offset) => (*bound, *stage) = self.read_instead(offset, slice),
                }
            }
            Stage::FollowingParts(parts) => match parts.step(latest, bound, slice.limits) {
                Followed::Part => {}
                Followed::All(found) => {
                    (self.offset, ops) = (parts.offset, found);
                    *stage = Stage::HistoryWalk(HistoryWalk::new(self.offset));
                }
                Followed::Failed => (*bound, *stage) = self.read_instead(parts.offset, slice),
            },
            Stage::ReadingCommit(read) => {
                let (query, before) = (read.present_query(), latest.budget.spent());
                let found = read.step(slice, bound)?;
                if let Some(query) = query {
                    *self.work_by_query.entry(query).or_default() += latest.budget.spent() - before;
                }
                if let Some(found) = found {
                    (self.offset, ops) = (self.offset.next(), found);
                    self.take_grains_of(bound.subscriber());
                    self.tables = tables_of(bound.subscriber());
                    *stage = Stage::HistoryWalk(HistoryWalk::new(self.offset));
                    if !self.outdated.is_empty() {
                        let mut shapes = bound.subscriber().by_shape();
                        shapes.retain(|_, it| !self.is_outdated(&it.query));
                        self.outdated.clear();
                        let rows = self.cache_rows(latest, bound, ops);
                        return Ok(Some(Found::Publish(rows, shapes.into_keys().collect())));
                    }
                }
            }
            Stage::ReadingRequest(read) => {
                if let Some(ops) = read.step(slice, bound)? {
                    self.take_queries_of(bound.subscriber());
                    *stage = Stage::HistoryWalk(HistoryWalk::new(self.offset));
                    return Ok(Some(Found::Rows(self.cache_rows(latest, bound, ops))));
                }
            }
        }
        Ok((!ops.is_empty()).then(|| {
            let offset = self.offset;
            let tag = latest.history.commit(offset, latest.catalog).0.to_vec();
            Found::Transaction(MissedTransaction {
                offset,
                time: latest.history.time_of(offset),
                tag,
                ops,
            })
        }))
    }

    /// Begins again before a commit that the live code has failed at.
    fn read_instead(&mut self, commit: Offset, slice: &Slice) -> (BoundSet, Stage) {
        (self.offset, self.long_commit) = (Offset(commit.0 - 1), Some(commit));
        (
            BoundSet::new(slice.limits),
            Stage::Binding(self.new_binding()),
        )
    }

    fn cache_rows(&self, latest: WorldAt, bound: &BoundSet, ops: Vec<u8>) -> CacheRows {
        CacheRows {
            offset: self.offset,
            time: latest.at(self.offset).time(),
            ops: ops.into(),
            shapes: bound.subscriber().shapes(latest.catalog),
        }
    }

    fn is_outdated(&self, query: &SubscribedQuery) -> bool {
        self.outdated.contains(&query.id)
    }

    fn stage(&self) -> Option<&Stage> {
        Some(&self.progress.as_ref()?.1)
    }

    fn new_binding(&self) -> Binding {
        let subscriber = Subscriber::new(CONNECTION, self.principal, self.suspended.clone());
        let mut binding = Binding::new(subscriber, &self.served);
        binding.unbound.retain(|it| !self.is_outdated(it));
        binding
    }

    fn take_grains_of(&mut self, subscriber: &Subscriber) {
        let queries = subscriber.subscriptions.iter().map(|it| &it.query);
        for coarse in queries.filter(|it| it.grain == Grain::Coarse) {
            let served = self.served.iter_mut().find(|it| it.id == coarse.id);
            served.expect("it was bound from those").grain = Grain::Coarse;
        }
    }

    fn take_queries_of(&mut self, subscriber: &Subscriber) {
        self.served = Vec::from_iter(subscriber.subscriptions.iter().map(|it| it.query.clone()));
        self.suspended.clone_from(&subscriber.suspended);
        self.tables = tables_of(subscriber);
    }
}

fn tables_of(subscriber: &Subscriber) -> Vec<TableId> {
    let plans = subscriber.subscriptions.iter().map(|it| &it.prepared.plan);
    let mut tables = Vec::from_iter(plans.flat_map(|it| it.tables_read()).copied());
    tables.sort_unstable();
    tables.dedup();
    tables
}

/// The operations that give a cache its queries' rows at an offset.
#[derive(Debug)]
pub struct CacheRows {
    pub offset: Offset,
    pub time: Timestamp,
    pub ops: RequestOps,
    /// Of all the connection's tables. `ops` assume that any other, or any in another shape, is dropped.
    pub shapes: Vec<TableShape>,
}
