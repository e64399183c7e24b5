//! A read that is too long to do at once, and goes on between commits.
//!
//! It subscribes first, as a *shadow* of its viewer that no shard knows. So commits find every row
//! that changes for it, and those are brought up to date at once. Passes over its topics find all
//! the others, a slice at a time. When the last pass ends, what has been gathered is exact at that
//! offset, and the viewer takes over its shadow's queries.

use super::matching::Matched;
use super::progress::{Answer, Progress};
use super::scouts::Scouts;
use super::shift::{HiddenTables, Shift};
use super::tries::rate_of;
use super::{
    Audience, PlannedChange, Request, Rows, Shapes, TopicIds, Watcher, WatcherId, at_most, held,
};
use crate::{Deltas, Eviction, Viewer};
use hashbrown::HashSet;
use worldkeep_protocol::QueryError;
use worldkeep_query::too_large;
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;
use worldkeep_schema::{Principal, TableId};
use worldkeep_search::{Budget, Snapshot, work};
use worldkeep_state::Change;

/// A read whose view moves by more than this small a part of what a move may take begins again.
const FOLDS_PER_MOVE: usize = 4;
/// Marks the shard of a shadow.
const SHADOW: u16 = 1 << 15;

pub(crate) struct LongRead {
    viewer: Viewer,
    rows: Rows,
    shapes: Shapes,
    hidden: HiddenTables,
    /// Set for a one-off query, which gathers bare rows where the others gather operations.
    answer: Option<Answer>,
    /// Set until its queries are bound, if that takes searches which are too long to do at once.
    scouts: Option<Box<Scouts>>,
    /// Set if hidden rows may decide how long it takes, so that it must not be billed meanwhile.
    delay: Option<Delay>,
    /// Zero unless hidden rows count toward the limits that can make it begin again or be refused.
    leeway: Leeway,
    /// `None` until the first slice, so that commits need do nothing for a read that waits.
    progress: Option<Progress>,
    /// It cannot be finished, and its request must begin again.
    is_void: bool,
    /// Unless it has this, which beginning again would only repeat.
    refusal: Option<QueryError>,
}

/// What a read delays its player by for each row that is written to one of the tables.
struct Delay {
    rate: usize,
    tables: HashSet<TableId>,
}

/// A secret part, of up to a half, by which a read's limits are raised. A player could pad its read up
/// to an exact one, and a single hidden row would then decide whether it is refused.
#[derive(Clone, Copy, Default)]
struct Leeway(u32);

impl Leeway {
    /// Seldom near either end, since a player could pad up to the end of an even spread.
    fn drawn(secret: u64) -> Leeway {
        Leeway((secret as u32).midpoint((secret >> 32) as u32))
    }

    fn raise(self, limit: usize) -> usize {
        limit.saturating_add(((limit as u128 * u128::from(self.0)) >> 33) as usize)
    }
}

pub(crate) struct ReadRows {
    pub bytes: Vec<u8>,
    pub count: usize,
    pub shapes: Shapes,
}

pub(super) fn shadow_of(viewer: Viewer) -> Viewer {
    Viewer {
        shard: viewer.shard | SHADOW,
        ..viewer
    }
}

pub(super) fn is_shadow(viewer: Viewer) -> bool {
    viewer.shard & SHADOW != 0
}

impl LongRead {
    fn new(viewer: Viewer, rows: Rows) -> LongRead {
        LongRead {
            viewer,
            rows,
            shapes: Shapes::new(),
            hidden: HiddenTables::default(),
            answer: None,
            scouts: None,
            delay: None,
            leeway: Leeway::default(),
            progress: None,
            is_void: false,
            refusal: None,
        }
    }

    /// Becomes the read of this change, and returns its shadow.
    fn take(&mut self, change: PlannedChange, is_one_off: bool) -> Watcher {
        self.answer = is_one_off.then(|| {
            let plan = &change.watcher.subscriptions[0].prepared.plan;
            Answer {
                order: plan.order().cloned(),
                limit: change.limit.map_or(usize::MAX, |(limit, _)| limit),
                keys_only: false,
            }
        });
        (self.shapes, self.hidden) = (change.shapes, change.shift.hidden);
        change.watcher
    }
}

impl Audience {
    /// Binds the request's queries, and leaves reading their rows for [`Audience::read_slice`].
    pub fn begin_read(&mut self, snapshot: Snapshot, request: Request) -> Result<(), QueryError> {
        let scouts = Scouts::new(request, self.limits.brief_work);
        self.bind_read(snapshot, Box::new(scouts))
    }

    /// Binds a request with what its scouts have found, or sends out those that it lacks.
    fn bind_read(&mut self, snapshot: Snapshot, mut scouts: Box<Scouts>) -> Result<(), QueryError> {
        let request = scouts.request();
        let (viewer, rows) = (request.viewer, request.rows);
        let is_one_off = request.set.iter().any(|query| query.is_one_off);
        let (planned, scouting) =
            (snapshot.budget).scouting(scouts.found(), || self.plan_change(snapshot, request));
        let mut read = LongRead::new(viewer, rows);
        let leeway = Leeway::drawn(self.next_shuffle(snapshot));
        let shadow = if scouting.wanted.is_empty() {
            planned.map(|change| read.take(change, is_one_off))
        } else {
            let at_once_max = leeway.raise(self.limits.request_work_max);
            let holder = scouts.send(snapshot, &mut self.topics, scouting, at_once_max);
            let shadow = self.new_watcher(&scouts.request(), vec![holder]);
            read.is_void = scouts.is_outrun();
            read.scouts = Some(scouts);
            Ok(shadow)
        };
        let begun = shadow.map(|mut shadow| {
            shadow.viewer = shadow_of(viewer);
            read.delay = self.delay_of(&shadow, read.scouts.as_deref());
            if shadow.is_guarded() {
                read.leeway = leeway;
            }
            if read.scouts.is_some() || read.delay.as_ref().is_some_and(|it| it.rate > 0) {
                self.note_started(viewer);
            }
            self.install(shadow, &mut Deltas::default());
            self.reads.insert(viewer, read);
        });
        self.topics.sweep();
        begun
    }

    fn delay_of(&self, shadow: &Watcher, scouts: Option<&Scouts>) -> Option<Delay> {
        shadow.is_guarded().then(|| {
            let own_rate = || rate_of(&shadow.subscriptions, &self.topics);
            let rate = scouts.map_or_else(own_rate, |scouts| scouts.rate(&self.topics));
            let topics = shadow.subscriptions.iter().flat_map(|it| &it.topics);
            let tables = topics.filter(|_| rate > 0).flat_map(|&topic| {
                let form = &self.topics.group_of(topic).form;
                let links = form.search.iter().flat_map(|search| &search.links);
                links.map(|link| link.table).chain([form.table])
            });
            let tables = tables.collect();
            Delay { rate, tables }
        })
    }

    fn note_started(&mut self, viewer: Viewer) {
        if !self.started_reads.contains(&viewer) {
            self.started_reads.push(viewer);
        }
    }

    /// Lets go of all that a read has gathered. It begins again with its next slice.
    pub fn rest_read(&mut self, viewer: Viewer) {
        if let Some(read) = self.reads.get_mut(&viewer) {
            read.progress = None;
            read.scouts.iter_mut().for_each(|scouts| scouts.rest());
        }
    }

    /// None can go on after the schema has changed.
    pub fn void_reads(&mut self) {
        self.reads.values_mut().for_each(|read| read.is_void = true);
    }

    /// Reads about `work` rows. Returns whether the read is ready for [`Audience::finish_read`].
    pub fn read_slice(&mut self, snapshot: Snapshot, viewer: Viewer, work: usize) -> bool {
        let mut read = self.reads.remove(&viewer).expect("a read that was begun");
        if read.is_void || read.scouts.is_none() {
            let needs_rows = !read.is_void && read.rows != Rows::Count;
            let is_ready = !needs_rows || self.read_on(snapshot, &mut read, work);
            self.reads.insert(viewer, read);
            return is_ready;
        }
        let mut scouts = read.scouts.take().expect("just seen");
        let bound = match scouts.read_on(snapshot, &mut self.topics, work) {
            Ok(true) => self.bind_read(snapshot, scouts),
            Ok(false) => {
                read.scouts = Some(scouts);
                self.reads.insert(viewer, read);
                Ok(())
            }
            Err(error) => Err(error),
        };
        let Err(error) = bound else {
            return false;
        };
        self.refuse_read(viewer, error);
        true
    }

    /// Makes a read ready, with this as its result.
    pub fn refuse_read(&mut self, viewer: Viewer, error: QueryError) {
        let refused = LongRead {
            is_void: true,
            refusal: Some(error),
            ..LongRead::new(viewer, Rows::Try)
        };
        self.reads.insert(viewer, refused);
    }

    /// What a limit to which hidden rows count comes to for the viewer's read.
    pub fn limit_for_read(&self, viewer: Viewer, limit: usize) -> usize {
        (self.reads.get(&viewer)).map_or(limit, |read| read.leeway.raise(limit))
    }

    pub fn has_lost_read(&self, viewer: Viewer) -> bool {
        (self.reads.get(&viewer)).is_some_and(|read| read.is_void && read.refusal.is_none())
    }

    fn read_on(&mut self, snapshot: Snapshot, read: &mut LongRead, work: usize) -> bool {
        let answer = read.answer.as_ref();
        if read.progress.is_none() {
            read.progress = Some(Progress::new(self.topics_of(read), answer, work));
            self.note_started(read.viewer);
        }
        let progress = read.progress.as_mut().expect("just started");
        let (meter, mut left) = (|table| read.hidden.meter(table), work);
        progress.read_on(
            (snapshot, answer),
            &mut self.topics,
            meter,
            (&mut left, work),
        )
    }

    /// Takes a read that is ready, with no commit since. `None` if its request must begin again.
    pub fn finish_read(
        &mut self,
        snapshot: Snapshot,
        viewer: Viewer,
        deltas: &mut Deltas,
    ) -> Option<Result<ReadRows, QueryError>> {
        let read = self.reads.remove(&viewer).expect("a read that was begun");
        if read.is_void {
            self.abandon_read(viewer);
            return read.refusal.map(Err);
        }
        let mut watcher = self.watcher(shadow_of(viewer)).expect("its shadow").clone();
        watcher.viewer = viewer;
        let rows = read.rows;
        let finished = match rows {
            Rows::Count => self.count_read(snapshot, watcher.principal, read),
            _ => self.take_rows(snapshot, watcher.principal, read),
        };
        if finished.is_ok() && rows != Rows::Try {
            self.install(watcher, deltas);
        }
        self.abandon_read(viewer);
        Some(finished)
    }

    /// For a viewer that has the rows, and only needed its queries bound.
    fn count_read(
        &mut self,
        snapshot: Snapshot,
        principal: Principal,
        read: LongRead,
    ) -> Result<ReadRows, QueryError> {
        let [old, new] = self.topics_of(&read);
        let shift = Shift {
            old,
            new,
            hidden: read.hidden,
            shuffle: 0,
        };
        self.count_rows(snapshot, principal, &shift)?;
        Ok(ReadRows {
            bytes: Vec::new(),
            count: 0,
            shapes: read.shapes,
        })
    }

    fn take_rows(
        &self,
        snapshot: Snapshot,
        principal: Principal,
        read: LongRead,
    ) -> Result<ReadRows, QueryError> {
        let (gathered, new) = read.progress.expect("a read that is ready").finish();
        let limit = read
            .answer
            .as_ref()
            .map_or(usize::MAX, |answer| answer.limit);
        let count = gathered.len().min(limit);
        snapshot.budget.check().and_then(|()| {
            if gathered.bytes() > Answer::bytes_max(read.answer.as_ref()) {
                at_most(gathered.bytes(), SNAPSHOT_BYTES_MAX, "bytes at once")?;
            }
            let bytes = gathered.into_bytes(count);
            snapshot.budget.spend(bytes.len() / work::BYTES_PER_ROW);
            snapshot.budget.check()?;
            let watched = if read.answer.is_some() { &[] } else { &new[..] };
            self.check_size(principal, watched, bytes.len())?;
            let shapes = read.shapes;
            Ok(ReadRows {
                bytes,
                count,
                shapes,
            })
        })
    }

    pub fn abandon_read(&mut self, viewer: Viewer) {
        self.reads.remove(&viewer);
        self.started_reads.retain(|other| *other != viewer);
        self.remove(shadow_of(viewer), &mut Deltas::default());
    }

    /// Call for each watcher that is evicted.
    pub(super) fn void_read_of(&mut self, evicted: Viewer, eviction: &Eviction) {
        let shard = evicted.shard & !SHADOW;
        if let Some(read) = self.reads.get_mut(&Viewer { shard, ..evicted }) {
            read.is_void |= is_shadow(evicted) || read.rows == Rows::Send;
            // A subscription is refused by its player's bar, and may yet find a quiet moment.
            if is_shadow(evicted)
                && read.answer.is_some()
                && matches!(eviction, Eviction::Overdrawn)
            {
                read.refusal = Some(too_large(
                    "the query's rows change at too great a cost while they are read",
                ));
            }
        }
    }

    fn topics_of(&self, read: &LongRead) -> [TopicIds; 2] {
        let held_by = |viewer| self.watcher(viewer).map(|w| held(&w.subscriptions));
        let old = held_by(read.viewer).filter(|_| read.rows == Rows::Send);
        let new = held_by(shadow_of(read.viewer)).expect("its shadow");
        [
            self.staying(&old.unwrap_or_default(), &read.shapes),
            self.watched(&new).collect(),
        ]
    }

    /// Brings what each read has gathered up to date with a commit, in which `shifted` moved.
    /// Returns the shadows whose players have used up their [delay](super::delays).
    #[cold]
    pub(super) fn fold_into_reads<'a>(
        &mut self,
        (after, matching): (Snapshot<'a, '_>, &Matched<'a>),
        changes: impl Iterator<Item = Change<'a>> + Clone,
        shifted: impl Iterator<Item = WatcherId> + Clone,
    ) -> Vec<WatcherId> {
        let mut late = Vec::new();
        for viewer in self.started_reads.clone() {
            let mut read = self.reads.remove(&viewer).expect("a read that was begun");
            let ids =
                [viewer, shadow_of(viewer)].map(|viewer| self.by_viewer.get(&viewer).copied());
            if !read.is_void {
                let has_moved = shifted.clone().any(|id| ids.contains(&Some(id)));
                let moved_to =
                    (has_moved && read.progress.is_some()).then(|| self.topics_of(&read));
                let limit = (read.leeway).raise(self.limits.commit_work_max / FOLDS_PER_MOVE);
                let budget = Budget::with(limit, None);
                let after = after.spending(&budget);
                if let Some(progress) = &mut read.progress {
                    let context = (after, &self.topics, read.answer.as_ref());
                    progress.fold(context, (&matching.rows, &matching.hits), moved_to);
                    progress.note_changes(after, &self.topics, changes.clone());
                }
                if let Some(scouts) = &mut read.scouts {
                    scouts.fold((after, &self.topics), matching, changes.clone());
                }
                read.is_void = budget.is_exhausted();
                self.work += budget.spent();
                match (
                    self.watcher(shadow_of(viewer)).and_then(Watcher::payer),
                    &read.delay,
                ) {
                    (None, _) => {}
                    (Some(payer), None) => self.accounts.charge(payer, budget.spent()),
                    (Some(payer), Some(Delay { rate, tables })) => {
                        let written = changes.clone().filter(|it| tables.contains(&it.table));
                        let work = budget.spent() + rate * written.count();
                        // It then stops costing, and begins again in its player's turn.
                        if self.delays.spend(payer, self.accounts.now(), work) {
                            late.extend(ids[1]);
                        }
                    }
                }
            }
            self.reads.insert(viewer, read);
        }
        late
    }
}
