//! Wallets that only their owners see, and a public till that counts every purchase.

use worldkeep_module::prelude::*;

#[table(rule = "owner = :viewer")]
pub struct Wallet {
    #[key]
    pub owner: Identity,
    pub gold: u64,
}

#[table(public)]
pub struct Till {
    #[key]
    pub name: String,
    pub sales: u64,
}

#[table]
pub struct Secret {
    #[key]
    pub id: u64,
    pub text: String,
}

/// Returns the till's sales so far.
#[call]
pub fn buy(cx: &Context, till: String) -> Result<u64> {
    ensure!(!till.is_empty(), "name a till");
    let Some(mut row) = cx.get::<Till>(&till) else {
        info!(cx, "opened {till}");
        cx.insert(&Till {
            name: till,
            sales: 1,
        });
        return Ok(1);
    };
    row.sales += 1;
    cx.update(&row);
    Ok(row.sales)
}

#[call(admin)]
pub fn grant(cx: &Context, owner: Identity, gold: u64) -> Result<()> {
    cx.insert(&Wallet { owner, gold });
    Ok(())
}

#[call(admin)]
pub fn hide(cx: &Context, first: u64, count: u64, text: String) -> Result<()> {
    for id in first..first + count {
        cx.insert(&Secret {
            id,
            text: text.clone(),
        });
    }
    Ok(())
}

#[call]
pub fn crash(_: &Context) -> Result<()> {
    panic!("the till is on fire")
}

#[call]
pub fn echo(_: &Context, text: String) -> Result<String> {
    Ok(text)
}

#[call(admin)]
pub fn close(cx: &Context, till: String) {
    cx.delete::<Till>(&till);
}

module! {
    tables: [Wallet, Till, Secret],
    calls: [Buy, Grant, Hide, Crash, Echo, Close],
}
