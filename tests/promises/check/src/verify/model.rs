//! The game's rules and the meaning of each view, stated a second time without a database.

use crate::record::{Entry, Key, Row, Table, View, digest, digest_run};
use anyhow::{Context, Result, bail, ensure};
use std::collections::BTreeMap;

pub const ACCOUNTS: u64 = 12;
pub const ZONES: u64 = 4;
/// The second version of the module adds a column with this value to two tables.
const LEVEL: u64 = 7;
/// Column positions.
const ZONE: usize = 1;
const OWNER: usize = 1;
const GOLD: usize = 2;

#[derive(Default)]
pub struct World {
    pub offset: u64,
    /// What the commit at `offset` returned and emitted.
    pub value: u64,
    pub events: Vec<Row>,
    rows: BTreeMap<Key, Row>,
    has_levels: bool,
    /// The values that `etch` has written, by slot. No chapter both fills and etches.
    etched: BTreeMap<u64, Vec<u8>>,
}

impl World {
    /// Replays the next entry, and fails if it could not have committed here.
    pub fn advance(&mut self, journal: &[Entry]) -> Result<()> {
        let entry = journal
            .get(self.offset as usize)
            .with_context(|| format!("the history ends at {}", self.offset))?;
        self.offset += 1;
        self.value = 0;
        self.events.clear();
        self.apply(entry).with_context(|| format!("{entry:?}"))
    }

    fn apply(&mut self, entry: &Entry) -> Result<()> {
        let &Entry { who, nonce, .. } = entry;
        match (entry.action.as_str(), entry.arguments.as_slice()) {
            ("publish", &[next]) => self.publish(next == 1),
            ("transfer", &[payer, payee, amount]) => {
                self.account(payee)?[GOLD] += amount;
                self.value = self.account(payer)?[GOLD]
                    .checked_sub(amount)
                    .context("an overdraft")?;
                self.account(payer)?[GOLD] = self.value;
                self.events.push(vec![payer, payee, amount]);
            }
            ("walk", &[id, zone]) => self.account(id)?[ZONE] = zone,
            ("sit", &[zone]) if self.is_online(who) => self.put(Table::Seat, vec![who, zone]),
            ("post", &[id, ZONES]) => drop(self.rows.remove(&(Table::Note, id))),
            ("post", &[id, zone]) => self.put(Table::Note, vec![id, zone, nonce]),
            ("take", &[id]) => self.put(Table::Secret, vec![id, who, nonce]),
            ("read" | "swap", &[id]) => {
                self.value = self.column(Table::Register, id, 1).unwrap_or(0);
                if entry.action == "swap" {
                    self.put(Table::Register, vec![id, nonce]);
                }
            }
            ("fill", &[slot, bytes]) => self.put_ballast(slot, digest_run(nonce as u8, bytes)),
            ("etch", &[slot, at, cut, added]) => {
                let data = self.etched.entry(slot).or_default();
                if data.len() < 500 {
                    data.extend((0..=250).cycle().take(1500));
                }
                let (head, rest) = data.split_at(at as usize % data.len());
                let (flipped, tail) =
                    (head.len() / 2, rest.get(cut as usize..).unwrap_or_default());
                *data = [head, &vec![nonce as u8; added as usize], tail].concat();
                data[flipped] ^= 1;
                let data = digest(data);
                self.put_ballast(slot, data);
            }
            ("arrive", _) => {
                ensure!(!self.is_online(who), "the connect hook ran twice");
                self.put(Table::Seat, vec![who, 0]);
            }
            ("leave", _) => drop(
                self.rows
                    .remove(&(Table::Seat, who))
                    .context("the disconnect hook ran twice")?,
            ),
            ("sit" | "remind" | "ring" | "tick" | "burn" | "probe" | "sow" | "stir", _) => {}
            _ => bail!("this call never commits"),
        }
        Ok(())
    }

    fn publish(&mut self, has_levels: bool) {
        if self.offset == 1 {
            (0..ACCOUNTS).for_each(|id| self.put(Table::Account, vec![id, id % ZONES, 100]));
        }
        for (key, row) in &mut self.rows {
            match (key.0, self.has_levels, has_levels) {
                (Table::Account | Table::Ballast, false, true) => row.push(LEVEL),
                (Table::Account | Table::Ballast, true, false) => drop(row.pop()),
                _ => {}
            }
        }
        self.has_levels = has_levels;
    }

    fn put(&mut self, table: Table, row: Row) {
        self.rows.insert((table, row[0]), row);
    }

    fn put_ballast(&mut self, slot: u64, data: u64) {
        let mut row = vec![slot, data];
        row.extend(self.has_levels.then_some(LEVEL));
        self.put(Table::Ballast, row);
    }

    fn account(&mut self, id: u64) -> Result<&mut Row> {
        self.rows
            .get_mut(&(Table::Account, id))
            .context("no such account")
    }

    fn column(&self, table: Table, key: u64, column: usize) -> Option<u64> {
        self.rows.get(&(table, key)).map(|row| row[column])
    }

    pub fn is_online(&self, who: u64) -> bool {
        self.rows.contains_key(&(Table::Seat, who))
    }

    /// The union of the views' rows that `viewer` may read, by key. `None` is an administrator.
    pub fn select<'a>(
        &'a self,
        views: &'a [View],
        viewer: Option<u64>,
    ) -> impl Iterator<Item = (&'a Key, &'a Row)> {
        self.rows.iter().filter(move |&(&(table, _), row)| {
            views
                .iter()
                .any(|&view| self.selects(view, table, row, viewer))
                && self.may_read(table, row, viewer)
        })
    }

    fn table(&self, table: Table) -> impl Iterator<Item = &Row> {
        self.rows
            .range((table, 0)..=(table, u64::MAX))
            .map(|(_, row)| row)
    }

    fn selects(&self, view: View, table: Table, row: &Row, viewer: Option<u64>) -> bool {
        let distance = |id| {
            self.column(table, id, ZONE)
                .map(|zone| zone.abs_diff(row[ZONE]))
        };
        let rank = |account: &Row| (account[GOLD], account[0]);
        match view {
            View::Whole(whole) => table == whole,
            _ if table != Table::Account => false,
            View::Zone(zone) => row[ZONE] == zone,
            View::Near(id) => distance(id) == Some(0),
            View::Beside(id) => distance(id) == Some(1),
            View::Noted => self
                .table(Table::Note)
                .any(|note| note[ZONE] == row[ZONE] && self.may_read(Table::Note, note, viewer)),
            View::Richest => {
                self.table(table)
                    .filter(|other| rank(other) > rank(row))
                    .count()
                    < 3
            }
            View::Payments => false,
        }
    }

    fn may_read(&self, table: Table, row: &Row, viewer: Option<u64>) -> bool {
        viewer.is_none_or(|viewer| match table {
            Table::Secret => row[OWNER] == viewer,
            Table::Note => self.column(Table::Seat, viewer, ZONE) == Some(row[ZONE]),
            _ => true,
        })
    }
}
