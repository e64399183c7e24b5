//! Members with columns of many types, and items that only their owners see.

use worldkeep_module::prelude::*;

#[data]
pub enum Rank {
    Novice,
    Master(u8),
}

#[table(public)]
pub struct Member {
    #[key]
    pub id: u64,
    #[unique]
    pub name: String,
    pub gold: u32,
    pub steps: u64,
    pub luck: f32,
    pub active: bool,
    pub rank: Rank,
    pub motto: Option<String>,
    pub friends: Vec<u64>,
}

#[table(rule = "owner = :viewer")]
pub struct Item {
    #[key]
    pub id: u64,
    #[index]
    pub owner: Identity,
    pub worth: i64,
}

#[call]
pub fn join(cx: &Context, name: String) -> Result<u64> {
    let id = cx.next_id::<Member>();
    cx.insert(&Member {
        id,
        name,
        gold: 10,
        steps: 0,
        luck: 0.5,
        active: true,
        rank: Rank::Novice,
        motto: None,
        friends: Vec::new(),
    });
    Ok(id)
}

#[call]
pub fn earn(cx: &Context, id: u64, gold: u32) {
    let mut member = cx.get::<Member>(&id).unwrap();
    member.steps += 1;
    member.gold += gold;
    cx.update(&member);
}

#[call]
pub fn forge(cx: &Context, worth: i64) {
    let (id, owner) = (cx.next_id::<Item>(), cx.caller());
    cx.insert(&Item { id, owner, worth });
}

#[call]
pub fn forge_with_id(cx: &Context, id: u64) {
    let owner = cx.caller();
    cx.insert(&Item {
        id,
        owner,
        worth: 0,
    });
}

module! {
    tables: [Member, Item],
    calls: [Join, Earn, Forge, ForgeWithId],
}
