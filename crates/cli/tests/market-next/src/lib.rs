//! The market with its columns renamed, and with the price first.

use worldkeep_module::prelude::*;

#[table(public)]
pub struct Offer {
    #[was("price")]
    pub gold: u32,
    #[key]
    #[was("item")]
    pub ware: u32,
}

#[call]
pub fn sell(cx: &Context, price: u32, item: u32) {
    cx.insert(&Offer {
        gold: price,
        ware: item,
    });
}

module! { tables: [Offer], calls: [Sell] }
