//! Cards with hidden hands, a chat, and a clock that strikes.

use worldkeep_module::prelude::*;

#[table(public)]
pub struct Seat {
    #[key]
    pub owner: Identity,
    pub logins: u32,
    pub left_at: Option<Timestamp>,
}

#[table(rule = "owner = :viewer")]
pub struct Card {
    #[key]
    #[unique(ordered)]
    pub id: u64,
    #[index]
    pub owner: Identity,
    pub power: u8,
}

#[table]
pub struct Strike {
    #[key]
    pub due: Timestamp,
    pub ran: Timestamp,
}

#[table]
pub struct Banned {
    #[key]
    pub player: Identity,
}

#[event(public)]
pub struct Said {
    pub text: String,
}

#[call]
pub fn draw(cx: &Context, cards: u32) {
    for _ in 0..cards {
        let (id, power) = (cx.next_id::<Card>(), cx.random_below(100) as u8);
        cx.insert(&Card {
            id,
            owner: cx.caller(),
            power,
        });
    }
}

#[call]
pub fn give(cx: &Context, card: u64, owner: Identity) -> Result<()> {
    let card = cx.require::<Card>(&card)?;
    ensure!(card.owner == cx.caller(), "not your card");
    ensure!(cx.is_online(owner), "they are away");
    cx.update(&Card { owner, ..card });
    Ok(())
}

#[call]
pub fn say(cx: &Context, text: String) {
    cx.emit(&Said { text: text.clone() });
    assert!(!text.is_empty(), "silence");
}

#[call(admin)]
pub fn ban(cx: &Context, player: Identity) {
    cx.insert(&Banned { player });
}

#[call(timer)]
pub fn ring(cx: &Context) {
    let due = cx.timer().expect("only timers ring").due;
    let sticks = (300_000..305_000).contains(&(due.0 % 1_000_000));
    assert!(!sticks, "the bell sticks");
    cx.insert(&Strike { due, ran: cx.now() });
}

#[call]
pub fn wind(cx: &Context, period: Duration, catch_up: bool) -> Result<TimerId> {
    let missed = if catch_up {
        Missed::CatchUp
    } else {
        Missed::Skip
    };
    Ok(cx.schedule(cx.now() + period, Some(Repeat { period, missed }), &Ring {}))
}

#[call]
pub fn stop(cx: &Context, timer: TimerId) -> Result<bool> {
    Ok(cx.cancel(timer))
}

#[job(Card::ID, rows = 100)]
pub fn sharpen(cx: &Context, card: Card, by: u8) {
    cx.update(&Card {
        power: card.power + by,
        ..card
    });
}

#[call]
pub fn sharpen_soon(cx: &Context) {
    cx.after(Duration::from_secs(1), &Sharpen::start(2));
}

fn connect(cx: &Context) -> Result<()> {
    let owner = cx.caller();
    ensure!(!cx.contains::<Banned>(&owner), "banned");
    let logins = 1 + cx.get::<Seat>(&owner).map_or(0, |seat| seat.logins);
    cx.upsert(&Seat {
        owner,
        logins,
        left_at: None,
    });
    Ok(())
}

fn disconnect(cx: &Context) -> Result<()> {
    let left_at = Some(cx.now());
    cx.update(&Seat {
        left_at,
        ..cx.require(&cx.caller())?
    });
    Ok(())
}

module! {
    tables: [Seat, Card, Strike, Banned, Said],
    calls: [Draw, Give, Say, Ban, Ring, Wind, Stop, Sharpen, SharpenSoon],
    connect: connect,
    disconnect: disconnect,
}
