use worldkeep_module::prelude::*;

#[table(public)]
pub struct Score {
    #[key]
    pub id: u32,
    pub points: u32,
}
#[table(public)]
pub struct Lot {
    #[key]
    pub id: u32,
    pub name: String,
    pub price: u32,
}
#[table(public)]
pub struct Avatar {
    #[key]
    pub id: Identity,
    pub x: i32,
}
#[table(public)]
pub struct Visits {
    #[key]
    pub who: Identity,
    pub is_online: bool,
    pub logins: u32,
    pub logouts: u32,
}
#[table(rule = "owner = :viewer")]
pub struct Letter {
    #[key]
    pub owner: Identity,
    pub text: String,
}
#[table(public)]
pub struct Monster {
    #[key]
    pub id: u32,
    #[index]
    pub zone: u8,
    pub name: String,
    pub x: f32,
    pub y: f32,
}
#[event(public)]
pub struct Greeting {
    pub who: Identity,
}

#[call]
pub fn stock(cx: &Context, from: u32, count: u32) {
    for id in from..from + count {
        cx.upsert(&Score {
            id,
            points: 10 * id,
        });
        cx.upsert(&Lot {
            id,
            name: format!("lot {id}"),
            price: id,
        });
    }
}

/// There is a wall east of 1.
#[call]
pub fn walk(cx: &Context, east: i32) -> Result<()> {
    let mut avatar = cx.require::<Avatar>(&cx.caller())?;
    avatar.x += east;
    ensure!(avatar.x <= 1, "a wall is in the way");
    cx.update(&avatar);
    Ok(())
}

#[call]
pub fn write(cx: &Context, text: String) {
    cx.upsert(&Letter {
        owner: cx.caller(),
        text,
    });
}

/// Adds a zone of 500 monsters.
#[call]
pub fn populate(cx: &Context, zone: u8) {
    for id in (0..500).map(|at| 500 * u32::from(zone) + at) {
        cx.upsert(&Monster {
            id,
            zone,
            name: format!("grey wolf of the north {id}"),
            x: 0.0,
            y: 0.0,
        });
    }
}
/// Has `count` of the first `among` monsters move every 100 ms.
#[call]
pub fn rouse(cx: &Context, count: u32, among: u32) {
    cx.every(Duration::from_millis(100), &Roam { count, among });
}
#[call(timer, deadline_ms = 250)]
pub fn roam(cx: &Context, count: u32, among: u32) {
    for monster in
        (0..count).filter_map(|_| cx.get::<Monster>(&(cx.random_below(among.into()) as u32)))
    {
        cx.update(&Monster {
            x: cx.random_fraction() as f32,
            y: cx.random_fraction() as f32,
            ..monster
        });
    }
}

fn visit(cx: &Context, is_online: bool) {
    let who = cx.caller();
    let (logins, logouts) = cx
        .get::<Visits>(&who)
        .map_or((0, 0), |it| (it.logins, it.logouts));
    cx.upsert(&Visits {
        who,
        is_online,
        logins: logins + u32::from(is_online),
        logouts: logouts + u32::from(!is_online),
    });
}
fn hello(cx: &Context) -> Result<()> {
    if !cx.contains::<Avatar>(&cx.caller()) {
        cx.insert(&Avatar {
            id: cx.caller(),
            x: 0,
        });
    }
    cx.emit(&Greeting { who: cx.caller() });
    visit(cx, true);
    Ok(())
}
fn bye(cx: &Context) -> Result<()> {
    visit(cx, false);
    Ok(())
}

module! { tables: [Score, Lot, Avatar, Visits, Letter, Monster, Greeting], calls: [Stock, Walk, Write, Populate, Rouse, Roam], connect: hello, disconnect: bye }
