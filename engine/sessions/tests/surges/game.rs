//! A game whose one call costs what it says.

use std::cell::Cell;
use worldkeep_module::prelude::*;

thread_local! {
    /// The writer's stopwatch.
    pub static SPENT: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

#[table(public)]
pub struct Deed {
    #[key]
    pub player: Identity,
    pub text: Vec<u8>,
}

#[call]
pub fn act(cx: &Context, micros: u64, text: Vec<u8>) {
    SPENT.set(SPENT.get() + Duration::from_micros(micros));
    let player = cx.caller();
    cx.upsert(&Deed { player, text });
}

module! { tables: [Deed], calls: [Act] }
