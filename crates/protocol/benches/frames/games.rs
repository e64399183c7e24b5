//! One player's half minute in three kinds of game, each of which commits 60 times a millisecond.

use crate::traffic::{Script, Traffic};
use fastrand::Rng;
use worldkeep_schema::{Codec, Type, Typed};

const SECONDS: f64 = 30.0;
const HOLD_MS: f64 = 20.0;
const COMMITS_PER_MS: f64 = 60.0;

/// Calls `play` inside each transaction. A tag is the start of a clock's bytes, with a jitter of 4 ms.
fn run(
    mut script: Script,
    random: &mut Rng,
    (per_second, tag_length): (f64, usize),
    mut play: impl FnMut(&mut Script, &mut Rng),
) -> Traffic {
    let (mut now_ms, mut opened_ms) = (0.0, f64::MIN);
    script.offset = 50_000_000;
    while now_ms < 1e3 * SECONDS {
        let (before, wait_ms) = (now_ms as u64, -(1.0 - random.f64()).ln() * 1e3 / per_second);
        now_ms += wait_ms;
        if now_ms > opened_ms + HOLD_MS {
            opened_ms = now_ms;
            script.start_frame();
        }
        let advance = 1 + (wait_ms * COMMITS_PER_MS * (0.9 + 0.2 * random.f64())) as u64;
        let tag = (((now_ms + 4.0 * random.f64()) * 250.0) as u32).to_le_bytes();
        script.transaction(advance, now_ms as u64 - before, &tag[..tag_length]);
        play(&mut script, random);
    }
    script.traffic
}

fn update<R: Codec>(script: &mut Script, table: usize, row: &mut R, change: impl FnOnce(&mut R)) {
    let old = row.to_bytes();
    change(row);
    script.change(table, Some(&old), Some(&row.to_bytes()));
}

/// Some rows leave the view, and as many enter it.
fn replace<R: Codec>(
    script: &mut Script,
    table: usize,
    rows: &mut [R],
    mut make: impl FnMut() -> R,
) {
    (rows.iter()).for_each(|row| script.change(table, Some(&row.to_bytes()), None));
    for row in rows {
        *row = make();
        script.change(table, None, Some(&row.to_bytes()));
    }
}

/// Like Emberfall: small integers, short keys, a tag, and cells of rows that come and go.
pub fn grid(seed: u64) -> Traffic {
    let (random, mut script) = (&mut Rng::with_seed(seed), Script::default());
    script.add_table(1, &[Type::U32, Type::U16, Type::U8, Type::U8], &[0]);
    script.add_table(2, &[Type::U32, Type::U32, Type::U64], &[0]);
    let body = |it: &mut Rng, cell: u16| (it.u32(..50_000), cell, it.u8(..128), it.u8(..128));
    let mut bodies = Vec::from_iter((0..200).map(|_| body(random, 50)));
    let mut markets = Vec::from_iter((0..6).map(|_| (random.u32(..300), 4000_u32, 400_000_u64)));
    run(script, random, (120.0, 4), |script, random| {
        match random.u8(..) {
            0 => {
                let cell = random.u16(45..55);
                replace(script, 0, &mut bodies[..60], || body(random, cell));
            }
            1..64 => update(
                script,
                1,
                &mut markets[random.usize(..6)],
                |(_, stock, till)| {
                    let amount = random.i32(1..9) * [-1, 1][random.usize(..2)];
                    *stock = stock.saturating_add_signed(amount);
                    *till = till.saturating_add_signed((-100 * amount).into());
                },
            ),
            _ => update(
                script,
                0,
                &mut bodies[random.usize(..200)],
                |(_, _, x, y)| {
                    (*x, *y) = ((*x + random.u8(1..20)) % 128, (*y + random.u8(..20)) % 128);
                },
            ),
        }
    })
}

/// A tick moves the same thousand rows in every frame.
pub fn swarm(seed: u64) -> Traffic {
    let (random, mut script) = (&mut Rng::with_seed(seed), Script::default());
    script.add_table(1, &[Type::U32, Type::U16, Type::U16], &[0]);
    let mut bodies =
        Vec::from_iter((0..1000_u32).map(|id| (id, random.u16(..2000), random.u16(..2000))));
    run(script, random, (0.5, 0), |script, random| {
        for body in &mut bodies {
            update(script, 0, body, |it| {
                *it = (it.0, it.1 + random.u16(1..9), it.2 + random.u16(..9))
            });
        }
    })
}

#[derive(Codec)]
struct Fighter {
    identity: worldkeep_schema::Identity,
    name: String,
    position: (f32, f32, f32),
    yaw: f32,
    health: u16,
}

fn words(random: &mut Rng, letters: std::ops::Range<usize>) -> String {
    (0..random.usize(letters))
        .map(|_| random.lowercase())
        .collect()
}

/// Floats, keys that are identities or names, chat, and no tag.
pub fn arena(seed: u64) -> Traffic {
    use Type::{F32, F64, Identity, String, U16};
    let (random, mut script) = (&mut Rng::with_seed(seed), Script::default());
    script.add_table(
        1,
        &[Identity, String, <(f32, f32, f32)>::ty(), F32, U16],
        &[0],
    );
    script.add_table(2, &[String, F64], &[0]);
    script.add_table(3, &[Identity, String], &[]);
    let fighter = |random: &mut Rng| Fighter {
        identity: Codec::from_bytes(&random.u128(..).to_le_bytes()).expect("16 bytes"),
        name: words(random, 5..15),
        position: (
            500.0 * random.f32(),
            20.0 * random.f32(),
            500.0 * random.f32(),
        ),
        yaw: 6.0 * random.f32(),
        health: 1000,
    };
    let mut fighters = Vec::from_iter((0..60).map(|_| fighter(random)));
    let mut gates = Vec::from_iter((0..20).map(|_| (words(random, 15..35), 0.0)));
    run(script, random, (600.0, 0), |script, random| {
        let at = random.usize(..fighters.len());
        match random.u8(..200) {
            0 => replace(script, 0, &mut fighters[at..=at], || fighter(random)),
            1..3 => {
                let line = (fighters[at].identity, words(random, 5..90));
                script.change(2, None, Some(&line.to_bytes()));
            }
            3..13 => update(script, 1, &mut gates[at / 3], |it| it.1 += random.f64()),
            13..33 => update(script, 0, &mut fighters[at], |it| {
                it.health = it.health.checked_sub(random.u16(1..90)).unwrap_or(1000);
            }),
            choice => update(script, 0, &mut fighters[at], |it| {
                it.yaw += (random.f32() - 0.5) * f32::from(choice % 2);
                it.position.0 += 0.5 * it.yaw.cos();
                it.position.1 += 0.1 * (random.f32() - 0.5);
                it.position.2 += 0.5 * it.yaw.sin();
            }),
        }
    })
}
