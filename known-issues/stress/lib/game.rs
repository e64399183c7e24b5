//! A game for load. Every call takes two numbers and some padding.
use worldkeep_module::prelude::*;

#[table(public)]
pub struct Board {
    #[key]
    pub id: u32,
    pub text: Vec<u8>,
}
#[table(public)]
pub struct Tile {
    #[key]
    pub id: u64,
    #[index]
    pub zone: u32,
    pub score: u32,
    pub data: Vec<u8>,
}
#[table(public)]
pub struct Hero {
    #[key]
    pub who: Identity,
    pub online: bool,
    pub logins: u64,
    pub calls: u64,
}
#[table(public)]
pub struct Setting {
    #[key]
    pub id: u32,
    pub value: u32,
}
#[event(public)]
pub struct Notice {
    pub text: Vec<u8>,
}
#[table]
pub struct Item {
    #[key]
    pub id: u64,
    pub worth: u64,
}

fn noise(cx: &Context, bytes: u32) -> Vec<u8> {
    let mut state = cx.random() | 1;
    (0..bytes)
        .map(|_| {
            state ^= state << 13;
            state ^= state >> 7;
            state ^= state << 17;
            state as u8
        })
        .collect()
}
/// Rewrites `rows` rows of the board, of `bytes` each.
#[call]
pub fn post(cx: &Context, rows: u32, bytes: u32, _pad: String) {
    for id in 0..rows {
        cx.upsert(&Board {
            id,
            text: noise(cx, bytes),
        });
    }
}
/// The same as events, which clients do not keep.
#[call]
pub fn announce(cx: &Context, rows: u32, bytes: u32, _pad: String) {
    for _ in 0..rows {
        cx.emit(&Notice {
            text: noise(cx, bytes),
        });
    }
}
/// Adds `rows` tiles of `bytes` each.
#[call]
pub fn add(cx: &Context, rows: u32, bytes: u32, _pad: String) {
    for _ in 0..rows {
        cx.insert(&Tile {
            id: cx.next_id::<Tile>(),
            zone: 1,
            score: cx.random() as u32,
            data: noise(cx, bytes),
        });
    }
}
fn look_at_items(cx: &Context, count: u32) -> u64 {
    (0..count as u64)
        .filter_map(|id| cx.get::<Item>(&id))
        .map(|item| item.worth)
        .sum()
}
/// Reads `reads` rows, and writes the caller's own.
#[call]
pub fn step(cx: &Context, reads: u32, _b: u32, _pad: String) {
    look_at_items(cx, reads);
    if let Some(hero) = cx.get::<Hero>(&cx.caller()) {
        cx.upsert(&Hero {
            calls: hero.calls + 1,
            ..hero
        });
    }
}
/// Sets how many rows a login reads.
#[call]
pub fn set_login_reads(cx: &Context, reads: u32, _b: u32, _pad: String) {
    cx.upsert(&Setting {
        id: 0,
        value: reads,
    });
}

fn connect(cx: &Context) -> Result<()> {
    look_at_items(cx, cx.get::<Setting>(&0).map_or(0, |setting| setting.value));
    let (logins, calls) = cx
        .get::<Hero>(&cx.caller())
        .map_or((0, 0), |hero| (hero.logins, hero.calls));
    cx.upsert(&Hero {
        who: cx.caller(),
        online: true,
        logins: logins + 1,
        calls,
    });
    Ok(())
}
fn disconnect(cx: &Context) -> Result<()> {
    if let Some(hero) = cx.get::<Hero>(&cx.caller()) {
        cx.upsert(&Hero {
            online: false,
            ..hero
        });
    }
    Ok(())
}

module! { tables: [Board, Notice, Tile, Hero, Setting, Item], calls: [Post, Announce, Add, Step, SetLoginReads], connect: connect, disconnect: disconnect }
