//! Times Worldkeep through its clients, against three voters that run WebAssembly and sync to disk.
//!
//! Prints one JSON line for each figure, and fails at the first wrong answer. `./bench` runs it.

mod abuse;
mod features;
mod figures;
mod outgoing;
mod size;
mod ticks;
mod transfers;
mod world;

use anyhow::{Result, bail};

fn main() -> Result<()> {
    let names = Vec::from_iter(std::env::args().skip(1));
    let (mut wanted_features, mut wanted_abuses) = (Vec::new(), Vec::new());
    for name in &names {
        match name.as_str() {
            "transfers" => transfers::throughput()?,
            "ticks" => ticks::run()?,
            name if let Some(count) = name.strip_prefix("ticks/") => {
                ticks::with_monsters(count.parse()?)?
            }
            "outgoing" => outgoing::run()?,
            "sdks" => transfers::through_each_sdk()?,
            "size" => size::run(size::MILLIONS)?,
            name if let Some(millions) = name.strip_prefix("size/") => {
                size::run(millions.parse()?)?
            }
            "features" => wanted_features.extend(features::names()),
            name if features::names().any(|known| known == name) => wanted_features.push(name),
            "abuse" => wanted_abuses.extend(abuse::names()),
            name => match abuse::names().find(|&kind| name.strip_prefix("abuse/") == Some(kind)) {
                Some(kind) => wanted_abuses.push(kind),
                None => bail!("there is no benchmark `{name}`; see ./bench --help"),
            },
        }
    }
    if !wanted_abuses.is_empty() {
        abuse::run(&wanted_abuses)?;
    }
    if wanted_features.is_empty() {
        return Ok(());
    }
    features::run(&wanted_features)
}
