//! The world at one offset, and the players' queries evaluated on it in plain Rust.
//!
//! Nothing here parses SQL or shares code with the server's views. Rows are kept as digests,
//! grouped by the column that the queries select on, so evaluating a query is adding up groups.

use super::fact::{Change, Fact, Subject};
use crate::evidence::{Digest, Table};
use crate::plan::Plan;
use emberfall_module::Cell;
use hashbrown::HashMap;

pub struct Model<'a> {
    plan: &'a Plan,
    cells: HashMap<Cell, Ground>,
    guilds: HashMap<u32, Fellowship>,
    markets: HashMap<u32, Stall>,
    /// Indexed by player. Nobody watches what belongs to the other characters.
    players: Vec<Belongings>,
}

#[derive(Default)]
struct Ground {
    /// Avatars, monsters and nodes.
    digests: [Digest; 3],
    avatars: Vec<u32>,
}

#[derive(Default)]
struct Fellowship {
    guild: Digest,
    members: Digest,
    players: Vec<u32>,
}

#[derive(Default)]
struct Stall {
    market: Digest,
    watchers: Vec<u32>,
}

#[derive(Clone, Default)]
struct Belongings {
    cell: Option<Cell>,
    guild: Option<u32>,
    character: Digest,
    items: Digest,
    offers: Digest,
}

impl<'a> Model<'a> {
    pub fn new(plan: &'a Plan) -> Self {
        let mut markets = HashMap::<u32, Stall>::new();
        for (id, player) in (0..).zip(&plan.players) {
            for market in &player.markets {
                markets.entry(*market).or_default().watchers.push(id);
            }
        }
        let players = vec![Belongings::default(); plan.players.len()];
        Self {
            plan,
            cells: HashMap::new(),
            guilds: HashMap::new(),
            markets,
            players,
        }
    }

    pub fn apply(&mut self, change: &Change) {
        let subject = |side: Option<Fact>| side.map(|fact| fact.subject);
        if let Some(old) = change.old {
            self.add_to_digests(&old, -old.hash);
        }
        if let Some(new) = change.new {
            self.add_to_digests(&new, new.hash);
        }
        if subject(change.old) != subject(change.new) {
            subject(change.old)
                .into_iter()
                .for_each(|old| self.leave(old));
            subject(change.new)
                .into_iter()
                .for_each(|new| self.join(new));
        }
    }

    fn add_to_digests(&mut self, fact: &Fact, hash: Digest) {
        let mut add_to = |player: u32, digest: fn(&mut Belongings) -> &mut Digest| {
            if let Some(belongings) = self.players.get_mut(player as usize) {
                *digest(belongings) += hash;
            }
        };
        match fact.subject {
            Subject::Avatar { cell, .. } | Subject::Scenery { cell } => {
                self.cells.entry(cell).or_default().digests[fact.table as usize] += hash;
            }
            Subject::Market { id } => self.markets.entry(id).or_default().market += hash,
            Subject::Guild { id } => self.guilds.entry(id).or_default().guild += hash,
            Subject::Item { owner } => add_to(owner, |player| &mut player.items),
            Subject::Offer { seller, buyer, .. } => {
                add_to(seller, |player| &mut player.offers);
                add_to(buyer, |player| &mut player.offers);
            }
            Subject::Character { id, guild } => {
                add_to(id, |player| &mut player.character);
                if let Some(guild) = guild {
                    self.guilds.entry(guild).or_default().members += hash;
                }
            }
        }
    }

    fn join(&mut self, subject: Subject) {
        match subject {
            Subject::Avatar { id, cell } if self.is_player(id) => {
                self.players[id as usize].cell = Some(cell);
                self.cells.entry(cell).or_default().avatars.push(id);
            }
            Subject::Character {
                id,
                guild: Some(guild),
            } if self.is_player(id) => {
                self.players[id as usize].guild = Some(guild);
                self.guilds.entry(guild).or_default().players.push(id);
            }
            _ => {}
        }
    }

    fn leave(&mut self, subject: Subject) {
        match subject {
            Subject::Avatar { id, cell } if self.is_player(id) => {
                self.players[id as usize].cell = None;
                self.cells
                    .entry(cell)
                    .or_default()
                    .avatars
                    .retain(|other| *other != id);
            }
            Subject::Character {
                id,
                guild: Some(guild),
            } if self.is_player(id) => {
                self.players[id as usize].guild = None;
                self.guilds
                    .entry(guild)
                    .or_default()
                    .players
                    .retain(|other| *other != id);
            }
            _ => {}
        }
    }

    fn is_player(&self, character: u32) -> bool {
        (character as usize) < self.players.len()
    }

    fn grounds_in_view(&self, from: Cell) -> impl Iterator<Item = &Ground> {
        self.plan
            .realm
            .cells_in_view(from)
            .filter_map(|cell| self.cells.get(&cell))
    }

    /// What the player's cache must hold now, in the order of [`Table::ALL`].
    pub fn evaluate(&self, player: u32) -> [Digest; 8] {
        let me = &self.players[player as usize];
        let mut tables = [Digest::default(); 8];
        for ground in me
            .cell
            .into_iter()
            .flat_map(|cell| self.grounds_in_view(cell))
        {
            tables
                .iter_mut()
                .zip(ground.digests)
                .for_each(|(sum, digest)| *sum += digest);
        }
        let watched = self.plan.players[player as usize].markets.iter();
        tables[Table::Market as usize] = watched.map(|id| self.markets[id].market).sum();
        tables[Table::Item as usize] = me.items;
        tables[Table::Offer as usize] = me.offers;
        match me.guild.map(|guild| &self.guilds[&guild]) {
            None => tables[Table::Character as usize] = me.character,
            Some(fellowship) => {
                tables[Table::Character as usize] = fellowship.members;
                tables[Table::Guild as usize] = fellowship.guild;
            }
        }
        tables
    }

    /// Visits the players whose queries select a row like this one, some perhaps twice.
    pub fn visit_watchers(&self, subject: Subject, mut visit: impl FnMut(u32)) {
        let mut visit_all = |players: &[u32]| players.iter().for_each(|player| visit(*player));
        let members = |guild: u32| {
            self.guilds
                .get(&guild)
                .map_or(&[][..], |guild| &guild.players)
        };
        let (first, second) = match subject {
            Subject::Avatar { cell, .. } | Subject::Scenery { cell } => {
                self.grounds_in_view(cell)
                    .for_each(|ground| visit_all(&ground.avatars));
                match subject {
                    // A player sees their own avatar go, though they then stand nowhere.
                    Subject::Avatar { id, .. } => (Some(id), None),
                    _ => (None, None),
                }
            }
            Subject::Market { id } => return visit_all(&self.markets[&id].watchers),
            Subject::Guild { id } => return visit_all(members(id)),
            Subject::Character { id, guild } => {
                visit_all(guild.map_or(&[], members));
                (Some(id), None)
            }
            Subject::Item { owner } => (Some(owner), None),
            Subject::Offer { seller, buyer, .. } => (Some(seller), Some(buyer)),
        };
        first
            .into_iter()
            .chain(second)
            .filter(|id| self.is_player(*id))
            .for_each(visit);
    }
}
