//! A game that notes every login and logout.
use worldkeep_module::prelude::*;

#[table(public)]
pub struct Door {
    #[key]
    pub id: u64,
    pub who: Identity,
    pub what: String,
    pub at: Timestamp,
}

#[table(public)]
pub struct Count {
    #[key]
    pub who: Identity,
    pub calls: u64,
}

#[call]
pub fn say(cx: &Context, text: String) -> Result<u64> {
    let calls = cx.get::<Count>(&cx.caller()).map_or(0, |count| count.calls) + 1;
    cx.upsert(&Count {
        who: cx.caller(),
        calls,
    });
    Ok(text.len() as u64)
}

#[table]
pub struct Page {
    #[key]
    pub id: u32,
    pub text: String,
}

/// Adds about `bytes` to the log, and little to the world.
#[call]
pub fn write(cx: &Context, number: u32, bytes: u32) {
    cx.upsert(&Page {
        id: number % 4,
        text: (0..bytes)
            .map(|at| (b'a' + ((at + number / 4) % 26) as u8) as char)
            .collect(),
    });
}

fn note(cx: &Context, what: &str) -> Result<()> {
    cx.insert(&Door {
        id: cx.next_id::<Door>(),
        who: cx.caller(),
        what: what.into(),
        at: cx.now(),
    });
    Ok(())
}
fn connect(cx: &Context) -> Result<()> {
    note(cx, "login")
}
fn disconnect(cx: &Context) -> Result<()> {
    note(cx, "logout")
}

module! { tables: [Door, Count, Page], calls: [Say, Write], connect: connect, disconnect: disconnect }
