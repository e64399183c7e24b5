//! What both releases of the game have.

use crate::{Account, Pet};
use worldkeep_module::prelude::*;
use worldkeep_module::schema::Row as _;

#[event(public)]
pub struct Receipt {
    pub account: u32,
    pub amount: i64,
}

/// Its row has no bytes.
#[event(public)]
pub struct Bell {}

#[table(rule = "owner = :viewer")]
pub struct Note {
    #[key]
    pub id: u32,
    #[index]
    pub owner: Identity,
    pub text: String,
}

#[table(public)]
pub struct Sample {
    #[key]
    pub name: String,
    pub values: Values,
    #[key]
    pub number: u64,
}

/// One of every type.
#[data]
pub struct Values {
    pub flag: bool,
    pub unsigned: (u8, u16, u32, u64),
    pub signed: (i8, i16, i32, i64),
    pub floats: (f32, f64),
    pub text: String,
    pub bytes: Vec<u8>,
    pub at: Timestamp,
    pub span: Duration,
    pub who: Identity,
    pub maybe: Vec<Option<Option<u16>>>,
    pub shapes: Vec<Shape>,
}

#[data]
#[repr(i16)]
pub enum Shape {
    Empty = -1,
    Label(String) = 300,
    Box { width: u32, height: u32 } = 7,
}

#[data]
pub enum Tier {
    Wood = 1,
    Iron,
    Gold = 10,
}

#[data]
pub enum Denial {
    NoAccount,
    TooPoor { has: i64 },
}

#[call]
pub fn remove(cx: &Context, id: u32) {
    cx.delete::<Account>(&id);
}

#[call]
pub fn relocate(cx: &Context, id: u32, zone: u16) -> Result<()> {
    cx.update(&Account {
        zone,
        ..cx.require(&id)?
    });
    Ok(())
}

/// Returns what the payer has left.
#[call]
pub fn transfer(cx: &Context, from: u32, to: u32, amount: i64) -> Result<i64, Denial> {
    let left = add_gold(cx, from, -amount)?;
    add_gold(cx, to, amount)?;
    cx.set_tag([0xca, 0xfe]);
    Ok(left)
}

fn add_gold(cx: &Context, id: u32, amount: i64) -> Result<i64, Denial> {
    let mut account = cx.get::<Account>(&id).ok_or(Denial::NoAccount)?;
    if account.gold + amount < 0 {
        return Err(Denial::TooPoor { has: account.gold });
    }
    account.gold += amount;
    cx.update(&account);
    cx.emit(&Receipt {
        account: id,
        amount,
    });
    Ok(account.gold)
}

#[call]
pub fn ring(cx: &Context, times: u8) {
    (0..times).for_each(|_| cx.emit(&Bell {}));
}

#[call]
pub fn crash(cx: &Context) {
    cx.delete::<Account>(&1);
    panic!("as asked");
}

#[call]
pub fn write_note(cx: &Context, id: u32, owner: Identity, text: String) {
    cx.upsert(&Note { id, owner, text });
}

#[call]
pub fn keep(cx: &Context, name: String, number: u64, values: Values) -> Result<Values> {
    cx.upsert(&Sample {
        name,
        number,
        values: values.clone(),
    });
    Ok(values)
}

/// Returns the tier's number, as the logic sees it.
#[call]
pub fn appraise(_cx: &Context, tier: Tier) -> Result<u32> {
    Ok(tier as u32)
}

#[data]
pub struct Loot {
    pub gold: u32,
    #[default(0)]
    pub gems: u32,
}

/// This gives the adapters their bindings. The releases that they call are in `compare-sdk`.
#[call]
pub fn buy(_cx: &Context, id: u32, #[default(1)] count: u8) -> Result<Loot, Loot> {
    Ok(Loot {
        gold: id,
        gems: count.into(),
    })
}

#[call(admin)]
pub fn throw_out(cx: &Context, player: Identity, reason: String) {
    cx.end_sessions(player, &reason);
}

#[call(admin)]
pub fn reset(cx: &Context) {
    for account in cx.all::<Account>() {
        cx.delete::<Account>(&account.id);
    }
    for note in cx.all::<Note>() {
        cx.delete::<Note>(&note.id);
    }
    for pet in cx.all::<Pet>() {
        cx.delete::<Pet>(&pet.key());
    }
    for sample in cx.all::<Sample>() {
        cx.delete::<Sample>(&(sample.name, sample.number));
    }
}
