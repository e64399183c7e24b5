//! The manual's raid, in each of three zones, which takes the gold that players carry, and a report that is due after it. `war` is the same raid, declared large.
use worldkeep_module::prelude::*;

#[table(public)]
pub struct Purse {
    #[key]
    pub id: u32,
    pub carried: u32,
    pub banked: u32,
}

#[table(public)]
pub struct Story {
    #[key]
    pub id: u64,
    pub what: String,
    pub late_ms: u64,
}

fn note(cx: &Context, what: &str) {
    let late_ms = cx
        .timer()
        .map_or(0, |timer| cx.now().since(timer.due).as_millis() as u64);
    cx.insert(&Story {
        id: cx.next_id::<Story>(),
        what: what.into(),
        late_ms,
    });
}

#[call(admin, deadline_ms = 1000)]
pub fn begin(cx: &Context, is_large: bool, ms: u64) {
    cx.all::<Story>()
        .for_each(|it| _ = cx.delete::<Story>(&it.id));
    (0..6000).for_each(|id| {
        cx.upsert(&Purse {
            id,
            carried: 100,
            banked: 0,
        })
    });
    let wait = Duration::from_millis(ms);
    for zone in [2, 1, 0] {
        if is_large {
            cx.after(wait, &War { zone })
        } else {
            cx.after(wait, &Raid { zone })
        };
    }
    cx.after(wait + Duration::from_millis(200), &Report {});
}

#[call]
pub fn bank(cx: &Context) {
    note(cx, "bank");
    cx.update(&Purse {
        id: 0,
        carried: 0,
        banked: cx.get::<Purse>(&0).unwrap().carried,
    });
}

fn rob(cx: &Context, zone: u32) {
    note(cx, "raid");
    (zone * 2000..zone * 2000 + 2000).for_each(|id| {
        cx.update(&Purse {
            carried: 0,
            ..cx.get::<Purse>(&id).unwrap()
        })
    });
}
#[call(timer)]
fn raid(cx: &Context, zone: u32) {
    rob(cx, zone)
}
#[call(timer, deadline_ms = 250, writes_mib = 2)]
fn war(cx: &Context, zone: u32) {
    rob(cx, zone)
}
#[call(timer)]
fn report(cx: &Context) {
    note(cx, "report")
}

/// Keeps the log busy, as other players would.
#[call(timer)]
fn tick(cx: &Context) {
    cx.next_id::<Purse>();
}
fn init(cx: &Context) -> Result<()> {
    cx.every(Duration::from_millis(20), &Tick {});
    Ok(())
}

module! { tables: [Purse, Story], calls: [Begin, Bank, Raid, War, Report, Tick], init: init }
