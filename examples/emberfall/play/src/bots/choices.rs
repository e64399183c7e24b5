//! How a bot chooses a call's arguments from its own cache.
//!
//! Choices lean toward what the world started with, which keeps it in a steady state.

use super::bot::Bot;
use crate::plan::{GUILD_BANK, MARKET_PRICE, NODE_AMOUNT, Plan};
use crate::workload::CallKind;
use emberfall_module::*;
use fastrand::Rng;
use worldkeep_client::{Client, Error};
use worldkeep_schema::{Call, Row};

/// Caches are hash tables, so reaching a row at random means stepping over those before it.
const REACH_MAX: usize = 1024;
const GOLD_KEPT: u64 = 1000;

/// One bot, about to make one call.
pub struct Turn<'a> {
    pub bot: &'a mut Bot,
    pub client: &'a mut Client,
    pub plan: &'a Plan,
    pub rng: &'a mut Rng,
    pub stamp: Stamp,
    pub attack_targets: usize,
}

/// `None` if the bot has nothing to make that call with. Otherwise, whether the client took it.
pub type Made = Option<Result<(), Error>>;

impl Turn<'_> {
    pub fn make(&mut self, kind: CallKind) -> Made {
        match kind {
            CallKind::Move => self.walk(),
            CallKind::Attack => self.attack(),
            CallKind::Gather => self.gather(),
            CallKind::Craft => self.craft(),
            CallKind::Trade => self.propose(),
            CallKind::Market => {
                let market = self.plan.draw_market(self.bot.id, self.rng);
                self.deal(market)
            }
            CallKind::Guild => self.bank(),
            CallKind::Failing => self.send(Failing { stamp: self.stamp }),
        }
    }

    fn send(&mut self, call: impl Call + 'static) -> Made {
        Some(self.client.call(&call).map(drop))
    }

    /// The cached rows of a table, from a random one round to the one before it.
    fn rows<'c, R: Row>(
        client: &'c Client,
        rng: &mut Rng,
    ) -> impl Iterator<Item = &'c R> + use<'c, R> {
        let rows = client.cache().table::<R>().iter();
        let first = rng.usize(..rows.len().clamp(1, REACH_MAX));
        rows.clone().skip(first).chain(rows.take(first))
    }

    fn in_view(&self, cell: Cell) -> bool {
        self.plan.realm.in_view(self.bot.place.cell(), cell)
    }

    /// An item with more than `quantity` in it, or failing that any, with whether it has.
    fn item(&mut self, quantity: u32) -> (Option<u32>, bool) {
        let mut items = Self::rows::<Item>(self.client, self.rng).peekable();
        let any = items.peek().map(|item| item.id);
        items
            .find(|item| item.quantity > quantity)
            .map_or((any, false), |item| (Some(item.id), true))
    }

    /// True if `level` is above `usual`, and at random if it is just that.
    fn is_above<T: Ord>(&mut self, level: T, usual: T) -> bool {
        level > usual || (level == usual && self.rng.bool())
    }

    fn gold(&self) -> u64 {
        self.client
            .cache()
            .table::<Character>()
            .get(&self.bot.id)
            .map_or(0, |me| me.gold)
    }

    fn walk(&mut self) -> Made {
        let Bot {
            place,
            heading,
            home,
            ..
        } = self.bot;
        if self.rng.u32(..crate::plan::MOVES_PER_HEADING) == 0 {
            *heading = Stride::heading(self.rng.u64(..));
        }
        let turns = self.rng.u64(..1 << 16);
        let headings = std::iter::once(*heading).chain((turns..turns + 24).map(Stride::heading));
        let mut moves = headings.filter_map(|stride| Some((stride, place.after(stride)?)));
        // A bot is far from home only if its teleport was refused.
        let strayed = !home.contains(*place);
        let allowed = |to: Place| home.contains(to) || (strayed && self.plan.realm.contains(to));
        (*heading, *place) = moves.find(|(_, to)| allowed(*to))?;
        let stride = *heading;
        self.send(Walk {
            stamp: self.stamp,
            stride,
        })
    }

    pub fn teleport(&mut self) -> Made {
        self.bot.home = self.plan.towns[0];
        self.bot.place = self.bot.home.random_place(self.rng);
        self.send(Teleport {
            stamp: self.stamp,
            to: self.bot.place,
        })
    }

    fn attack(&mut self) -> Made {
        let cache = self.client.cache();
        let (avatar_count, monster_count) = (
            cache.table::<Avatar>().len(),
            cache.table::<Monster>().len(),
        );
        let avatars_first = self.rng.usize(..(avatar_count + monster_count).max(1)) < avatar_count;
        let (avatars, monsters) = (
            Self::rows::<Avatar>(self.client, self.rng),
            Self::rows::<Monster>(self.client, self.rng),
        );
        let avatars = avatars
            .filter(|avatar| avatar.id != self.bot.id && self.in_view(avatar.place().cell()))
            .map(|avatar| Target::Avatar { id: avatar.id });
        let monsters = monsters
            .filter(|monster| self.in_view(monster.place().cell()))
            .map(|monster| Target::Monster { id: monster.id });
        let targets: Vec<_> = match avatars_first {
            true => avatars.chain(monsters).take(self.attack_targets).collect(),
            false => monsters.chain(avatars).take(self.attack_targets).collect(),
        };
        targets.first()?;
        self.send(Attack {
            stamp: self.stamp,
            targets,
        })
    }

    fn gather(&mut self) -> Made {
        let mut nodes = Self::rows::<Node>(self.client, self.rng);
        let &Node {
            id: node,
            amount: left,
            ..
        } = nodes.find(|node| self.in_view((node.cell_x, node.cell_y)))?;
        drop(nodes);
        let amount = self.rng.i8(1..=3);
        let (item, can_spare) = self.item(amount as u32);
        let takes = self.is_above(left, NODE_AMOUNT) || !can_spare;
        if takes && left < amount as u32 {
            return None;
        }
        self.send(Gather {
            stamp: self.stamp,
            node,
            item,
            amount: if takes { amount } else { -amount },
        })
    }

    fn craft(&mut self) -> Made {
        let (stamp, count) = (self.stamp, self.client.cache().table::<Item>().len());
        let (item, can_split) = self.item(1);
        if can_split && (count < 2 || !self.is_above(count, self.bot.usual_items?)) {
            return self.send(Split { stamp, item: item? });
        }
        let mut items = Self::rows::<Item>(self.client, self.rng).map(|item| item.id);
        let (first, second) = (items.next()?, items.next()?);
        drop(items);
        self.send(Combine {
            stamp,
            first,
            second,
        })
    }

    fn propose(&mut self) -> Made {
        let buyer = Self::rows::<Avatar>(self.client, self.rng)
            .find(|other| other.id != self.bot.id)?
            .id;
        let quantity = self.rng.u32(1..=3);
        let (Some(item), true) = self.item(quantity) else {
            return None;
        };
        let price = quantity * self.rng.u32(1..=20);
        self.send(Propose {
            stamp: self.stamp,
            buyer,
            item,
            quantity,
            price,
        })
    }

    pub fn accept(&mut self, offer: u64) -> Made {
        let price = self.client.cache().table::<Offer>().get(&offer)?.price;
        if self.gold() < price.into() {
            return None;
        }
        let into = self.item(0).0;
        self.send(Accept {
            stamp: self.stamp,
            offer,
            into,
        })
    }

    /// A bot sees few of the market's rows, so at most of them it deals blind.
    pub fn deal(&mut self, market: u32) -> Made {
        let price = self
            .client
            .cache()
            .table::<Market>()
            .get(&market)
            .map_or(MARKET_PRICE, |row| row.price);
        let (item, can_sell) = self.item(1);
        let amount = match (can_sell, self.gold() >= GOLD_KEPT) {
            (true, true) if self.is_above(price, MARKET_PRICE) => -1,
            (_, true) => 1,
            (true, false) => -1,
            (false, false) => return None,
        };
        self.send(Deal {
            stamp: self.stamp,
            market,
            item,
            amount,
        })
    }

    fn bank(&mut self) -> Made {
        let bank = self.client.cache().table::<Guild>().iter().next()?.bank;
        let amount = self.rng.i32(1..=50);
        let draws = self.is_above(bank, GUILD_BANK) || self.gold() < GOLD_KEPT;
        self.send(Bank {
            stamp: self.stamp,
            amount: if draws { -amount } else { amount },
        })
    }
}
