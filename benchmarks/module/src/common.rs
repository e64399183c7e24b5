//! What both releases of the game have.

use worldkeep_module::prelude::*;

#[table(public)]
pub struct Account {
    #[key]
    pub id: u32,
    pub balance: i64,
}

#[call(admin)]
pub fn open_accounts(cx: &Context, first: u32, count: u32, balance: i64) {
    for id in first..first + count {
        cx.insert(&Account { id, balance });
    }
}

#[call]
pub fn transfer(cx: &Context, from: u32, to: u32, amount: i64) -> Result<()> {
    ensure!(from != to, "the accounts are the same");
    ensure!(amount > 0, "the amount is not positive");
    let mut payer = cx.require::<Account>(&from)?;
    let mut payee = cx.require::<Account>(&to)?;
    ensure!(payer.balance >= amount, "not enough in the account");
    payer.balance -= amount;
    payee.balance += amount;
    cx.update(&payer);
    cx.update(&payee);
    Ok(())
}

#[table(public)]
#[index(place = (x, y), ordered)]
pub struct Unit {
    #[key]
    pub id: u32,
    pub x: i32,
    pub y: i32,
    #[index(ordered)]
    pub score: i32,
    #[index]
    pub zone: u32,
}

impl Unit {
    /// The distance between neighbours, on the map and in score.
    pub const SPACING: i32 = 100;
    pub const PER_ZONE: u32 = 10;

    /// Units start on a grid that is `side` wide, in the order of their scores.
    pub fn at_start(id: u32, side: u32) -> Self {
        Unit {
            id,
            x: (id % side) as i32 * Self::SPACING,
            y: (id / side) as i32 * Self::SPACING,
            score: id as i32 * Self::SPACING,
            zone: id / Self::PER_ZONE,
        }
    }
}

#[table]
pub struct Permit {
    #[key]
    #[index]
    pub holder: Identity,
    #[key]
    pub zone: u32,
}

#[event(public)]
pub struct Shout {
    pub zone: u32,
}

fn change_unit(cx: &Context, id: u32, change: impl FnOnce(&mut Unit)) -> Result<()> {
    let mut unit = cx.require::<Unit>(&id)?;
    change(&mut unit);
    cx.update(&unit);
    Ok(())
}

#[call]
pub fn shift(cx: &Context, id: u32, by: i32) -> Result<()> {
    change_unit(cx, id, |unit| {
        unit.x += by;
        unit.y += by;
        unit.score += by;
    })
}

#[call]
pub fn shift_later(cx: &Context, id: u32, by: i32) {
    cx.after(Duration::from_millis(1), &Shift { id, by });
}

#[call]
pub fn set_score(cx: &Context, id: u32, score: i32) -> Result<()> {
    change_unit(cx, id, |unit| unit.score = score)
}

#[call]
pub fn set_zone(cx: &Context, id: u32, zone: u32) -> Result<()> {
    change_unit(cx, id, |unit| unit.zone = zone)
}

#[call]
pub fn set_permit(cx: &Context, holder: Identity, zone: u32, granted: bool) {
    if granted {
        cx.insert(&Permit { holder, zone });
    } else {
        cx.delete::<Permit>(&(holder, zone));
    }
}

#[call]
pub fn shout_in(cx: &Context, zone: u32) {
    cx.emit(&Shout { zone });
}

#[call]
pub fn echo(_cx: &Context, number: u32) -> Result<u32> {
    Ok(number)
}

/// Stands for any call whose cost the caller chooses, such as a search for a path.
#[call]
pub fn ponder(_cx: &Context, rounds: u32) -> Result<u32> {
    Ok((0..rounds).fold(1, |thought: u32, round| {
        thought.wrapping_mul(thought) ^ round
    }))
}
