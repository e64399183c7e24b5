//! `accounts` with loans too small for some of its rows.

use worldkeep_module::prelude::*;

#[table]
pub struct Account {
    #[key]
    pub id: u32,
    #[unique(ordered)]
    pub email: String,
    pub debt: u32,
    pub visits: u32,
}

#[table]
pub struct Loan {
    #[key]
    pub email: String,
    pub sum: u8,
}

module! {
    tables: [Account, Loan],
}
