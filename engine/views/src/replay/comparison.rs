//! Works out one commit's operations by reading the whole view before it and after it.
//!
//! That is more work than following the commit, but all of it can be done in short steps.

use super::binding::{Binding, Bound, Terms};
use super::{Failed, KEPT_BYTES_MAX};
use crate::audience::Subscription;
use crate::deltas::Sides;
use crate::encoder::Encoder;
use crate::topics::{Role, Subject};
use hashbrown::HashMap;
use std::collections::BTreeMap;
use worldkeep_query::Key;
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;
use worldkeep_schema::{Offset, TableId};
use worldkeep_search::{Recalled, Search, SharedSearch, Snapshot, kept_bytes, primary_key, work};
use worldkeep_state::Change;

const BEFORE: usize = 0;
const AFTER: usize = 1;

pub(super) struct Comparison {
    offset: Offset,
    is_snapshot: bool,
    /// The one that is being read.
    side: usize,
    binding: Binding,
    bound: Option<Bound>,
    /// One for each of that side's topics. The last is under way.
    searches: Vec<SharedSearch>,
    /// Whether the last has all its rows.
    has_searched: bool,
    /// In the order in which they were found.
    rows: Vec<Row>,
    /// By a row's primary key, or by an event's position in the commit.
    places: HashMap<(TableId, Key), usize>,
    bytes: usize,
}

struct Row {
    table: TableId,
    /// The old side is left out if it is the same as the new.
    images: [Option<Box<[u8]>>; 2],
    is_unchanged: bool,
}

impl Comparison {
    pub fn across(offset: Offset) -> Box<Comparison> {
        Box::new(Comparison {
            offset,
            is_snapshot: false,
            side: BEFORE,
            binding: Binding::default(),
            bound: None,
            searches: Vec::new(),
            has_searched: false,
            rows: Vec::new(),
            places: HashMap::new(),
            bytes: 0,
        })
    }

    /// Its operations are a snapshot for a client that can take no events in one. So it fails if
    /// that offset's commit has any for the view.
    pub fn with_nothing(offset: Offset) -> Box<Comparison> {
        let mut comparison = Comparison::across(offset);
        (comparison.is_snapshot, comparison.side) = (true, AFTER);
        comparison
    }

    pub fn offset(&self) -> Offset {
        self.offset
    }

    /// Its last step returns the queries as they are bound after the commit, and the operations.
    pub fn step(
        &mut self,
        latest: Snapshot,
        terms: Terms,
        set: &[Subscription],
    ) -> Result<Option<(Bound, Vec<u8>)>, Failed> {
        let snapshot = latest.at(Offset(self.offset.0 - u64::from(self.side == BEFORE)));
        if self.bound.is_none() {
            if let Some(bound) = self.binding.step(snapshot, terms, set)? {
                self.searches = self.searches_of(snapshot, &bound)?;
                (self.bound, self.binding) = (Some(bound), Binding::default());
            }
            return Ok(None);
        }
        let Some(search) = self.searches.last_mut() else {
            let bound = self.bound.take().expect("just seen");
            if std::mem::replace(&mut self.side, AFTER) == BEFORE {
                return Ok(None);
            }
            let ops = self.write(snapshot, &bound)?;
            return Ok(Some((bound, ops)));
        };
        let mut bytes = 0;
        if !self.has_searched {
            self.has_searched = search.step(snapshot, terms.limits.brief_work, terms.may_share);
            bytes = search.own.bytes;
        } else if let Some(row) = search.own.rows.pop_first() {
            let table = search.own.search.selections[0].filter.table;
            self.add(snapshot, table, row)?;
        } else {
            self.searches.pop();
            self.has_searched = false;
        }
        match self.bytes.max(bytes) <= KEPT_BYTES_MAX {
            true => Ok(None),
            false => Err(Failed),
        }
    }

    /// In an order that shows nothing of how a rule came to the topics.
    fn searches_of(&self, snapshot: Snapshot, bound: &Bound) -> Result<Vec<SharedSearch>, Failed> {
        let (topics, mut searches) = (&bound.audience.topics, Vec::new());
        for id in topics.ids() {
            let form = &topics.group_of(id).form;
            let holds_events = snapshot.catalog.table(form.table).holds_events();
            if !matches!(form.role, Role::Rows(_)) || holds_events && self.side == BEFORE {
                continue;
            }
            if holds_events && self.offset == snapshot.history.start() {
                return Err(Failed);
            }
            searches.push(SharedSearch::new(match &topics[id].subject {
                Subject::Selection(selection) => Search {
                    selections: vec![selection.clone()],
                    first: None,
                },
                Subject::Ranking(ranking) => Search {
                    selections: topics.feeds(&ranking.contest).cloned().collect(),
                    first: Some((ranking.contest.order.clone(), ranking.contest.limit)),
                },
            }));
        }
        let seed = snapshot.world.checksum() ^ snapshot.offset.0;
        fastrand::Rng::with_seed(seed).shuffle(&mut searches);
        Ok(searches)
    }

    fn add(&mut self, snapshot: Snapshot, table: TableId, found: Recalled) -> Result<(), Failed> {
        snapshot.budget.spend(work::REMEMBERED_ROW);
        let (bytes, (sort_key, image)) = (kept_bytes(&found), found);
        let key = match snapshot.catalog.table(table) {
            events if events.holds_events() && self.is_snapshot => return Err(Failed),
            events if events.holds_events() => Key::from_slice(&sort_key),
            stored => primary_key(stored, &image),
        };
        let place = *self.places.entry((table, key)).or_insert(self.rows.len());
        if place == self.rows.len() {
            self.rows.push(Row {
                table,
                images: [None, None],
                is_unchanged: false,
            });
        }
        let row = &mut self.rows[place];
        if row.images[self.side].is_none() {
            row.is_unchanged = row.images[BEFORE].take_if(|old| *old == image).is_some();
            self.bytes += usize::from(!row.is_unchanged) * bytes;
            row.images[self.side] = Some(image);
        }
        Ok(())
    }

    /// With the events first, in the order of emission.
    fn write(&mut self, after: Snapshot, bound: &Bound) -> Result<Vec<u8>, Failed> {
        let catalog = after.catalog;
        let events = (self.places.iter()).filter(|((id, _), _)| catalog.table(*id).holds_events());
        let mut events = Vec::from_iter(events.map(|((_, position), &place)| (position, place)));
        events.sort_unstable();
        let places = events.into_iter().map(|(_, place)| place);
        let encoder = |(&table, &columns)| (table, Encoder::new(catalog.table(table), columns));
        let encoders = BTreeMap::from_iter(bound.shapes.iter().map(encoder));
        let mut ops = Vec::new();
        for place in places.chain(0..self.rows.len()) {
            let row = &mut self.rows[place];
            let [old, new] = std::mem::take(&mut row.images);
            after.budget.spend(1);
            if row.is_unchanged {
                continue;
            }
            let (table, old, new) = (catalog.table(row.table), old.as_deref(), new.as_deref());
            let changed = old
                .zip(new)
                .map(|(old, new)| table.layout().changed(old, new));
            let change = Change {
                table: row.table,
                old,
                new,
                columns: changed.unwrap_or(table.all_columns()),
            };
            encoders[&row.table].write_change(table, &change, Sides::BOTH, &mut ops);
            if ops.len() > SNAPSHOT_BYTES_MAX {
                return Err(Failed);
            }
        }
        after.budget.spend(ops.len() / work::BYTES_PER_ROW);
        Ok(ops)
    }
}
