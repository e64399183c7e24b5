//! Derived data. Each build logs a line, so that tests can count them.

use crate::{Ending, Score};
use std::hint::black_box;
use worldkeep_module::prelude::*;

/// The sum of all scores.
pub struct Points(i64);

impl Derived for Points {
    fn build(tables: &Tables) -> Self {
        info!(tables, "built");
        let sum = tables.all::<Score>().map(|it| i64::from(it.points)).sum();
        assert!(sum != 13, "unlucky");
        // A large sum takes far longer than a call may.
        (0..sum).for_each(|step| _ = black_box(step));
        Points(sum)
    }
}

pub struct Doubled(i64);

impl Derived for Doubled {
    fn build(tables: &Tables) -> Self {
        Doubled(2 * tables.derived::<Points>().0)
    }
}

pub struct Huge(i64);

impl Derived for Huge {
    fn build(tables: &Tables) -> Self {
        info!(tables, "built");
        Huge(black_box(Vec::<u8>::with_capacity(1 << 30)).len() as i64)
    }
}

pub struct Circular(i64);

impl Derived for Circular {
    fn build(tables: &Tables) -> Self {
        Circular(tables.derived::<Circular>().0)
    }
}

/// Writes the scores first.
#[call]
pub fn read_derived(cx: &Context, which: u8, scores: Vec<Score>, ending: Ending) -> Result<i64> {
    info!(cx, "reading");
    scores.iter().for_each(|score| cx.insert(score));
    ending.with(match which {
        0 => cx.derived::<Points>().0,
        1 => cx.derived::<Doubled>().0,
        2 => cx.derived::<Huge>().0,
        _ => cx.derived::<Circular>().0,
    })
}
