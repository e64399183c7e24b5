//! Calls that fail, waste time, or go up to a limit.

use crate::{Ring, enter, move_gold};
use std::hint::black_box;
use std::ops::Range;
use worldkeep_module::prelude::*;

/// While `scratch` has this key, the migrate hook fails.
pub const VETO: u64 = u64::MAX;

#[table]
pub struct Scratch {
    #[key]
    pub id: u64,
    pub data: Vec<u8>,
}

/// Many small rows, for reads that take long. No index has `weight`.
#[table(public)]
pub struct Grain {
    #[key]
    #[unique(ordered)]
    pub id: u64,
    pub weight: u64,
}

fn write_rows(cx: &Context, ids: Range<u64>, bytes: u64, content: u64) {
    for id in ids {
        cx.upsert(&Scratch {
            id,
            data: vec![content as u8; bytes as usize],
        });
    }
}

/// Leaves every kind of trace, then fails in the way that `how` selects.
#[call]
pub fn fail(cx: &Context, nonce: u64, how: u64) -> Result<u64> {
    enter(cx, "fail", nonce, &[how]);
    cx.after(Duration::from_millis(1), &Ring { nonce });
    // Players may have emptied that account, and the call must still fail as it was asked to.
    _ = move_gold(cx, nonce % 12, (nonce + 1) % 12, 1);
    match how {
        0 => reject!("as asked"),
        1 => panic!("a hidden row"),
        // No call commits these rows, so they count whole.
        2 => write_rows(cx, 100..105, 60_000, nonce),
        3 => drop(black_box(Vec::<u8>::with_capacity(65 << 20))),
        4 => (0..2).for_each(|_| {
            cx.insert(&Scratch {
                id: 0,
                data: Vec::new(),
            })
        }),
        _ => loop {
            black_box(how);
        },
    }
    Ok(0)
}

#[call]
pub fn burn(cx: &Context, nonce: u64, rounds: u64) -> Result<u64> {
    enter(cx, "burn", nonce, &[rounds]);
    for round in 0..rounds {
        black_box(round);
    }
    Ok(0)
}

/// Uses `amount` of the named resource. `padding` only makes the arguments larger.
#[call]
pub fn probe(cx: &Context, resource: String, amount: u64, padding: Vec<u8>) -> Result<Vec<u8>> {
    enter(cx, "probe", 0, &[padding.len() as u64]);
    let size = amount as usize;
    match resource.as_str() {
        "result" => return Ok(vec![1; size]),
        "tag" => cx.set_tag(vec![1; size]),
        "row" => write_rows(cx, 8..9, amount, amount),
        "transaction" => write_rows(cx, 0..8, amount / 8, amount / 8),
        "memory" => drop(black_box(Vec::<u8>::with_capacity(size))),
        "log" => (0..amount).for_each(|line| debug!(cx, "line {line}")),
        _ => {}
    }
    Ok(Vec::new())
}

#[call(admin)]
pub fn veto(cx: &Context, on: bool) {
    enter(cx, "probe", 0, &[]);
    cx.delete::<Scratch>(&VETO);
    if on {
        cx.insert(&Scratch {
            id: VETO,
            data: Vec::new(),
        });
    }
}

#[call(admin)]
pub fn sow(cx: &Context, first: u64, count: u64, weight: u64) -> Result<u64> {
    enter(cx, "sow", 0, &[first, count, weight]);
    for id in first..first + count {
        cx.upsert(&Grain { id, weight });
    }
    Ok(0)
}

/// Changes the large table in three places.
#[call]
pub fn stir(cx: &Context, nonce: u64, one: u64, other: u64, gone: u64, weight: u64) -> Result<u64> {
    enter(cx, "stir", nonce, &[one, other, gone, weight]);
    cx.upsert(&Grain { id: one, weight });
    cx.upsert(&Grain { id: other, weight });
    cx.delete::<Grain>(&gone);
    Ok(0)
}
