//! The circumstances of the entry that is running.

use crate::failures;
use crate::quickjs::{Thrown, throw_type_error};
use std::cell::{Cell, RefCell};
use worldkeep_module::abi::{Header, REPLY_TAGGED};
use worldkeep_schema::limits::TAG_BYTES_MAX;

#[derive(Clone, Copy, PartialEq)]
pub enum Phase {
    Starting,
    TopLevel,
    Conversion,
    /// A call or a hook.
    Call,
}

thread_local! {
    static PHASE: Cell<Phase> = const { Cell::new(Phase::Starting) };
    static HEADER: Cell<Option<Header>> = const { Cell::new(None) };
    static SEED: Cell<u64> = const { Cell::new(0) };
    static TAG: Cell<([u8; TAG_BYTES_MAX], u8)> = const { Cell::new(([0; TAG_BYTES_MAX], 0)) };
    /// Set while a session is signing in.
    pub static CLAIMS: RefCell<Option<Vec<(String, String)>>> = const { RefCell::new(None) };
}

pub fn begin_top_level() {
    PHASE.set(Phase::TopLevel);
}

pub fn begin_conversion() {
    PHASE.set(Phase::Conversion);
}

pub fn begin(header: Header) {
    PHASE.set(Phase::Call);
    HEADER.set(Some(header));
    SEED.set(u64::from_le_bytes(header.seed));
}

pub fn phase() -> Phase {
    PHASE.get()
}

/// Throws outside a call or a hook. `what` is that which the game has tried to use.
#[inline]
pub fn require(what: &str) -> Result<(), Thrown> {
    match phase() {
        Phase::Call => Ok(()),
        _ => Err(throw_type_error(&outside(what))),
    }
}

#[cold]
fn outside(what: &str) -> String {
    let why = match phase() {
        Phase::Conversion => "a conversion depends on its row alone",
        _ => "a file's top level runs once, when the game is built",
    };
    format!("{what} can be used only in a call or a hook, since {why}")
}

#[inline]
pub fn header() -> Result<Header, Thrown> {
    (HEADER.get()).ok_or_else(|| throw_type_error(&outside("`cx`")))
}

/// Many libraries read the clock, or draw a number, as they load.
fn is_library_loading() -> bool {
    phase() == Phase::TopLevel && failures::is_in_library()
}

/// Draws as a Rust module does, so that both give the same values for one seed.
pub fn draw<T>(draw: impl FnOnce(&mut fastrand::Rng) -> T) -> Result<T, Thrown> {
    if phase() != Phase::Call && !is_library_loading() {
        require("random numbers")?;
    }
    let mut random = fastrand::Rng::with_seed(SEED.get());
    let value = draw(&mut random);
    SEED.set(random.get_seed());
    Ok(value)
}

pub fn set_tag(tag: &[u8]) -> Result<(), Thrown> {
    let mut kept = [0; TAG_BYTES_MAX];
    let too_long = || throw_type_error(&format!("a tag has at most {TAG_BYTES_MAX} bytes"));
    (kept.get_mut(..tag.len()).ok_or_else(too_long)?).copy_from_slice(tag);
    TAG.set((kept, tag.len() as u8));
    Ok(())
}

/// For the reply of a call that commits.
pub fn add_tag(reply: &mut Vec<u8>) {
    if let (tag, length @ 1..) = TAG.get() {
        reply[0] = REPLY_TAGGED;
        reply.extend_from_slice(&tag[..length.into()]);
        reply.push(length);
    }
}

/// The clock of QuickJS, which makes `Date.now()` the call's time.
#[unsafe(no_mangle)]
extern "C" fn __rquickjs_host_now_us() -> f64 {
    match HEADER.get() {
        Some(header) => header.now.0 as f64,
        None if phase() == Phase::Starting || is_library_loading() => 0.0,
        None => failures::fail_here("Error", &outside("the clock")),
    }
}
