//! Bad input, and input at each stated limit and just past it, while other clients play on.

mod calls;
mod connections;
pub mod datagrams;
mod frames;
mod long_calls;
pub mod session;
pub mod shares;
mod web;

use crate::faults::Fault;
pub use session::Session;
use std::sync::atomic::{AtomicU32, Ordering};

pub const PROBES: &[Fault] = &[
    ("bad tokens", |stage| {
        connections::tokens(&stage.cluster.target)
    }),
    ("bad messages", |stage| {
        connections::messages(&stage.cluster.target)
    }),
    ("mangled messages", |stage| {
        connections::mangled(&stage.cluster.target, &mut stage.rng)
    }),
    ("WebSocket fragments and pings", |stage| {
        frames::good(&stage.cluster.target)
    }),
    ("bad WebSocket frames", |stage| {
        frames::bad(&stage.cluster.target)
    }),
    ("misused streams", |stage| {
        connections::streams(&stage.cluster.target)
    }),
    ("bad and forbidden queries", |stage| {
        // A player's reserve for large reads would carry over from the round before. Drawing the
        // name at random would change the faults that a seed stands for.
        static ROUND: AtomicU32 = AtomicU32::new(0);
        let player = format!("prober-{}", ROUND.fetch_add(1, Ordering::Relaxed));
        connections::queries(&stage.cluster.target, &player)
    }),
    ("a reader that lags", |stage| {
        connections::lagging(&stage.cluster.target, &stage.load)
    }),
    ("clients that say nothing or vanish", |stage| {
        connections::grace_periods(&stage.cluster.target)
    }),
    ("calls at their limits", |stage| {
        calls::limits(&stage.cluster.target)
    }),
    ("bad and forbidden calls", |stage| {
        calls::refusals(&stage.cluster.target)
    }),
    ("publishes that fail", |stage| {
        calls::publishes(&stage.cluster.target)
    }),
    ("bad HTTP requests", |stage| {
        web::errors(&stage.cluster.target)
    }),
    ("request IDs over HTTP", |stage| {
        web::request_ids(&stage.cluster.target)
    }),
];
