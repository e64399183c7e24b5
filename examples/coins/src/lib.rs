//! Players race across a small field for one coin at a time.

use worldkeep_module::prelude::*;

const SIZE: u8 = 12;

#[data]
#[derive(Copy)]
pub struct Spot {
    pub x: u8,
    pub y: u8,
}

#[data]
pub enum Direction {
    Up,
    Down,
    Left,
    Right,
}

#[table(public)]
pub struct Runner {
    #[key]
    pub id: Identity,
    pub at: Spot,
    pub coins: u32,
}

#[table(public)]
pub struct Coin {
    #[key]
    pub id: u8,
    pub at: Spot,
}

#[call]
pub fn step(cx: &Context, direction: Direction) -> Result<()> {
    let mut runner = cx.require::<Runner>(&cx.caller())?;
    let Spot { x, y } = &mut runner.at;
    match direction {
        Direction::Up => *y = y.wrapping_sub(1),
        Direction::Down => *y += 1,
        Direction::Left => *x = x.wrapping_sub(1),
        Direction::Right => *x += 1,
    }
    ensure!(*x < SIZE && *y < SIZE, "there is a wall");
    if runner.at == cx.require::<Coin>(&0)?.at {
        runner.coins += 1;
        drop_coin(cx)?;
    }
    cx.update(&runner);
    Ok(())
}

fn random_spot(cx: &Context) -> Spot {
    let [x, y] = [(); 2].map(|()| cx.random_below(SIZE.into()) as u8);
    Spot { x, y }
}

fn drop_coin(cx: &Context) -> Result<()> {
    let at = random_spot(cx);
    cx.upsert(&Coin { id: 0, at });
    Ok(())
}

fn enter(cx: &Context) -> Result<()> {
    let (id, at) = (cx.caller(), random_spot(cx));
    if !cx.contains::<Runner>(&id) {
        cx.insert(&Runner { id, at, coins: 0 });
    }
    Ok(())
}

module! {
    tables: [Runner, Coin],
    calls: [Step],
    init: drop_coin,
    connect: enter,
}
