//! The least that a query needs: one table.
use worldkeep_module::prelude::*;

#[table(public)]
pub struct Account {
    #[key]
    pub who: Identity,
    pub orders: u32,
}

module! { tables: [Account], calls: [] }
