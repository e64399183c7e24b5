//! The world that a workload describes: its towns, its players and its starting rows.
//!
//! A plan is a pure function of the workload, so every machine works out the same one.
//! Player `n` plays character `n`, and their avatar has the same id.

use crate::random::{self, Weighted};
use crate::workload::{Link, Workload};
use emberfall_module::{
    Character, Guild, Item, Market, Monster, Node, Place, Realm, STEPS_PER_CELL,
};
use fastrand::Rng;

const CHARACTERS_PER_PLAYER: f64 = 2.5;
const NODES_PER_PLAYER: f64 = 7.5;
const MONSTERS_PER_PLAYER: f64 = 1.25;
const MARKET_ROWS_PER_PLAYER: f64 = 0.2;
const GUILDED_SHARE: f64 = 0.44;
const MARKET_ROWS_WATCHED: usize = 5;
const MARKET_ZIPF: f64 = 0.8;
/// A heading is kept for this many moves on average.
pub const MOVES_PER_HEADING: u32 = 12;
/// With this spread, the busiest of 40,000 lognormal rates is near seven times the mean.
const RATE_SIGMA: f64 = 0.5;
const RATE_MAX: f64 = 7.0;
const KINDS: u8 = 16;

/// What rows start with. Bots steer toward these, which keeps the world in a steady state.
pub const ITEM_QUANTITY: u32 = 40;
pub const NODE_AMOUNT: u32 = 60;
pub const MARKET_PRICE: u32 = 60;
pub const GUILD_BANK: u64 = 10_000;

pub struct Plan {
    pub workload: Workload,
    pub realm: Realm,
    pub players: Vec<Player>,
    /// The first is the largest. With no towns there is still one, empty, for flash crowds.
    pub towns: Vec<Area>,
    /// The rows of one district's market, by popularity.
    market: Weighted,
    market_rows: u32,
}

#[derive(Clone, Debug)]
pub struct Player {
    /// Where the player may walk: their town, or the whole map.
    pub home: Area,
    pub start: Place,
    /// Against the mean, which is 1.
    pub rate: f64,
    /// The player is connected while the online share is above this.
    pub presence: f64,
    pub markets: Vec<u32>,
    pub link: Option<Link>,
}

/// A square of cells.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Area {
    left: i32,
    top: i32,
    side: i32,
}

impl Area {
    pub fn contains(&self, place: Place) -> bool {
        (self.left..self.left + self.side).contains(&i32::from(place.cell_x))
            && (self.top..self.top + self.side).contains(&i32::from(place.cell_y))
    }

    pub fn random_place(&self, rng: &mut Rng) -> Place {
        Place {
            cell_x: (self.left + rng.i32(0..self.side)) as u16,
            cell_y: (self.top + rng.i32(0..self.side)) as u16,
            x: rng.u8(..STEPS_PER_CELL),
            y: rng.u8(..STEPS_PER_CELL),
        }
    }

    fn overlaps(&self, other: &Self) -> bool {
        (self.left - other.left).abs() < self.side && (self.top - other.top).abs() < self.side
    }
}

impl Plan {
    pub fn new(workload: Workload) -> Self {
        let scaled = |each: f64| (f64::from(workload.players) * each).round() as u32;
        let districts = f64::from(workload.world.districts);
        let market_rows =
            scaled(MARKET_ROWS_PER_PLAYER / districts).max(MARKET_ROWS_WATCHED as u32 + 1);
        let mut plan = Self {
            realm: Realm {
                skew_micros: 0,
                id: 0,
                map_cells: workload.map_cells() as u16,
                view_radius: workload.world.view_radius as u16,
                monsters: scaled(MONSTERS_PER_PLAYER),
                seeded_items: scaled(CHARACTERS_PER_PLAYER * workload.world.items_per_character),
            },
            players: Vec::new(),
            towns: Vec::new(),
            market: Weighted::zipf(market_rows, MARKET_ZIPF),
            market_rows,
            workload,
        };
        plan.place_towns();
        plan.cast_players();
        plan
    }

    pub fn random(&self, purpose: &str, index: usize) -> Rng {
        random::stream(self.workload.seed, purpose, index as u64)
    }

    /// Whether a player keeps their usual rate in a phase.
    pub fn is_calm(&self, phase: usize, player: u32) -> bool {
        self.random("calm", player as usize).f64() < self.workload.phases[phase].calm_share
    }

    /// All players, in an order that is random and particular to `purpose` and `index`.
    pub fn draw_players(&self, purpose: &str, index: usize) -> Vec<u32> {
        random::shuffled(self.workload.players, self.random(purpose, index))
    }

    fn scaled(&self, each: f64) -> u32 {
        (f64::from(self.workload.players) * each).round() as u32
    }

    fn map(&self) -> Area {
        let side = i32::from(self.realm.map_cells);
        Area {
            left: 0,
            top: 0,
            side,
        }
    }

    fn place_towns(&mut self) {
        const ATTEMPTS: usize = 50;
        let (world, map) = (&self.workload.world, self.map());
        let side = (world.town_cells as i32).min(map.side);
        let mut rng = self.random("towns", 0);
        let mut draw = || Area {
            left: rng.i32(0..=map.side - side),
            top: rng.i32(0..=map.side - side),
            side,
        };
        let mut crowded = false;
        for _ in 0..(world.towns * world.districts).max(1) {
            let attempts = std::iter::repeat_with(&mut draw);
            let free = attempts
                .take(if crowded { 0 } else { ATTEMPTS })
                .find(|site| !self.towns.iter().any(|town| town.overlaps(site)));
            crowded = free.is_none();
            self.towns.push(free.unwrap_or_else(&mut draw));
        }
    }

    fn cast_players(&mut self) {
        let world = &self.workload.world;
        let everyone = f64::from(self.workload.players);
        let town_sizes = Weighted::zipf(world.towns, world.town_zipf);
        // Ranks in a shuffle rather than coin tosses, so that shares are exact in small worlds.
        let [dwelling, watching, linking, presence, busy] =
            ["dwelling", "watching", "linking", "presence", "busy"]
                .map(|purpose| self.draw_players(purpose, 0));
        let mut rng = self.random("players", 0);
        let cast = |id: u32| {
            let standing = |ranks: &[u32]| (f64::from(ranks[id as usize]) + 0.5) / everyone;
            let home = if world.towns > 0 && standing(&dwelling) < world.town_share {
                let rank = town_sizes.draw(&mut rng);
                self.towns[rank * world.districts as usize + self.district(id) as usize]
            } else {
                self.map()
            };
            let mut markets = Vec::new();
            while markets.len() < MARKET_ROWS_WATCHED {
                let row = self.draw_market(id, &mut rng);
                if row != self.hot_market(id) && !markets.contains(&row) {
                    markets.push(row);
                }
            }
            if standing(&watching) < world.hot_market_watchers {
                markets.push(self.hot_market(id));
            }
            let mut shaped = 0.0;
            let link = world.links.iter().copied().find(|link| {
                shaped += link.share;
                standing(&linking) < shaped
            });
            let skew = RATE_SIGMA * random::normal(&mut rng) - RATE_SIGMA * RATE_SIGMA / 2.0;
            let pace = if standing(&busy) < world.busy_share {
                world.busy_rate
            } else {
                1.0
            };
            Player {
                home,
                start: home.random_place(&mut rng),
                rate: pace * skew.exp().min(RATE_MAX),
                presence: standing(&presence),
                markets,
                link,
            }
        };
        let mut players: Vec<Player> = (0..self.workload.players).map(cast).collect();
        let mean = players.iter().map(|player| player.rate).sum::<f64>() / everyone;
        players.iter_mut().for_each(|player| player.rate /= mean);
        self.players = players;
    }

    fn district(&self, player: u32) -> u32 {
        player % self.workload.world.districts
    }

    /// Row 0 of the market in the player's district.
    pub fn hot_market(&self, player: u32) -> u32 {
        self.district(player) * self.market_rows
    }

    pub fn draw_market(&self, player: u32, rng: &mut Rng) -> u32 {
        self.hot_market(player) + self.market.draw(rng) as u32
    }

    /// The slow clients of a phase: half have the busiest views, and half are drawn at random.
    /// All are online throughout the phase.
    pub fn slow_clients(&self, phase: usize) -> Vec<u32> {
        let count = self.workload.phases[phase].slow_clients as usize;
        if count == 0 {
            return Vec::new();
        }
        let mut population = hashbrown::HashMap::<(u16, u16), u32>::new();
        for Player { start, .. } in &self.players {
            *population.entry((start.cell_x, start.cell_y)).or_default() += 1;
        }
        let in_view = |id: &u32| -> u32 {
            let cells = self
                .realm
                .cells_in_view(self.players[*id as usize].start.cell());
            cells.filter_map(|cell| population.get(&cell)).sum()
        };
        let mut chosen = self.online_throughout(phase, "slow");
        let at_random = (count / 2).min(chosen.len());
        chosen[at_random..].sort_by_cached_key(|id| std::cmp::Reverse(in_view(id)));
        chosen.truncate(count);
        chosen
    }

    /// Who teleports into the largest town in a phase: players from elsewhere, while there are any.
    pub fn flash_crowd(&self, phase: usize) -> Vec<u32> {
        // One order for all phases, so that each crowd is made of those who have not come yet.
        let sizes = self
            .workload
            .phases
            .iter()
            .map(|phase| phase.flash_crowd as usize);
        let (gone, count) = (
            sizes.take(phase).sum::<usize>(),
            self.workload.phases[phase].flash_crowd,
        );
        if count == 0 {
            return Vec::new();
        }
        let mut chosen = self.online_throughout(phase, "flash");
        chosen.sort_by_key(|id| self.players[*id as usize].home == self.towns[0]);
        let turn = gone % chosen.len().max(1);
        chosen.rotate_left(turn);
        chosen.truncate(count as usize);
        chosen
    }

    fn online_throughout(&self, phase: usize, purpose: &str) -> Vec<u32> {
        let (at_start, at_end) = self.workload.online(phase);
        let mut players = self.draw_players(purpose, 0);
        players.retain(|id| self.players[*id as usize].presence < at_start.min(at_end));
        players
    }

    fn character_count(&self) -> u32 {
        self.scaled(CHARACTERS_PER_PLAYER)
    }

    fn guild_sizes(&self) -> impl Iterator<Item = u32> {
        let largest = f64::from(self.workload.world.largest_guild);
        let mut left = (f64::from(self.character_count()) * GUILDED_SHARE).round() as u32;
        (1..).map_while(move |rank: u32| {
            let size = ((largest / f64::from(rank).sqrt()).round() as u32)
                .max(1)
                .min(left);
            left -= size;
            (size > 0 && largest > 0.0).then_some(size)
        })
    }

    pub fn guilds(&self) -> impl Iterator<Item = Guild> {
        (0..).zip(self.guild_sizes()).map(|(id, _)| Guild {
            id,
            name: format!("Order {id}"),
            bank: GUILD_BANK,
        })
    }

    pub fn characters(&self) -> impl Iterator<Item = Character> {
        let mut guilds = vec![None; self.character_count() as usize];
        let mut recruits =
            random::shuffled(self.character_count(), self.random("guilds", 0)).into_iter();
        for (guild, size) in (0..).zip(self.guild_sizes()) {
            for member in recruits.by_ref().take(size as usize) {
                guilds[member as usize] = Some(guild);
            }
        }
        (0..).zip(guilds).map(|(id, guild)| Character {
            id,
            name: format!("Hero {id}"),
            gold: 10_000,
            guild,
        })
    }

    pub fn items(&self) -> impl Iterator<Item = Item> {
        let count = self.character_count();
        let wealth = Weighted::zipf(count, self.workload.world.items_zipf);
        let by_rank: Vec<u32> = wealth.apportion(self.realm.seeded_items).collect();
        let ranks = random::shuffled(count, self.random("wealth", 0));
        let owned =
            move |(owner, rank)| std::iter::repeat_n(owner, by_rank[rank as usize] as usize);
        let mut rng = self.random("items", 0);
        (0..)
            .zip((0..).zip(ranks).flat_map(owned))
            .map(move |(id, owner)| Item {
                id,
                owner,
                kind: rng.u8(..KINDS),
                quantity: ITEM_QUANTITY,
            })
    }

    pub fn nodes(&self) -> impl Iterator<Item = Node> {
        let (map, mut rng) = (self.map(), self.random("nodes", 0));
        (0..self.scaled(NODES_PER_PLAYER)).map(move |id| {
            let (cell_x, cell_y) = map.random_place(&mut rng).cell();
            Node {
                id,
                cell_x,
                cell_y,
                kind: rng.u8(..KINDS),
                amount: NODE_AMOUNT,
            }
        })
    }

    pub fn monsters(&self) -> impl Iterator<Item = Monster> {
        let (map, mut rng) = (self.map(), self.random("monsters", 0));
        (0..self.realm.monsters).map(move |id| Monster::new(id, map.random_place(&mut rng)))
    }

    pub fn markets(&self) -> impl Iterator<Item = Market> {
        (0..self.market_rows * self.workload.world.districts).map(|id| Market {
            id,
            price: MARKET_PRICE,
            stock: 4000,
            till: 400_000,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::tests::PEAK;

    #[test]
    fn a_few_busy_players_make_most_calls_and_the_mean_stays() {
        let text = include_str!("../../../../workloads/busy-few.toml");
        let plan = Plan::new(Workload::parse(text, Some(2000), None).unwrap());
        let mut rates = Vec::from_iter(plan.players.iter().map(|player| player.rate));
        rates.sort_by(|one, other| other.total_cmp(one));
        let [busiest, all] = [40, 2000].map(|count| rates[..count].iter().sum::<f64>());
        assert!((all - 2000.0).abs() < 1e-6 && (0.7..0.9).contains(&(busiest / all)));
    }

    fn plan(text: &str) -> Plan {
        Plan::new(Workload::parse(text, None, None).unwrap())
    }

    fn avatars_in_view(plan: &Plan, player: u32) -> usize {
        let me = plan.players[player as usize].start.cell();
        let seen = |other: &&Player| plan.realm.in_view(me, other.start.cell());
        plan.players.iter().filter(seen).count()
    }

    #[test]
    fn the_standard_world_has_the_stated_shape() {
        let plan = plan(PEAK);
        assert_eq!(plan.characters().count(), 100_000);
        assert_eq!(plan.items().count(), 2_500_000);
        assert_eq!(plan.nodes().count(), 300_000);
        assert_eq!(plan.monsters().count(), 50_000);
        assert_eq!(plan.markets().count(), 8_000);
        assert!((1900..2100).contains(&plan.guilds().count()));
        let members = |guild| plan.characters().filter(|row| row.guild == guild).count();
        assert_eq!([None, Some(0), Some(3)].map(members), [56_000, 500, 250]);
        let watchers = plan
            .players
            .iter()
            .filter(|player| player.markets.contains(&0));
        assert_eq!(watchers.count(), 8_000);
        let busiest = plan
            .players
            .iter()
            .map(|player| player.rate)
            .fold(0.0, f64::max);
        assert!((6.0..7.5).contains(&busiest), "{busiest}");
        let mean = (0..2000)
            .map(|id| avatars_in_view(&plan, id))
            .sum::<usize>()
            / 2000;
        assert!((55..72).contains(&mean), "{mean}");
    }

    #[test]
    fn half_of_the_slow_clients_have_the_busiest_views() {
        let plan = plan(PEAK);
        let slow = plan.slow_clients(2);
        let busy = slow.iter().filter(|id| avatars_in_view(&plan, **id) > 450);
        assert_eq!(slow.len(), 500);
        assert!((250..270).contains(&busy.count()));
    }

    #[test]
    fn districts_have_markets_of_their_own_and_wealth_can_be_skewed() {
        let plan = plan(&PEAK.replace("towns = 40", "towns = 40\ndistricts = 4\nitems_zipf = 1.0"));
        assert_eq!((plan.towns.len(), plan.markets().count()), (160, 8_000));
        assert!(
            plan.players[3]
                .markets
                .iter()
                .all(|row| (6000..8000).contains(row))
        );
        let mut owned = vec![0; 100_000];
        plan.items()
            .for_each(|item| owned[item.owner as usize] += 1);
        owned.sort_unstable_by(|a, b| b.cmp(a));
        assert_eq!(owned.iter().sum::<i32>(), 2_500_000);
        assert!((owned[0] - 2 * owned[1]).abs() < 3);
    }
}
