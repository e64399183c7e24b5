//! Reads the rows of a selection a few at a time, while commits go on.
//!
//! It meets every row that stays in the selection unwritten from its start to its end.

use crate::Snapshot;
use crate::budget::work;
use crate::cursor::Cursor;
use crate::links::{Known, Links};
use crate::ordered::ties;
use hashbrown::HashSet;
use worldkeep_query::{Catalog, Filter, Key, Link, Order, Selection};
use worldkeep_state::Change;

/// For how many values it remembers from step to step whether they have a partner.
const KNOWN_MAX: usize = 1024;

pub struct Pass {
    /// The last is read first.
    cursors: Vec<Cursor>,
    /// If it starts from the far side of a link.
    partners: Option<Partners>,
    /// If an index leads to the first rows, so that it can stop early.
    walk: Option<Walk>,
    /// Only in the past, which does not change, and where a look-up passes all of a partner's later changes.
    known: Known,
}

struct Partners {
    link: Link,
    cursor: Cursor,
    /// The searches that partners have led to, and that are not begun.
    waiting: Vec<Filter>,
    seen: HashSet<Key>,
}

struct Walk {
    /// Rows that agree in these come in any order.
    columns: Vec<u16>,
    left: usize,
    /// The row that completed the count.
    last: Option<Vec<u8>>,
}

impl Pass {
    /// With `first`, it may leave out rows that come after so many in that order.
    pub fn new(snapshot: Snapshot, selection: &Selection, first: Option<(&Order, usize)>) -> Pass {
        let mut pass = Pass {
            cursors: Vec::new(),
            partners: None,
            walk: None,
            known: Known::new(),
        };
        if let Some(first) = first
            && let Some((cursor, columns)) = Cursor::in_order(snapshot, selection, first)
        {
            pass.cursors.push(cursor);
            pass.walk = Some(Walk {
                columns,
                left: first.1,
                last: None,
            });
            return pass;
        }
        if let Some(link) = snapshot.best_link(selection) {
            pass.partners = Some(Partners {
                link: link.clone(),
                cursor: Cursor::new(snapshot, link.filter.clone()),
                waiting: Vec::new(),
                seen: HashSet::new(),
            });
        } else {
            (pass.cursors).push(Cursor::new(snapshot, selection.filter.clone()));
        }
        pass
    }

    /// The same, but it stops early only once it is [told to](Pass::stop_after).
    pub fn uncounted(snapshot: Snapshot, selection: &Selection, first: (&Order, usize)) -> Pass {
        let mut pass = Pass::new(snapshot, selection, Some(first));
        pass.walk.iter_mut().for_each(|walk| walk.left = usize::MAX);
        pass
    }

    /// Lets it leave out the rows that come after `row`, which it has met.
    pub fn stop_after(&mut self, row: &[u8]) {
        if let Some(walk) = &mut self.walk {
            walk.last.get_or_insert_with(|| row.to_vec());
        }
    }

    /// The row after which it stopped early. It has met all that come before that one.
    pub fn stopped_after(&self) -> Option<&[u8]> {
        self.walk.as_ref()?.last.as_deref()
    }

    /// What it starts from, if that is the far side of a link.
    pub fn partner_filter(&self) -> Option<&Filter> {
        self.partners.as_ref().map(|partners| &partners.link.filter)
    }

    /// A row may keep its place through a partner that was written behind the cursor.
    pub fn note_change(&mut self, catalog: &Catalog, selection: &Selection, change: &Change) {
        if let (Some(partners), Some(row)) = (&mut self.partners, change.new)
            && change.table == partners.link.filter.table
            && partners
                .link
                .filter
                .matches(catalog.table(change.table), row)
        {
            partners.follow(catalog, selection, row);
        }
    }

    /// Replaces `rows` with those of the next `count` that pass. Returns false if there were none left to try.
    pub fn step<'a>(
        &mut self,
        snapshot: Snapshot<'a, '_>,
        selection: &Selection,
        (count, rows): (usize, &mut Vec<&'a [u8]>),
    ) -> bool {
        rows.clear();
        self.cursors.pop_if(|cursor| cursor.is_finished());
        let Some(cursor) = self.cursors.last_mut() else {
            let Some(partners) = &mut self.partners else {
                return false;
            };
            if let Some(joined) = partners.waiting.pop() {
                self.cursors.push(Cursor::new(snapshot, joined));
                return true;
            }
            let has_more = !partners.cursor.is_finished();
            partners.cursor.read(snapshot, count, rows);
            for row in rows.drain(..) {
                let bytes = partners.follow(snapshot.catalog, selection, row);
                snapshot.budget.spend(bytes / work::BYTES_PER_ROW);
            }
            return has_more;
        };
        cursor.read(snapshot, count, rows);
        let table = snapshot.catalog.table(selection.filter.table);
        if self.partners.is_some() {
            rows.retain(|row| selection.filter.matches(table, row));
        }
        let mut links = Links::new(snapshot, selection);
        links.known = std::mem::take(&mut self.known);
        rows.retain(|row| links.hold_for(row));
        if snapshot.offset < snapshot.world.offset() && links.known.len() <= KNOWN_MAX {
            self.known = links.known;
        }
        if let Some(walk) = &mut self.walk {
            for row in rows.iter() {
                match &walk.last {
                    Some(last) if !ties((table, &walk.columns), last, row) => self.cursors.clear(),
                    Some(_) => {}
                    None => {
                        walk.left -= 1;
                        walk.last = (walk.left == 0).then(|| row.to_vec());
                    }
                }
            }
        }
        true
    }
}

impl Partners {
    /// Returns the bytes of the values that it joins on, which are kept.
    fn follow(&mut self, catalog: &Catalog, selection: &Selection, partner: &[u8]) -> usize {
        let [near, far] = [&selection.filter, &self.link.filter].map(|f| catalog.table(f.table));
        let on = self.link.on.iter().map(|&(near, far)| (far, near));
        let joined = Filter::joining(near, (far, partner), on);
        let bytes = joined.as_ref().map_or(0, |joined| joined.key.len());
        let new = joined.filter(|joined| self.seen.insert(joined.key.clone()));
        (self.waiting).extend(new.map(|joined| joined.with_key_of(&selection.filter, near)));
        bytes
    }
}
