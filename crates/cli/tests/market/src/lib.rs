//! A market that `market-next` reorders.

use worldkeep_module::prelude::*;

#[table(public)]
pub struct Offer {
    #[key]
    pub item: u32,
    pub price: u32,
}

#[call]
pub fn sell(cx: &Context, item: u32, price: u32) {
    cx.insert(&Offer { item, price });
}

module! { tables: [Offer], calls: [Sell] }
