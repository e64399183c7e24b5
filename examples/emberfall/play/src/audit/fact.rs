//! Rows and commits, reduced to what the audit needs of them.

use crate::evidence::{Digest, Table};
use emberfall_module::{Avatar, Cell, Character, Guild, Item, Market, Monster, Node, Offer, Stamp};
use worldkeep_schema::{Codec, DecodeError, Offset, Reader, RequestId};

#[derive(Clone, Debug, Default)]
pub struct Commit {
    /// By the players' clock.
    pub made_at: worldkeep_schema::Timestamp,
    pub offset: Offset,
    /// `None` for timers and hooks.
    pub request: Option<RequestId>,
    pub caller: Option<worldkeep_schema::Identity>,
    pub stamp: Option<Stamp>,
    pub changes: Vec<Change>,
}

#[derive(Clone, Copy, Debug)]
pub struct Change {
    pub old: Option<Fact>,
    pub new: Option<Fact>,
}

impl Change {
    pub fn sides(&self) -> impl Iterator<Item = &Fact> {
        self.old.iter().chain(&self.new)
    }

    pub fn gain(&self) -> Wealth {
        let wealth = |side: Option<Fact>| side.map_or(Wealth::default(), |fact| fact.wealth);
        wealth(self.new) - wealth(self.old)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Fact {
    pub table: Table,
    pub hash: Digest,
    pub subject: Subject,
    pub wealth: Wealth,
}

/// The columns that decide who sees a row.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Subject {
    Avatar {
        id: u32,
        cell: Cell,
    },
    /// A monster or a node.
    Scenery {
        cell: Cell,
    },
    Market {
        id: u32,
    },
    Character {
        id: u32,
        guild: Option<u32>,
    },
    Item {
        owner: u32,
    },
    Guild {
        id: u32,
    },
    Offer {
        seller: u32,
        buyer: u32,
        price: u32,
    },
}

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct Wealth {
    pub gold: i64,
    pub goods: i64,
}

impl std::ops::Sub for Wealth {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self {
            gold: self.gold - other.gold,
            goods: self.goods - other.goods,
        }
    }
}

impl std::ops::AddAssign for Wealth {
    fn add_assign(&mut self, other: Self) {
        self.gold += other.gold;
        self.goods += other.goods;
    }
}

impl Fact {
    pub fn decode(table: Table, mut row: &[u8]) -> Result<Self, DecodeError> {
        let (subject, gold, goods) = match table {
            Table::Avatar => {
                let Avatar {
                    id, cell_x, cell_y, ..
                } = Avatar::from_bytes(row)?;
                (
                    Subject::Avatar {
                        id,
                        cell: (cell_x, cell_y),
                    },
                    0,
                    0,
                )
            }
            Table::Monster => {
                let cell = Monster::from_bytes(row)?.place().cell();
                (Subject::Scenery { cell }, 0, 0)
            }
            Table::Node => {
                let Node {
                    cell_x,
                    cell_y,
                    amount,
                    ..
                } = Node::from_bytes(row)?;
                (
                    Subject::Scenery {
                        cell: (cell_x, cell_y),
                    },
                    0,
                    amount,
                )
            }
            Table::Market => {
                let Market {
                    id, stock, till, ..
                } = Market::from_bytes(row)?;
                (Subject::Market { id }, till, stock)
            }
            Table::Character => {
                let Character {
                    id, gold, guild, ..
                } = Character::from_bytes(row)?;
                (Subject::Character { id, guild }, gold, 0)
            }
            Table::Item => {
                // A publish during the run may add columns at the end, which the bots do not see.
                row = Reader::new(row).span(|known| Item::decode(known).map(drop))?;
                let Item {
                    owner, quantity, ..
                } = Item::from_bytes(row)?;
                (Subject::Item { owner }, 0, quantity)
            }
            Table::Guild => {
                let Guild { id, bank, .. } = Guild::from_bytes(row)?;
                (Subject::Guild { id }, bank, 0)
            }
            Table::Offer => {
                let Offer {
                    seller,
                    buyer,
                    quantity,
                    price,
                    ..
                } = Offer::from_bytes(row)?;
                (
                    Subject::Offer {
                        seller,
                        buyer,
                        price,
                    },
                    0,
                    quantity,
                )
            }
        };
        let wealth = Wealth {
            gold: gold as i64,
            goods: goods.into(),
        };
        Ok(Self {
            table,
            hash: table.hash(row),
            subject,
            wealth,
        })
    }
}
