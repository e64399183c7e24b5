//! A shop. Each order leaves a row that counts how often it ran, and has the random receipt that it returned.
use worldkeep_module::prelude::*;

#[table(public)]
pub struct Account {
    #[key]
    pub who: Identity,
    #[index(ordered)]
    pub orders: u32,
    pub last: u32,
    pub online: bool,
    pub logins: u32,
}

#[table(rule = "who = :viewer")]
pub struct Purchase {
    #[key]
    pub id: u32,
    #[index]
    pub who: Identity,
    pub times: u32,
    pub receipt: u32,
}

#[cfg_attr(not(feature = "quiet"), event(public))]
#[cfg_attr(feature = "quiet", event)]
pub struct Bell {
    pub id: u32,
}

#[table]
pub struct Ballast {
    #[key]
    pub id: u64,
    pub data: Vec<u8>,
}

#[table(public)]
pub struct Clock {
    #[key]
    pub id: u32,
    pub ticks: u32,
}

/// Returns the receipt, and `padding` bytes.
#[call]
pub fn buy(cx: &Context, id: u32, padding: u32) -> Result<(u32, Vec<u8>)> {
    let (mut account, receipt) = (
        cx.require::<Account>(&cx.caller())?,
        cx.random_below(1 << 30) as u32,
    );
    ensure!(cx.claim("sub").is_some(), "no claims");
    (account.orders, account.last) = (account.orders + 1, receipt);
    cx.update(&account);
    let times = cx.get::<Purchase>(&id).map_or(0, |it| it.times) + 1;
    cx.upsert(&Purchase {
        id,
        who: cx.caller(),
        times,
        receipt,
    });
    cx.emit(&Bell { id });
    Ok((receipt, vec![7; padding as usize]))
}

#[call]
pub fn step(cx: &Context, id: u32, padding: u32) -> Result<(u32, Vec<u8>)> {
    let mut account = cx.require::<Account>(&cx.caller())?;
    account.last = cx.random_below(1 << 29) as u32 | 1 << 29;
    cx.update(&account);
    Ok((id, vec![7; padding as usize]))
}

#[call]
pub fn bump(_cx: &Context, id: u32, padding: u32) -> Result<(u32, Vec<u8>)> {
    reject!("a wall is in the way of {id}, {padding}")
}

#[call]
pub fn enrol(cx: &Context) {
    if !cx.contains::<Account>(&cx.caller()) {
        cx.insert(&Account {
            who: cx.caller(),
            orders: 0,
            last: 1 << 29,
            online: false,
            logins: 0,
        })
    }
}

#[call(admin)]
pub fn fill(cx: &Context, rows: u32, bytes: u32) {
    for _ in 0..rows {
        cx.insert(&Ballast {
            id: cx.next_id::<Ballast>(),
            data: vec![1; bytes as usize],
        })
    }
}

#[call(admin)]
pub fn empty(cx: &Context, from: u64, to: u64) {
    for id in from..to {
        cx.delete::<Ballast>(&id);
    }
}

#[call(admin)]
pub fn start_clock(cx: &Context) {
    cx.every(Duration::from_millis(200), &Tick {});
}

#[call(timer)]
fn tick(cx: &Context) {
    cx.upsert(&Clock {
        id: 0,
        ticks: cx.get::<Clock>(&0).map_or(0, |it| it.ticks) + 1,
    })
}

fn connect(cx: &Context) -> Result<()> {
    enrol(cx);
    let account = cx.require::<Account>(&cx.caller())?;
    cx.update(&Account {
        online: true,
        logins: account.logins + 1,
        ..account
    });
    Ok(())
}

fn disconnect(cx: &Context) -> Result<()> {
    cx.update(&Account {
        online: false,
        ..cx.require::<Account>(&cx.caller())?
    });
    Ok(())
}

module! {
    tables: [Account, Purchase, Bell, Ballast, Clock],
    calls: [Buy, Step, Bump, Enrol, Fill, Empty, StartClock, Tick],
    connect: connect,
    disconnect: disconnect,
}
