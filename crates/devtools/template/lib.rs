//! Miners dig for gold. Everyone sees the leaderboard, but only a miner sees their own energy.

use worldkeep_module::prelude::*;

const ENERGY_MAX: u8 = 3;
const REST: Duration = Duration::from_secs(5);

#[table(public)]
pub struct Miner {
    #[key]
    pub owner: Identity,
    #[unique]
    pub name: String,
    #[index(ordered)]
    pub gold: u64,
}

#[table(rule = "owner = :viewer")]
pub struct Energy {
    #[key]
    pub owner: Identity,
    pub left: u8,
}

#[call]
pub fn join(cx: &Context, name: String) -> Result<()> {
    let owner = cx.caller();
    ensure!((1..=20).contains(&name.len()), "a name has 1 to 20 bytes");
    ensure!(!cx.contains::<Miner>(&owner), "you have joined already");
    ensure!(cx.find(Miner::NAME, &name).is_none(), "{name} is taken");
    info!(cx, "{name} joined");
    cx.insert(&Miner {
        owner,
        name,
        gold: 0,
    });
    cx.insert(&Energy {
        owner,
        left: ENERGY_MAX,
    });
    Ok(())
}

/// Returns the gold that was found.
#[call]
pub fn dig(cx: &Context) -> Result<u64> {
    let owner = cx.caller();
    let mut miner = cx.get::<Miner>(&owner).ok_or("join first")?;
    let found = 1 + cx.random_below(10);
    miner.gold += found;
    cx.update(&miner);

    // A call is one transaction: if this fails, the gold above was never found.
    let mut energy = cx.require::<Energy>(&owner)?;
    energy.left = energy.left.checked_sub(1).ok_or("too tired to dig")?;
    cx.update(&energy);
    cx.after(REST, &Recover { owner });
    Ok(found)
}

#[call(timer)]
fn recover(cx: &Context, owner: Identity) -> Result<()> {
    let mut energy = cx.require::<Energy>(&owner)?;
    energy.left += 1;
    cx.update(&energy);
    Ok(())
}

module! {
    tables: [Miner, Energy],
    calls: [Join, Dig, Recover],
}

#[cfg(test)]
mod tests;
