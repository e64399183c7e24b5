//! A small game with items, a ledger, timers and a job. Its features are later releases.
use std::time::Duration;
use worldkeep_module::prelude::*;

#[cfg(not(feature = "wide"))]
type Count = u32;
#[cfg(feature = "wide")]
type Count = i64;

#[cfg_attr(not(feature = "index"), table(public))]
#[cfg_attr(feature = "index", table(public), index(by_kind = (kind, count), ordered))]
pub struct Item {
    #[key]
    #[unique(ordered)]
    pub id: u64,
    #[cfg(feature = "front")]
    #[default(7)]
    pub front: u16,
    #[index]
    pub owner: u32,
    pub kind: u16,
    pub count: Count,
    #[unique]
    pub serial: u64,
    #[cfg(feature = "column")]
    #[default(1)]
    pub level: u8,
}
#[table(public)]
pub struct Entry {
    #[key]
    pub token: String,
    pub times: u32,
}
#[table(public)]
pub struct Hero {
    #[key]
    pub who: Identity,
    pub guild: u32,
    pub logins: u32,
    pub logouts: u32,
}
#[table(rule = "guild IN (SELECT guild FROM hero WHERE who = :viewer)")]
pub struct Note {
    #[key]
    pub id: u64,
    pub guild: u32,
    #[index(ordered)]
    pub text: String,
}
#[table]
pub struct Blob {
    #[key]
    pub id: u32,
    pub data: Vec<u8>,
}

fn count(cx: &Context, token: String) -> u32 {
    let times = cx.get::<Entry>(&token).map_or(0, |it| it.times) + 1;
    cx.upsert(&Entry { token, times });
    times
}
#[call]
pub fn grow(cx: &Context, rows: u32) {
    for _ in 0..rows {
        let id = cx.next_id::<Item>();
        cx.insert(&Item {
            id,
            #[cfg(feature = "front")]
            front: 8,
            owner: (id / 30) as u32,
            kind: (id % 500) as u16,
            count: 0,
            serial: id * 3,
            #[cfg(feature = "column")]
            level: 2,
        });
    }
}
#[call]
pub fn enter(cx: &Context, token: String) -> Result<u32> {
    if let Some(item) = cx.get::<Item>(&(1 + cx.random() % (cx.count::<Item>() as u64).max(1))) {
        cx.update(&Item {
            kind: item.kind ^ 1,
            owner: item.owner ^ 1,
            ..item
        })
    }
    Ok(count(cx, token))
}
#[call]
pub fn write(cx: &Context, id: u64, text: String) {
    cx.upsert(&Note { id, guild: 0, text })
}
#[call]
pub fn erase(cx: &Context, id: u64) {
    cx.delete::<Note>(&id);
}
#[call]
pub fn put_blob(cx: &Context, id: u32) {
    for n in 0..4 {
        let seed = cx.random();
        cx.upsert(&Blob {
            id: id * 4 + n,
            data: (0..7500u64)
                .flat_map(|i| seed.wrapping_mul(i * 2 + 1).to_le_bytes())
                .collect(),
        })
    }
}
#[call]
pub fn say_no(_cx: &Context, text: String) -> Result<()> {
    reject!("no: {text}")
}
#[call]
pub fn crash(_cx: &Context, text: String) {
    panic!("a bug: {text}")
}
#[call]
pub fn later(cx: &Context, ms: u64, token: String) {
    cx.after(Duration::from_millis(ms), &Ring { token });
}
#[call]
pub fn repeat_call(cx: &Context, ms: u64, token: String) {
    cx.every(Duration::from_millis(ms), &Ring { token });
}
#[call]
pub fn repeat_all(cx: &Context, ms: u64, token: String) {
    cx.schedule(
        cx.now(),
        Some(Repeat {
            period: Duration::from_millis(ms),
            missed: Missed::CatchUp,
        }),
        &Ring { token },
    );
}
#[call(timer)]
fn ring(cx: &Context, token: String) {
    assert!(
        !token.starts_with("bad") || cx.contains::<Entry>(&"mended".to_string()),
        "bad timer"
    );
    count(cx, token);
}
#[call]
pub fn pay_all(cx: &Context, stop_at: u64) {
    cx.after(Duration::ZERO, &Pay::start(stop_at));
}
#[job(Item::ID, rows = 20, then = Paid)]
fn pay(cx: &Context, mut item: Item, stop_at: u64) -> Result<()> {
    ensure!(
        item.id != stop_at || cx.contains::<Entry>(&"mended".to_string()),
        "stuck"
    );
    item.count += 1;
    cx.update(&item);
    Ok(())
}
#[call(timer)]
fn paid(cx: &Context, stop_at: u64) {
    count(cx, format!("paid{stop_at}"));
}

fn connect(cx: &Context) -> Result<()> {
    let hero = cx.get::<Hero>(&cx.caller()).unwrap_or(Hero {
        who: cx.caller(),
        guild: 0,
        logins: 0,
        logouts: 0,
    });
    cx.upsert(&Hero {
        logins: hero.logins + 1,
        ..hero
    });
    Ok(())
}
fn disconnect(cx: &Context) -> Result<()> {
    if let Some(hero) = cx.get::<Hero>(&cx.caller()) {
        cx.upsert(&Hero {
            logouts: hero.logouts + 1,
            ..hero
        })
    }
    Ok(())
}
module! {
    tables: [Item, Entry, Hero, Note, Blob],
    calls: [Grow, Enter, Write, Erase, PutBlob, SayNo, Crash, Later, RepeatCall, RepeatAll, Ring, PayAll, Pay, Paid],
    connect: connect, disconnect: disconnect
}
