use worldkeep_module::prelude::*;

#[table(public)]
pub struct Player {
    #[key]
    pub id: Identity,
    #[unique]
    pub name: String,
    pub score: u16,
}

#[call]
pub fn join(cx: &Context, name: String) -> Result<()> {
    let id = cx.caller();
    ensure!((1..=20).contains(&name.len()), "a name has 1 to 20 bytes");
    ensure!(!cx.contains::<Player>(&id), "you have joined already");
    ensure!(cx.find(Player::NAME, &name).is_none(), "{name} is taken");
    cx.insert(&Player { id, name, score: 0 });
    Ok(())
}

module! {
    tables: [Player],
    calls: [Join],
}
