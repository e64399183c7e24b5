//! Three releases. Each renames the field of `Prize`, and the call `buy`. One variant of `Refusal` gains a field in the second.
use worldkeep_module::prelude::*;

#[cfg(feature = "first")]
#[data]
pub struct Change {
    pub gold: u32,
}
#[cfg(feature = "first")]
fn change() -> Change {
    Change { gold: 100 }
}
#[cfg(not(feature = "first"))]
#[data]
pub struct Change {
    #[was("gold")]
    pub coins: u32,
}
#[cfg(not(feature = "first"))]
fn change() -> Change {
    Change { coins: 100 }
}

macro_rules! release {
    ($feature:literal, $(#[$was:meta])? $field:ident, #[$mark:meta] $buy:ident $Buy:ident, $($busy:tt)*) => {
        #[cfg(feature = $feature)]
        mod game {
            use worldkeep_module::prelude::*;
            #[data] pub struct Prize { #[default] $(#[$was])? pub $field: u32 }
            #[data] pub enum Refusal { NoGold, $($busy)* }
            #[call] pub fn open(_cx: &Context) -> Result<Prize> { Ok(Prize { $field: 100 }) }
            #[$mark] pub fn $buy(_cx: &Context) -> Result<crate::Change> { Ok(crate::change()) }
            #[call] pub fn bid(_cx: &Context) -> Result<(), Refusal> { Err(Refusal::NoGold) }
            module! { tables: [], calls: [Open, $Buy, Bid] }
        }
    };
}
release!("first", gold, #[call] buy Buy, Busy);
release!("second", #[was("gold")] coins, #[call(was = "buy")] purchase Purchase, Busy { #[default] seconds: u32 });
release!("third", #[was("coins")] purse, #[call(was = "purchase")] acquire Acquire, Busy { #[default] seconds: u32 });
