//! The guild without its members, and with its items renamed and rewritten.

use worldkeep_module::prelude::*;

#[table(rule = "owner = :viewer", was = "item")]
pub struct Relic {
    #[key]
    pub id: u64,
    #[index]
    pub owner: Identity,
    pub worth: i64,
    #[default(1)]
    pub level: u8,
}

#[call]
pub fn melt(cx: &Context, id: u64) {
    cx.delete::<Relic>(&id);
}

module! {
    tables: [Relic],
    calls: [Melt],
}
