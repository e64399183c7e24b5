use worldkeep_module::prelude::*;

#[table(public)]
pub struct Note {
    #[key]
    pub id: u32,
    pub text: Vec<u8>,
}

#[table(public)]
pub struct Online {
    #[key]
    pub player: Identity,
}

#[call]
pub fn write(cx: &Context, id: u32, text: Vec<u8>) -> Result<u32> {
    ensure!(!text.is_empty(), "nothing to write");
    cx.upsert(&Note { id, text });
    Ok(id)
}

fn connect(cx: &Context) -> Result<()> {
    cx.insert(&Online {
        player: cx.caller(),
    });
    Ok(())
}

fn disconnect(cx: &Context) -> Result<()> {
    cx.delete::<Online>(&cx.caller());
    Ok(())
}

module! {
    tables: [Note, Online],
    calls: [Write],
    connect: connect,
    disconnect: disconnect,
}
