//! The queries that players use, each as SQL and as a plain test on one row.

use worldkeep_protocol::Query;

use super::model::Row;
use crate::game::{ACCOUNTS, STARTING_GOLD, ZONES};

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Watch {
    Accounts,
    Account(u32),
    RichIn(i32),
    /// A view that follows this account around.
    Near(u32),
    /// These two are cut down by the table's rule.
    Items,
    ItemsOf(u32),
    ShoutsIn(i32),
}

impl Watch {
    pub fn all() -> impl Iterator<Item = Watch> {
        let by_account =
            (0..ACCOUNTS).flat_map(|id| [Watch::Account(id), Watch::Near(id), Watch::ItemsOf(id)]);
        let by_zone = (0..ZONES).flat_map(|zone| [Watch::RichIn(zone), Watch::ShoutsIn(zone)]);
        [Watch::Accounts, Watch::Items]
            .into_iter()
            .chain(by_account)
            .chain(by_zone)
    }

    pub fn query(self) -> Query {
        match self {
            Watch::Accounts => Query::new("SELECT * FROM account"),
            Watch::Account(id) => Query::new("SELECT * FROM account WHERE id = :id").bind("id", id),
            Watch::RichIn(zone) => {
                Query::new("SELECT * FROM account WHERE zone = :zone AND gold >= :gold")
                    .bind("zone", zone)
                    .bind("gold", STARTING_GOLD)
            }
            Watch::Near(id) => Query::new(
                "SELECT a.* FROM account a JOIN account me \
                 ON a.zone BETWEEN me.zone - 1 AND me.zone + 1 WHERE me.id = :id",
            )
            .bind("id", id),
            Watch::Items => Query::new("SELECT * FROM item"),
            Watch::ItemsOf(id) => {
                Query::new("SELECT * FROM item WHERE holder = :id").bind("id", id)
            }
            Watch::ShoutsIn(zone) => {
                Query::new("SELECT * FROM shout WHERE zone = :zone").bind("zone", zone)
            }
        }
    }

    fn selects(self, row: Row, world: &[Row]) -> bool {
        match (self, row) {
            (Watch::Accounts, Row::Account { .. }) | (Watch::Items, Row::Item { .. }) => true,
            (Watch::Account(wanted), Row::Account { id, .. }) => id == wanted,
            (Watch::RichIn(wanted), Row::Account { zone, gold, .. }) => zone == wanted && gold >= STARTING_GOLD,
            (Watch::Near(me), Row::Account { zone, .. }) => world
                .iter()
                .any(|other| matches!(*other, Row::Account { id, zone: mine, .. } if id == me && mine.abs_diff(zone) <= 1)),
            (Watch::ItemsOf(wanted), Row::Item { holder, .. }) => holder == wanted,
            (Watch::ShoutsIn(wanted), Row::Shout { zone, .. }) => zone == wanted,
            _ => false,
        }
    }
}

/// Those of `rows` that this player sees through any of its watches.
pub(crate) fn view(rows: &[Row], world: &[Row], viewer: u8, watches: &[Watch]) -> Vec<Row> {
    let is_allowed = |row| {
        match row {
        Row::Item { holder, .. } if viewer != 0 => world
            .iter()
            .any(|owner| matches!(*owner, Row::Owner { player, account, .. } if player == viewer && account == holder)),
        _ => true,
    }
    };
    let is_seen =
        |&row: &Row| watches.iter().any(|watch| watch.selects(row, world)) && is_allowed(row);
    rows.iter().copied().filter(is_seen).collect()
}
