//! The guild without its members, with another column for items, and with `forge` renamed.

use worldkeep_module::prelude::*;

#[table(rule = "owner = :viewer")]
pub struct Item {
    #[key]
    pub id: u64,
    #[index]
    pub owner: Identity,
    pub worth: i64,
    #[default]
    pub shine: u8,
}

/// The new parameter gives it another id.
#[call(was = "forge")]
pub fn smith(cx: &Context, worth: i64, #[default] shine: u8) {
    cx.insert(&Item {
        id: cx.next_id::<Item>(),
        owner: cx.caller(),
        worth,
        shine,
    });
}

module! {
    tables: [Item],
    calls: [Smith],
}
