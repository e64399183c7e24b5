//! The game again, on plain vectors and maps, with no store, undo, log or views.

use std::collections::BTreeMap;
use std::time::Duration;

use worldkeep_schema::{Codec, Identity, Reader, Timestamp};

use super::{Verdict, broken, check};
use crate::agenda::millis;
use crate::game::{
    ACCOUNTS, Edition, IDENTITIES, ITEMS_MAX, RANK, SEAL, STARTING_GOLD, SWEEP_ROWS, SWEEPS_MAX,
    Step, TICK, Tag, catches_up, tick_fails,
};

/// A timer takes turns with calls unless it has waited for over a second, which is an outage.
const TIMER_WAIT_MAX: Duration = Duration::from_millis(1500);

/// A row of any table, or an event.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) enum Row {
    Account {
        id: u32,
        gold: u64,
        zone: i32,
        rank: Option<u32>,
    },
    Owner {
        player: u8,
        account: u32,
        is_wide: bool,
        online: bool,
    },
    Item {
        id: u64,
        holder: u32,
    },
    Fuse {
        id: u64,
        account: u32,
        is_wide: bool,
    },
    Shout {
        zone: i32,
        text_bytes: usize,
    },
}

impl Row {
    pub fn decode(table: &str, bytes: &[u8]) -> Verdict<Row> {
        match Row::read(table, &mut Reader::new(bytes)) {
            Some(row) => Ok(row),
            None => broken!(InSync, "{bytes:?} is no row of `{table}`"),
        }
    }

    fn read(table: &str, reader: &mut Reader<'_>) -> Option<Row> {
        fn column<T: Codec>(reader: &mut Reader<'_>) -> Option<T> {
            T::decode(reader).ok()
        }
        let is_wide = |reader: &mut Reader<'_>| match reader.rest().first()? {
            &SEAL => column::<u8>(reader).map(|_| false),
            _ => (column::<i64>(reader)? == i64::from(SEAL)).then_some(true),
        };
        Some(match table {
            "account" => Row::Account {
                id: column(reader)?,
                gold: column(reader)?,
                zone: column(reader)?,
                rank: column(reader),
            },
            "owner" => Row::Owner {
                player: column::<Identity>(reader)?.0[0],
                account: column(reader)?,
                is_wide: is_wide(reader)?,
                online: column(reader)?,
            },
            "item" => Row::Item {
                id: column(reader)?,
                holder: column(reader)?,
            },
            "fuse" => Row::Fuse {
                id: column(reader)?,
                account: column(reader)?,
                is_wide: is_wide(reader)?,
            },
            "shout" => Row::Shout {
                zone: column(reader)?,
                text_bytes: reader.bytes().ok()?.len(),
            },
            _ => return None,
        })
    }
}

/// How a call must end.
#[derive(Debug, PartialEq)]
pub(crate) enum Ending {
    Commits { value: u64 },
    Rejected,
    Fails,
}

#[derive(Default)]
pub(crate) struct Model {
    pub edition: Option<Edition>,
    /// These two by account.
    gold: Vec<u64>,
    zones: Vec<i32>,
    /// These two by player.
    accounts: Vec<u32>,
    pub online: Vec<bool>,
    holders: BTreeMap<u64, u32>,
    items_made: u64,
    /// Each fuse's account, and when it is due.
    pub fuses: BTreeMap<u64, (u32, Timestamp)>,
    fuses_made: u64,
    /// How many accounts each unfinished pass has paid.
    pub sweeps: BTreeMap<u64, u32>,
    sweeps_made: u64,
    /// How many accounts the census has visited since its last `then`.
    counted: u32,
    /// Each order that a call has made, and whether it has had its answer.
    pub orders: BTreeMap<u64, bool>,
    pub order_deadlines: BTreeMap<u64, Timestamp>,
    /// When the last tick was due, or ticking began.
    pub last_tick: Option<Timestamp>,
    /// The events of the transaction under way.
    pub shouts: Vec<Row>,
}

impl Model {
    pub fn publish(&mut self, edition: Edition) {
        if self.edition.replace(edition).is_some() {
            self.gold[1] += 1;
            return;
        }
        self.gold = vec![STARTING_GOLD; ACCOUNTS as usize];
        self.zones = (0..ACCOUNTS as i32).collect();
        self.accounts = (0..IDENTITIES.into()).collect();
        self.online = vec![false; IDENTITIES.into()];
    }

    /// Changes nothing unless the call commits.
    pub fn play(&mut self, player: u8, step: &Step, now: Timestamp) -> Ending {
        match (self.try_step(player, step, now), step) {
            (Some(value), _) => Ending::Commits { value },
            (None, Step::Spoil { panics: true }) => Ending::Fails,
            (None, _) => Ending::Rejected,
        }
    }

    fn try_step(&mut self, player: u8, step: &Step, now: Timestamp) -> Option<u64> {
        let account = self.accounts[usize::from(player)];
        let me = account as usize;
        match *step {
            Step::Pay { to, .. } if to == account => return Some(self.gold[me]),
            Step::Pay { to, amount } => {
                self.gold[me] = self.gold[me].checked_sub(amount)?;
                self.gold[to as usize] += amount;
                return Some(self.gold[me]);
            }
            Step::Walk { zone } => self.zones[me] = zone,
            Step::Forge => {
                self.items_made += 1;
                self.holders.insert(self.items_made, account);
                if self.holders.len() > ITEMS_MAX {
                    self.holders.pop_first();
                }
                return Some(self.items_made);
            }
            Step::Give { to } => {
                *self
                    .holders
                    .values_mut()
                    .find(|holder| **holder == account)? = to
            }
            Step::Possess { account } => self.accounts[usize::from(player)] = account,
            Step::Shout { ref text } => self.shouts.push(Row::Shout {
                zone: self.zones[me],
                text_bytes: text.len(),
            }),
            Step::Light { delay_millis } => {
                self.fuses_made += 1;
                self.fuses
                    .insert(self.fuses_made, (account, now + millis(delay_millis)));
                return Some(self.fuses_made);
            }
            Step::Volley {
                fuses,
                delay_millis,
            } => {
                for _ in 0..fuses {
                    self.try_step(player, &Step::Light { delay_millis }, now)?;
                }
            }
            Step::Douse => return self.fuses.pop_first().map(|_| 1),
            Step::Order {
                order,
                retry_seconds,
            } => {
                self.orders.insert(order, false);
                self.order_deadlines
                    .insert(order, now + std::time::Duration::from_secs(retry_seconds));
            }
            Step::StartTicking if self.last_tick.is_none() => self.last_tick = Some(now),
            Step::Sweep if self.sweeps_made < SWEEPS_MAX => {
                self.sweeps_made += 1;
                self.sweeps.insert(self.sweeps_made, 0);
                return Some(self.sweeps_made);
            }
            Step::StartTicking | Step::Sweep | Step::Spoil { .. } => return None,
        }
        Some(0)
    }

    /// A call or a hook runs at `now`. World time is held against true time elsewhere.
    pub fn check_no_timer_is_overtaken(&self, now: Timestamp) -> Verdict {
        let mut fuses = self.fuses.iter();
        let overdue = fuses.find(|(_, (_, due))| now.since(*due) > TIMER_WAIT_MAX);
        check!(
            Time,
            overdue.is_none(),
            "logic ran at {now:?}, ahead of timer {overdue:?}"
        );
        Ok(())
    }

    /// A transaction that no client asked for: a timer or a hook.
    pub fn happen(&mut self, tag: Tag, now: Timestamp) -> Verdict {
        match tag {
            Tag::Played { serial } => broken!(Once, "call {serial} committed without a request"),
            Tag::Burned { fuse } => {
                let Some((account, due)) = self.fuses.remove(&fuse) else {
                    broken!(
                        Once,
                        "timer {fuse} fired, though it had fired, been cancelled or been undone"
                    );
                };
                check!(
                    Once,
                    due <= now,
                    "timer {fuse} fired at {now:?}, before {due:?}"
                );
                self.gold[account as usize] += 1;
            }
            Tag::Ticked { due } => {
                let last = self.last_tick.replace(due);
                let owed = std::iter::successors(last, |&tick| Some(tick + TICK))
                    .skip(1)
                    .find(|&tick| !tick_fails(tick));
                check!(
                    Once,
                    owed.is_some_and(|owed| owed == due || (owed < due && !catches_up(owed))),
                    "the tick of {due:?} follows that of {last:?}"
                );
                self.gold[0] += 1;
            }
            Tag::Swept { pass, last } => {
                let paid = self.sweeps.insert(pass, last + 1);
                let step = paid.map_or(0..0, |paid| paid..ACCOUNTS.min(paid + SWEEP_ROWS));
                check!(
                    Once,
                    step.clone().next_back() == Some(last),
                    "pass {pass} reached account {last} after paying {paid:?}"
                );
                step.for_each(|account| self.gold[account as usize] += 1);
            }
            Tag::SweepEnded { pass } => {
                let paid = self.sweeps.remove(&pass);
                check!(
                    Once,
                    paid == Some(ACCOUNTS),
                    "pass {pass} ended after paying {paid:?}"
                );
                self.gold[0] += 1;
            }
            Tag::Counted { account } => {
                let counted = std::mem::replace(&mut self.counted, account + 1);
                check!(
                    Once,
                    counted <= account,
                    "a pass began before the last one's `then`"
                );
            }
            Tag::CountEnded => {
                let counted = std::mem::take(&mut self.counted);
                check!(
                    Once,
                    counted == ACCOUNTS,
                    "`then` ran after {counted} accounts"
                );
            }
            Tag::Delivered { order, .. } => {
                let was_answered = self.orders.insert(order, true);
                check!(
                    Once,
                    was_answered == Some(false),
                    "order {order} got an answer, though it had one or was never made"
                );
                self.gold[0] += 1;
            }
            Tag::Displaced => self.check_no_timer_is_overtaken(now)?,
            Tag::Connected { player } | Tag::Disconnected { player } => {
                self.check_no_timer_is_overtaken(now)?;
                let online = matches!(tag, Tag::Connected { .. });
                let before = std::mem::replace(&mut self.online[usize::from(player)], online);
                check!(Once, before != online, "{tag:?} ran twice in a row");
            }
        }
        Ok(())
    }

    /// Every row of every table, sorted.
    pub fn rows(&self) -> Vec<Row> {
        let is_wide = self.edition == Some(Edition::Ranked);
        let rank = is_wide.then_some(RANK);
        let accounts = (0..).zip(self.gold.iter().zip(&self.zones));
        let owners = (0..).zip(self.accounts.iter().zip(&self.online));
        (accounts.map(|(id, (&gold, &zone))| Row::Account {
            id,
            gold,
            zone,
            rank,
        }))
        .chain(owners.map(|(player, (&account, &online))| Row::Owner {
            player,
            account,
            is_wide,
            online,
        }))
        .chain(
            self.holders
                .iter()
                .map(|(&id, &holder)| Row::Item { id, holder }),
        )
        .chain(self.fuses.iter().map(|(&id, &(account, _))| Row::Fuse {
            id,
            account,
            is_wide,
        }))
        .collect()
    }
}
