use worldkeep_module::prelude::*;

#[table(public)]
pub struct Player {
    #[key]
    pub id: Identity,
    #[unique]
    pub name: String,
    #[was("score")]
    #[index(ordered)]
    pub wins: u32,
    #[default]
    pub losses: u32,
}

/// Whoever is waiting for an opponent.
#[table]
pub struct Waiting {
    #[key]
    pub player: Identity,
}

#[table(public)]
pub struct Game {
    #[key]
    pub id: u64,
    pub turn: Identity,
    /// The card to beat, if one has been led.
    pub led: Option<u8>,
    pub deadline: Timestamp,
    pub timer: TimerId,
}

#[table(public)]
pub struct Seat {
    #[key]
    pub player: Identity,
    #[index]
    pub game: u64,
    pub opponent: Identity,
    pub tricks: u8,
}

/// A card in a hand. Nobody else's client is ever sent it.
#[table(rule = "owner = :viewer")]
pub struct Card {
    #[key]
    #[index]
    pub owner: Identity,
    #[key]
    pub rank: u8,
}
