//! Plays the game that `worldkeep new` makes, through generated bindings. Takes a token and a URL.

mod bindings;

use bindings::{Dig, Join, Miner};
use worldkeep_client::{Config, Connection};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().collect();
    let config = Config::new([&arguments[2]]).token(&arguments[1]);
    let mut world = Connection::connect(bindings::with_tables(config))?;
    world.subscribe("SELECT * FROM miner")?;
    let name = "Ferris".into();
    world.call(&Join { name })?;
    let found = world.call(&Dig {})?;

    let me = world.client().identity().ok_or("no identity")?;
    let miner = world.cache().table::<Miner>().get(&me);
    assert_eq!(miner.map(|miner| miner.gold), Some(found));
    println!("Rust found {found} gold.");
    Ok(())
}
