//! Which calls and queries the clients choose.

use super::Shared;
use crate::record::{Call, Outcome, Report, Table, View, now};
use crate::verify::model::{ACCOUNTS, ZONES};
use fastrand::Rng;
use std::sync::atomic::Ordering::SeqCst;

pub const GRAINS: u64 = 40_000;

#[derive(Clone, Copy, PartialEq)]
pub enum Mix {
    Play,
    /// Mostly large rows, while one player does not read its socket.
    Fill,
    /// Costly calls, as many as the protocol allows.
    Flood,
    /// Mostly changes to the large table, and small changes to long values.
    Churn,
}

impl Mix {
    pub fn calls_in_flight(self) -> usize {
        match self {
            Mix::Play | Mix::Fill | Mix::Churn => 3,
            Mix::Flood => 200,
        }
    }
}

impl Shared {
    pub fn new_call(&self, rng: &mut Rng) -> Call {
        let (action, arguments) = match (self.mix(), rng.u32(..100)) {
            (Mix::Fill, ..70) => ("fill", vec![rng.u64(..48), 60_000]),
            (Mix::Flood, _) => ("burn", vec![3_000_000]),
            (Mix::Churn, ..45) => {
                let [one, other, gone] = [(); 3].map(|()| rng.u64(..GRAINS));
                ("stir", vec![one, other, gone, rng.u64(..10)])
            }
            (Mix::Churn, ..60) => (
                "etch",
                vec![rng.u64(..3), rng.u64(..4000), rng.u64(..40), rng.u64(..38)],
            ),
            _ => play(rng),
        };
        let nonce = self.nonces.fetch_add(1, SeqCst);
        Call {
            nonce,
            action,
            arguments,
            sent: now(),
            cancelled: false,
            reports: Vec::new(),
        }
    }

    pub fn report(
        &self,
        client: usize,
        call: &mut Call,
        outcome: Outcome,
        cache_offset: Option<u64>,
    ) {
        match &outcome {
            Outcome::Committed { .. } => self.newest_commits[client].fetch_max(call.nonce, SeqCst),
            Outcome::Refused(reason) if reason != "cancelled" => self.refusals.fetch_add(1, SeqCst),
            _ => 0,
        };
        call.reports.push(Report {
            at: now(),
            outcome,
            cache_offset,
        });
    }
}

fn play(rng: &mut Rng) -> (&'static str, Vec<u64>) {
    let account = rng.u64(..ACCOUNTS);
    let register = vec![rng.u64(..8)];
    match rng.u32(..200) {
        0..50 => (
            "transfer",
            vec![
                account,
                (account + rng.u64(1..ACCOUNTS)) % ACCOUNTS,
                rng.u64(1..60),
            ],
        ),
        50..75 => ("walk", vec![account, rng.u64(..ZONES)]),
        75..90 => ("sit", vec![rng.u64(..ZONES)]),
        90..105 => ("post", vec![rng.u64(..8), rng.u64(..=ZONES)]),
        105..120 => ("take", vec![rng.u64(..8)]),
        120..150 => ("swap", register),
        150..165 => ("read", register),
        165..180 => ("peek", register),
        180..190 => ("remind", vec![rng.u64(..1500)]),
        190..199 => ("fail", vec![rng.u64(..5)]),
        // The last way to fail is an endless loop, which holds everyone up.
        _ => ("fail", vec![rng.u64(..6)]),
    }
}

pub fn any_table_view(rng: &mut Rng) -> View {
    match rng.u32(..12) {
        0 => View::Whole(Table::Account),
        1 => View::Whole(Table::Seat),
        2 | 3 => View::Whole(Table::Note),
        4 => View::Whole(Table::Secret),
        5 => View::Whole(Table::Register),
        6 => View::Zone(rng.u64(..ZONES)),
        7 => View::Beside(rng.u64(..ACCOUNTS)),
        8 => View::Noted,
        9 => View::Richest,
        _ => View::Near(rng.u64(..ACCOUNTS)),
    }
}

/// Often overlapping.
pub fn any_views(rng: &mut Rng) -> Vec<View> {
    let mut views: Vec<View> = (0..rng.u32(1..6)).map(|_| any_table_view(rng)).collect();
    views.extend(rng.bool().then_some(View::Payments));
    views
}
