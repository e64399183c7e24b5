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

#[call]
pub fn fill(cx: &Context, first: u32, count: u32) {
    for id in first..first + count {
        cx.insert(&Note { id, text: vec![0] });
    }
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

#[call(admin, writes_mib = 8)]
fn tick(cx: &Context) {
    let text = vec![cx.random() as u8; 60_000];
    (0..100).for_each(|id| {
        cx.upsert(&Note {
            id,
            text: text.clone(),
        })
    });
}

module! {
    tables: [Note, Online],
    calls: [Write, Fill, Tick],
    connect: connect,
    disconnect: disconnect,
}
