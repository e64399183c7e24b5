//! Monsters in zones, market rows, shouts, and a counter for each player. The feature `column` is a later release.
use worldkeep_module::prelude::*;

#[table(public)]
pub struct Mob {
    #[key]
    pub id: u32,
    #[index]
    pub zone: u32,
    pub x: u32,
    pub data: Vec<u8>,
    #[cfg(feature = "column")]
    #[default(1)]
    pub level: u8,
}
#[table(public)]
pub struct Market {
    #[key]
    pub id: u32,
    pub price: u64,
    pub note: Vec<u8>,
}
#[table(public)]
pub struct Hero {
    #[key]
    pub who: Identity,
    pub calls: u64,
    pub logins: u32,
    pub logouts: u32,
}
#[event(public)]
pub struct Shout {
    pub zone: u32,
    pub number: u64,
    pub data: Vec<u8>,
}
/// 0 and 1 are the loops of the connect and disconnect hooks, 2 says whether they count players in market row 0, 3 ends battles, and 4 is the loops of an upload.
#[table]
pub struct Knob {
    #[key]
    pub id: u32,
    pub value: u32,
}

fn noise(cx: &Context, bytes: u32) -> Vec<u8> {
    (0..bytes / 8)
        .flat_map(|_| cx.random().to_le_bytes())
        .collect()
}
fn spin(loops: u32) {
    let mut x = 1u64;
    for _ in 0..loops {
        x = std::hint::black_box(x.wrapping_mul(6364136223846793005).wrapping_add(1));
    }
}
fn knob(cx: &Context, id: u32) -> u32 {
    cx.get::<Knob>(&id).map_or(0, |it| it.value)
}
fn hero(cx: &Context) -> Hero {
    cx.get::<Hero>(&cx.caller()).unwrap_or(Hero {
        who: cx.caller(),
        calls: 0,
        logins: 0,
        logouts: 0,
    })
}
fn count(cx: &Context) {
    let hero = hero(cx);
    cx.upsert(&Hero {
        calls: hero.calls + 1,
        ..hero
    })
}
fn raise(cx: &Context, id: u32, bytes: u32) -> u64 {
    let price = cx.get::<Market>(&id).map_or(0, |it| it.price) + 1;
    cx.upsert(&Market {
        id,
        price,
        note: noise(cx, bytes),
    });
    price
}

#[call]
pub fn set(cx: &Context, id: u32, value: u32) {
    cx.upsert(&Knob { id, value })
}
#[call(admin, deadline_ms = 1000, writes_mib = 8)]
pub fn seed(cx: &Context, from: u32, rows: u32, zones: u32, bytes: u32) {
    for id in from..from + rows {
        cx.upsert(&Mob {
            id,
            zone: id % zones,
            x: 0,
            data: noise(cx, bytes),
            #[cfg(feature = "column")]
            level: 1,
        })
    }
}
#[call(admin, deadline_ms = 1000, writes_mib = 8)]
pub fn clear(cx: &Context, from: u32, rows: u32) {
    for id in from..from + rows {
        cx.delete::<Mob>(&id);
    }
}
#[call(timer, deadline_ms = 500, writes_mib = 8)]
fn tick(cx: &Context, from: u32, rows: u32) {
    for id in from..from + rows {
        if let Some(mob) = cx.get::<Mob>(&id) {
            cx.update(&Mob {
                x: mob.x + 1,
                ..mob
            })
        }
    }
}
#[call]
pub fn start_ticks(cx: &Context, period_ms: u32, from: u32, rows: u32) {
    cx.every(
        Duration::from_millis(period_ms.into()),
        &Tick { from, rows },
    );
}
/// Emits one shout in each of `rows` random zones.
#[call(timer, deadline_ms = 500)]
fn battle(cx: &Context, rows: u32, zones: u32) {
    if knob(cx, 3) > 0 {
        return;
    }
    for _ in 0..rows {
        cx.emit(&Shout {
            zone: cx.random() as u32 % zones,
            number: 0,
            data: vec![],
        })
    }
}
#[call]
pub fn start_battle(cx: &Context, period_ms: u32, rows: u32, zones: u32) {
    cx.every(
        Duration::from_millis(period_ms.into()),
        &Battle { rows, zones },
    );
}
#[call]
pub fn work(cx: &Context, loops: u32) {
    spin(loops);
    count(cx)
}
#[call]
pub fn deal(cx: &Context, id: u32, bytes: u32) {
    raise(cx, id, bytes);
    count(cx)
}
#[call]
pub fn say(cx: &Context, zone: u32, bytes: u32) {
    let number = raise(cx, 1_000_000 + zone, 0);
    cx.emit(&Shout {
        zone,
        number,
        data: noise(cx, bytes),
    });
    count(cx)
}
#[call]
pub fn upload(cx: &Context, data: Vec<u8>) {
    std::hint::black_box(data);
    spin(knob(cx, 4));
    count(cx)
}
#[call]
pub fn download(cx: &Context, bytes: u32) -> Result<Vec<u8>> {
    count(cx);
    Ok(noise(cx, bytes))
}
#[call]
pub fn chatter(cx: &Context, lines: u32, bytes: u32) {
    for _ in 0..lines {
        info!(cx, "{}", "x".repeat(bytes as usize));
    }
    count(cx)
}
#[call]
pub fn crash(_cx: &Context, loops: u32) {
    spin(loops);
    panic!("a bug")
}
#[call]
pub fn say_no(_cx: &Context, bytes: u32) -> Result<()> {
    reject!("{}", "x".repeat(bytes as usize))
}
#[call(timer)]
fn later(cx: &Context, loops: u32) {
    spin(loops);
    raise(cx, 999_999, 0);
}
#[call]
pub fn defer(cx: &Context, timers: u32, delay_ms: u32, loops: u32) {
    for _ in 0..timers {
        cx.after(Duration::from_millis(delay_ms.into()), &Later { loops });
    }
    count(cx)
}

fn connect(cx: &Context) -> Result<()> {
    spin(knob(cx, 0));
    if knob(cx, 2) > 0 {
        raise(cx, 0, knob(cx, 2));
    }
    let hero = hero(cx);
    cx.upsert(&Hero {
        logins: hero.logins + 1,
        ..hero
    });
    Ok(())
}
fn disconnect(cx: &Context) -> Result<()> {
    spin(knob(cx, 1));
    if knob(cx, 2) > 0 {
        raise(cx, 0, knob(cx, 2));
    }
    let hero = hero(cx);
    cx.upsert(&Hero {
        logouts: hero.logouts + 1,
        ..hero
    });
    Ok(())
}
module! {
    tables: [Mob, Market, Hero, Shout, Knob],
    calls: [Set, Seed, Clear, Tick, StartTicks, Battle, StartBattle, Work, Deal, Say, Upload, Download, Chatter, Crash, SayNo, Later, Defer],
    connect: connect, disconnect: disconnect,
}
