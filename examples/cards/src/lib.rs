//! A duel of five tricks, with hidden hands, chat, a turn timer and a leaderboard.

mod chat;
mod lobby;
mod tables;
mod turns;

pub use chat::*;
pub use lobby::*;
pub use tables::*;
pub use turns::*;

use worldkeep_module::prelude::*;

module! {
    tables: [Player, Waiting, Game, Seat, Card, Said],
    calls: [Join, SitDown, Play, TimeOut, Say],
    disconnect: leave_queue,
}

#[cfg(test)]
mod first_release;
#[cfg(test)]
mod tests;
