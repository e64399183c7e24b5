//! A shop in two releases. The feature `second` renames `buy` to `purchase`, reorders the fields of `Prize`, and renames that of `Refund`.
use worldkeep_module::prelude::*;

#[table(public)]
pub struct Sale {
    #[key]
    pub id: u64,
    pub item: u32,
    pub buyer: Identity,
}

fn sell(cx: &Context, item: u32) -> Result<u32> {
    cx.insert(&Sale {
        id: cx.next_id::<Sale>(),
        item,
        buyer: cx.caller(),
    });
    Ok(item + 1000)
}
#[cfg(not(feature = "second"))]
#[call]
pub fn buy(cx: &Context, item: u32) -> Result<u32> {
    sell(cx, item)
}
#[cfg(feature = "second")]
#[call(was = "buy")]
pub fn purchase(cx: &Context, item: u32) -> Result<u32> {
    sell(cx, item)
}

#[cfg(not(feature = "second"))]
#[data]
pub struct Prize {
    pub gold: u32,
    pub gems: u32,
}
#[cfg(feature = "second")]
#[data]
pub struct Prize {
    pub gems: u32,
    pub gold: u32,
}
#[call]
pub fn open_chest(_cx: &Context) -> Result<Prize> {
    Ok(Prize { gold: 100, gems: 2 })
}

#[cfg(not(feature = "second"))]
#[data]
pub struct Refund {
    pub gold: u32,
}
#[cfg(feature = "second")]
#[data]
pub struct Refund {
    #[was("gold")]
    pub coins: u32,
}
#[call]
pub fn give_back(_cx: &Context) -> Result<Refund> {
    Ok(Refund {
        #[cfg(not(feature = "second"))]
        gold: 100,
        #[cfg(feature = "second")]
        coins: 100,
    })
}

/// With `everywhere`, it signs the caller out on all devices.
#[call]
pub fn sign_out(cx: &Context, everywhere: bool) {
    if everywhere {
        cx.end_sessions(cx.caller(), "you signed out");
    }
}

#[cfg(not(feature = "second"))]
module! { tables: [Sale], calls: [Buy, OpenChest, GiveBack, SignOut] }
#[cfg(feature = "second")]
module! { tables: [Sale], calls: [Purchase, OpenChest, GiveBack, SignOut] }
