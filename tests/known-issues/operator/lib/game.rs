//! A small game with private and public rows, timers, a job and outgoing requests.
use std::time::Duration;
use worldkeep_module::http::{Request, secret};
use worldkeep_module::prelude::*;

#[table(public)]
pub struct Entry {
    #[key]
    pub name: String,
    pub times: u32,
}
#[table]
pub struct Account {
    #[key]
    #[unique(ordered)]
    pub id: u64,
    pub email: String,
    pub gold: i64,
}
#[table(public)]
pub struct Raid {
    #[key]
    pub id: u32,
    pub starts: Timestamp,
}
#[table(public)]
pub struct News {
    #[key]
    pub id: u64,
    pub status: u16,
    pub body: String,
    pub times: u32,
}
#[table(public)]
pub struct Stat {
    #[key]
    pub id: u32,
    pub kind: Option<u8>,
    pub big: u64,
    pub signed: i64,
    pub ratio: f32,
    pub wide: f64,
    pub text: Option<String>,
    pub span: Duration,
}
#[table(public)]
pub struct Hero {
    #[key]
    pub who: Identity,
    pub logins: u32,
    pub logouts: u32,
}

fn count(cx: &Context, name: String) -> u32 {
    let times = cx.get::<Entry>(&name).map_or(0, |it| it.times) + 1;
    cx.upsert(&Entry { name, times });
    times
}
#[call]
pub fn enter(cx: &Context, name: String) -> Result<u32> {
    Ok(count(cx, name))
}
#[call(admin)]
pub fn grant(cx: &Context, name: String) -> Result<u32> {
    Ok(count(cx, name))
}
#[call]
pub fn sign_up(cx: &Context, id: u64, email: String) {
    info!(cx, "account {id} belongs to {email}");
    cx.upsert(&Account { id, email, gold: 0 })
}
#[call]
pub fn forget(cx: &Context, id: u64) {
    cx.delete::<Account>(&id);
}
#[call]
pub fn chat(cx: &Context, text: String, lines: u32) {
    for n in 0..lines {
        info!(cx, "{text} {n}");
    }
}
#[call]
pub fn crash(_cx: &Context, text: String) {
    panic!("a bug: {text}")
}
#[call]
pub fn later(cx: &Context, ms: u64, name: String) {
    cx.after(Duration::from_millis(ms), &Ring { name });
}
#[call]
pub fn each(cx: &Context, ms: u64, name: String) {
    cx.every(Duration::from_millis(ms), &Ring { name });
}
#[call(timer)]
fn ring(cx: &Context, name: String) {
    assert!(
        !name.starts_with("bad") || cx.contains::<Entry>(&"mended".to_string()),
        "bad timer"
    );
    count(cx, name);
}
#[call]
pub fn pay_all(cx: &Context, stop_at: u64) {
    cx.after(Duration::ZERO, &Pay::start(stop_at));
}
#[job(Account::ID, rows = 2, then = Paid)]
fn pay(cx: &Context, mut account: Account, stop_at: u64) -> Result<()> {
    ensure!(
        account.id != stop_at || cx.contains::<Entry>(&"mended".to_string()),
        "stuck"
    );
    account.gold += 1;
    cx.update(&account);
    Ok(())
}
#[call(timer)]
fn paid(cx: &Context, stop_at: u64) {
    count(cx, format!("paid{stop_at}"));
}
#[call]
pub fn ask(cx: &Context, id: u64, url: String, retry_ms: u64) -> Result<()> {
    let request = Request::post(url)
        .header("x-key", secret("KEY"))
        .body(id.to_string());
    cx.fetch(
        request.retry_for(Duration::from_millis(retry_ms)),
        &Settle { id },
    )?;
    Ok(())
}
#[call(timer)]
fn settle(cx: &Context, id: u64) {
    let times = cx.get::<News>(&id).map_or(0, |it| it.times) + 1;
    cx.upsert(&match cx.response() {
        Ok(response) => News {
            id,
            status: response.status,
            body: String::from_utf8_lossy(&response.body).into(),
            times,
        },
        Err(error) => News {
            id,
            status: 0,
            body: format!("{error:?}"),
            times,
        },
    })
}
fn connect(cx: &Context) -> Result<()> {
    let hero = cx.get::<Hero>(&cx.caller()).unwrap_or(Hero {
        who: cx.caller(),
        logins: 0,
        logouts: 0,
    });
    cx.upsert(&Hero {
        logins: hero.logins + 1,
        ..hero
    });
    Ok(())
}
module! {
    tables: [Entry, Account, Raid, News, Stat, Hero],
    calls: [Enter, Grant, SignUp, Forget, Chat, Crash, Later, Each, Ring, PayAll, Pay, Paid, Ask, Settle],
    connect: connect
}
