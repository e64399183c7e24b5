//! Emberfall, a small online role-playing game, as a Worldkeep module.
//!
//! No call makes or destroys gold or goods once the world is seeded. Every player's call takes a
//! [`Stamp`] first, which becomes its transaction's tag, so that subscribers can time it.

mod economy;
mod field;
mod geometry;
mod setup;
mod stamp;
mod tables;

pub use economy::*;
pub use field::*;
pub use geometry::*;
pub use setup::*;
pub use stamp::*;
pub use tables::*;

use worldkeep_module::prelude::*;

module! {
    // Tables with the lowest ids have the shortest headers on the wire.
    tables: [Avatar, Monster, Node, Market, Character, Item, Guild, Offer, Player, Realm],
    calls: [
        Walk, Attack, Gather, Combine, Split, Propose, Accept, Deal, Bank, Failing, Teleport,
        Expire, Roam, StartRoaming, ReadClock, SetSkew,
        SeedRealm, SeedPlayers, SeedCharacters, SeedItems, SeedNodes, SeedMonsters, SeedGuilds,
        SeedMarkets, Merge, Stray, StartStraying,
    ],
    connect: enter,
    disconnect: leave,
}

/// Tags the transaction, and returns the caller's character.
fn begin(cx: &Context, stamp: Stamp) -> Result<u32> {
    cx.set_tag(stamp.to_tag());
    Ok(cx.require::<Player>(&cx.caller())?.character)
}

/// Tags a timer's transaction with the time at which the timer was due.
fn begin_timer(cx: &Context) -> Result<Realm> {
    let (realm, timer) = (
        realm(cx)?,
        cx.timer().ok_or("only a timer makes this call")?,
    );
    let due = Timestamp(timer.due.0 + realm.skew_micros);
    cx.set_tag(Stamp::new(due, true).to_tag());
    Ok(realm)
}

fn realm(cx: &Context) -> Result<Realm> {
    cx.require::<Realm>(&0)
}

/// Someone without a character, such as an administrator, may watch.
fn enter(cx: &Context) -> Result<()> {
    if let Some(player) = cx.get::<Player>(&cx.caller()) {
        cx.upsert(&Avatar::new(player.character, player.left_at));
    }
    Ok(())
}

fn leave(cx: &Context) -> Result<()> {
    if let Some(mut player) = cx.get::<Player>(&cx.caller()) {
        player.left_at = cx.require::<Avatar>(&player.character)?.place();
        cx.update(&player);
        cx.delete::<Avatar>(&player.character);
    }
    Ok(())
}
