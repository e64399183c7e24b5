use worldkeep_module::prelude::*;
#[table]
pub struct Count {
    #[key]
    pub id: u32,
    pub n: u32,
}
#[event(public)]
pub struct Beat {
    pub n: u32,
}
#[call(timer)]
fn tick(cx: &Context) {
    let n = cx.get::<Count>(&0).map_or(0, |it| it.n) + 1;
    cx.upsert(&Count { id: 0, n });
    cx.emit(&Beat { n });
}
fn init(cx: &Context) -> Result<()> {
    cx.every(Duration::from_millis(10), &Tick {});
    Ok(())
}
module! { tables: [Count, Beat], calls: [Tick], init: init }
