//! What a player watches.

use crate::plan::Plan;
use emberfall_module::{Avatar, Character, Guild, Item, Market, Monster, Node, Offer};
use worldkeep_client::{Client, Config, Query};

/// Gives the cache a row type for each table that a player watches.
pub fn with_tables(config: Config) -> Config {
    let config = config
        .table::<Avatar>()
        .table::<Monster>()
        .table::<Node>()
        .table::<Market>();
    config
        .table::<Character>()
        .table::<Item>()
        .table::<Guild>()
        .table::<Offer>()
}

pub fn subscribe(client: &mut Client, plan: &Plan, player: u32) -> anyhow::Result<()> {
    for query in queries_of(plan, player) {
        client.subscribe(query)?;
    }
    Ok(())
}

pub fn queries_of(plan: &Plan, player: u32) -> Vec<Query> {
    let mut queries = Vec::new();
    for table in ["avatar", "monster", "node"] {
        let text = format!(
            "SELECT t.* FROM {table} t JOIN avatar me \
                 ON t.cell_x BETWEEN me.cell_x - :radius AND me.cell_x + :radius \
                 AND t.cell_y BETWEEN me.cell_y - :radius AND me.cell_y + :radius WHERE me.id = :me"
        );
        queries.push(
            Query::new(text)
                .bind("radius", plan.realm.view_radius)
                .bind("me", player),
        );
    }
    for text in [
        "SELECT * FROM character WHERE id = :me",
        "SELECT c.* FROM character c JOIN character me ON c.guild = me.guild WHERE me.id = :me",
        "SELECT g.* FROM guild g JOIN character me ON g.id = me.guild WHERE me.id = :me",
        "SELECT * FROM item WHERE owner = :me",
        "SELECT * FROM offer WHERE seller = :me OR buyer = :me",
    ] {
        queries.push(Query::new(text).bind("me", player));
    }
    let markets = &plan.players[player as usize].markets;
    let names: Vec<_> = (0..markets.len())
        .map(|index| format!(":m{index}"))
        .collect();
    let query = Query::new(format!(
        "SELECT * FROM market WHERE id IN ({})",
        names.join(", ")
    ));
    queries.push(
        names
            .iter()
            .zip(markets)
            .fold(query, |query, (name, id)| query.bind(&name[1..], *id)),
    );
    queries
}
