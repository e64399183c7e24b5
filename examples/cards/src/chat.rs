use crate::*;

#[event(rule = "game IN (SELECT game FROM seat WHERE player = :viewer)")]
pub struct Said {
    pub game: u64,
    pub name: String,
    pub text: String,
}

#[call]
pub fn say(cx: &Context, text: String) -> Result<()> {
    ensure!((1..=200).contains(&text.len()), "a line has 1 to 200 bytes");
    let Seat { game, .. } = cx.get(&cx.caller()).ok_or("you are in no game")?;
    let Player { name, .. } = cx.require(&cx.caller())?;
    cx.emit(&Said { game, name, text });
    Ok(())
}
