//! The administrator's calls that fill a new world.

use crate::{Character, Guild, Item, Market, Monster, Node, Player, Realm};
use worldkeep_module::prelude::*;

#[call(admin)]
pub fn seed_realm(cx: &Context, realm: Realm) -> Result<()> {
    ensure!(
        cx.count::<Realm>() == 0,
        "this world has been seeded already"
    );
    cx.insert(&realm);
    Ok(())
}

macro_rules! seeding_calls {
    ($($name:ident: $table:ident),+) => {$(
        #[call(admin)]
        pub fn $name(cx: &Context, rows: Vec<$table>) {
            rows.iter().for_each(|row| cx.insert(row));
        }
    )+};
}

seeding_calls! {
    seed_players: Player,
    seed_characters: Character,
    seed_items: Item,
    seed_nodes: Node,
    seed_monsters: Monster,
    seed_guilds: Guild,
    seed_markets: Market
}

/// The primary's clock, which timers follow.
#[call(admin)]
pub fn read_clock(cx: &Context) -> Result<Timestamp> {
    Ok(cx.now())
}

#[call(admin)]
pub fn set_skew(cx: &Context, skew_micros: i64) -> Result<()> {
    cx.update(&Realm {
        skew_micros,
        ..crate::realm(cx)?
    });
    Ok(())
}
