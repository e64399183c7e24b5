//! Models of a design that is not built yet: one list of members in the log, changed by joint
//! consensus. `journal/list-of-members.md` has the design, the results, and what is not modelled.
//!
//! Each search tries every order of events within its bounds. [`Counting`] has fixed voters, and
//! gathers their promises one at a time. [`Changes`] lets the list change, and takes an election or a
//! restart as one step. [`Growth`] and [`Promotion`] are the changes that the product makes another way.

mod changes;
mod counting;
mod group;
mod growth;
mod log;
mod policy;
mod promotion;
mod rules;
mod search;

pub use changes::{Changes, DiskLoss, Excess, Targets};
pub use counting::Counting;
pub use group::Group;
pub use growth::Growth;
pub use policy::Policy;
pub use promotion::Promotion;
pub use rules::Flaw;
pub use search::{Verdict, search};
