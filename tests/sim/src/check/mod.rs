//! The promises, and who watches over them.
//!
//! The [`Oracle`] hears of every durable batch first, and repeats it in a [`model`]. A [`Witness`]
//! then holds all that one client sees against the oracle's history. [`Syncs`] knows what each
//! voter has really synced.

mod devices;
mod expiries;
mod leases;
pub(crate) mod model;
mod oracle;
mod shop;
mod syncs;
mod time;
mod unkept_responses;
mod watch;
mod witness;

pub use devices::FIRST_ONE_DEVICE_SEED;
pub(crate) use devices::{Devices, OWNER_OF_DEVICES};
pub(crate) use leases::Leases;
pub(crate) use oracle::{Ask, Asks, Oracle};
pub(crate) use shop::Shop;
pub(crate) use syncs::{Syncs, Unsynced};
pub(crate) use time::TimeCheck;
pub(crate) use watch::Watch;
pub(crate) use witness::{Question, Witness};

/// The six promises, and three things that every run needs besides.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Promise {
    Durable,
    Atomic,
    Ordered,
    InSync,
    Once,
    OnlyTimeIsLost,
    /// No single machine's clock moves world time.
    Time,
    /// Once faults stop, everything comes back by itself.
    Progress,
    /// Nothing panics, spins, or stops without a cause.
    NoCrash,
}

#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
#[error("{promise:?}: {problem}")]
pub struct Violation {
    pub promise: Promise,
    pub problem: String,
}

pub(crate) type Verdict<T = ()> = Result<T, Violation>;

/// Returns a [`Violation`] of the named promise.
macro_rules! broken {
    ($promise:ident, $($problem:tt)+) => {
        return Err($crate::Violation { promise: $crate::Promise::$promise, problem: format!($($problem)+) })
    };
}

/// Returns a [`Violation`] of the named promise unless the condition holds.
macro_rules! check {
    ($promise:ident, $condition:expr, $($problem:tt)+) => {
        if !$condition {
            $crate::check::broken!($promise, $($problem)+);
        }
    };
}

pub(crate) use {broken, check};

impl Violation {
    pub(crate) fn at(self, machine: usize) -> Self {
        Violation {
            problem: format!("machine {machine}: {}", self.problem),
            ..self
        }
    }
}
