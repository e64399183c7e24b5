use worldkeep_module::prelude::*;
#[table]
pub struct Player {
    #[key]
    pub character: u32,
    #[index]
    pub identity: Identity,
}
#[table(
    rule = "id IN (SELECT character FROM player WHERE identity = :viewer) OR guild IN (SELECT c.guild FROM character c JOIN player p ON c.id = p.character WHERE p.identity = :viewer)"
)]
pub struct Character {
    #[key]
    pub id: u32,
    #[index]
    pub guild: u32,
    pub gold: u32,
}
#[table(rule = "owner IN (SELECT character FROM player WHERE identity = :viewer)")]
pub struct Block {
    #[key]
    pub id: u32,
    #[index]
    pub owner: u32,
    pub whom: u32,
    pub until: u32,
}
#[table(public)]
pub struct Monster {
    #[key]
    pub id: u32,
    #[index]
    pub zone: u32,
}
#[table(public)]
pub struct Ship {
    #[key]
    pub id: u32,
    pub zone: u32,
}
#[event(public)]
pub struct Shout {
    pub sender: u32,
    pub guild: u32,
}
#[call]
pub fn fill(cx: &Context, from: u32, count: u32, zones: u32) {
    for id in from..from + count {
        cx.insert(&Player {
            character: id,
            identity: cx.caller(),
        });
        cx.insert(&Character {
            id,
            guild: id / 20,
            gold: 0,
        });
        cx.insert(&Block {
            id,
            owner: id,
            whom: 99999,
            until: 1,
        });
        cx.insert(&Monster {
            id,
            zone: id % zones,
        });
    }
}
#[call]
pub fn claim(cx: &Context, character: u32) {
    cx.upsert(&Player {
        character,
        identity: cx.caller(),
    });
}
#[call]
pub fn sail(cx: &Context, zone: u32) {
    cx.upsert(&Ship { id: 1, zone });
}
#[call]
pub fn say(cx: &Context) {
    for guild in 0..2 {
        cx.emit(&Shout { sender: 0, guild });
    }
}
#[call]
pub fn earn(cx: &Context, id: u32, gold: u32) {
    cx.upsert(&Character {
        id,
        guild: id / 20,
        gold,
    });
}
module! { tables: [Player, Character, Block, Monster, Ship, Shout], calls: [Fill, Claim, Sail, Say, Earn] }
