// What both releases of the game have.

#[call]
pub fn use_item(cx: &Context, id: u64) -> Result<()> {
    let mut item = cx.require::<Item>(&id)?;
    item.uses += 1;
    cx.update(&item);
    Ok(())
}

module! { tables: [Item], calls: [UseItem] }
