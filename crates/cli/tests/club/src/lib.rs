//! A club whose hooks keep a list of who is inside, in a table and in a static.

use std::sync::atomic::{AtomicU32, Ordering};
use worldkeep_module::prelude::*;

static ARRIVALS: AtomicU32 = AtomicU32::new(0);

#[table(public)]
pub struct Inside {
    #[key]
    pub who: Identity,
}

#[table]
pub struct Banned {
    #[key]
    pub who: Identity,
}

#[call(admin)]
pub fn ban(cx: &Context, who: Identity) {
    cx.insert(&Banned { who });
}

#[call(admin)]
pub fn pardon(cx: &Context, who: Identity) {
    cx.delete::<Banned>(&who);
}

#[call(admin)]
pub fn kick(cx: &Context, who: Identity, reason: String) {
    cx.end_sessions(who, &reason);
}

#[call]
pub fn resign(cx: &Context, letter_bytes: u32) -> Result<String> {
    cx.insert(&Banned { who: cx.caller() });
    cx.end_sessions(cx.caller(), "you have resigned");
    Ok("x".repeat(letter_bytes as usize))
}

/// The shop has a call of this name with another result.
#[call]
pub fn crash(_: &Context) -> Result<u32> {
    Ok(0)
}

#[call]
pub fn arrivals(_: &Context) -> Result<u32> {
    Ok(ARRIVALS.load(Ordering::Relaxed))
}

#[call]
pub fn check_role(cx: &Context, role: String) {
    assert_eq!(cx.claim("role"), Some(role));
}

fn enter(cx: &Context) -> Result<()> {
    ensure!(!cx.contains::<Banned>(&cx.caller()), "you are banned");
    cx.insert(&Inside { who: cx.caller() });
    ARRIVALS.fetch_add(1, Ordering::Relaxed);
    Ok(())
}

fn leave(cx: &Context) -> Result<()> {
    cx.delete::<Inside>(&cx.caller());
    Ok(())
}

module! {
    tables: [Inside, Banned],
    calls: [Ban, Pardon, Kick, Resign, Crash, Arrivals, CheckRole],
    connect: enter,
    disconnect: leave,
}
