//! A game that does whatever its caller asks, with every function that logic has. ../../twin.ts is the same.

use std::ops::Bound;
use worldkeep_module::http::{Request, request_key, secret};
use worldkeep_module::prelude::*;

#[table(public)]
#[index(ranking = (shelf, price), ordered)]
#[grid(id, price, size = 4, per = shelf)]
pub struct Item {
    #[key]
    #[unique(ordered)]
    id: u32,
    #[index]
    shelf: u8,
    price: i64,
    #[unique]
    label: Option<String>,
}

#[table(rule = "owner = :viewer")]
pub struct Note {
    #[key]
    owner: Identity,
    #[key]
    number: u64,
    text: String,
}

#[event(public)]
pub struct Shout {
    text: String,
}

#[data]
pub enum Mood {
    Calm,
    Hunting { prey: u32 },
    Named(String),
}

#[data]
pub struct Place {
    x: f32,
    #[default(7)]
    y: i16,
}

#[table]
pub struct Sample {
    #[key]
    id: u8,
    flag: bool,
    small: u16,
    medium: u32,
    large: u64,
    tiny_signed: i8,
    medium_signed: i32,
    large_signed: i64,
    real: f64,
    text: String,
    bytes: Vec<u8>,
    time: Timestamp,
    span: Duration,
    who: Identity,
    maybe: Option<Option<u32>>,
    places: Vec<Place>,
    corners: [u8; 3],
    moods: Vec<Option<Mood>>,
}

#[data]
pub struct Edge {
    value: i64,
    exclusive: bool,
}

#[data]
pub struct Part {
    shelf: u8,
    lower: Option<Edge>,
    upper: Option<Edge>,
    descending: bool,
    skip: u32,
    limit: u32,
    id: u32,
}

#[data]
pub struct Area {
    shelf: u8,
    x: f64,
    y: f64,
    reach: f64,
}

#[data]
pub enum Step {
    Get(u32),
    Require(u32),
    Insert(Item),
    Update(Item),
    Upsert(Item),
    TryInsert(Item),
    TryUpdate(Item),
    Delete(u32),
    All,
    Filter(u8),
    Find(Option<String>),
    Scan(Part),
    SkipIds(u64),
    Write(String),
    Erase(u64),
    Shout(String),
    Draw(u32),
    Circumstances,
    After(Duration),
    Every(Duration),
    CatchUp(Duration),
    Reprice(i64),
    Cancel(u64),
    Fetch(String),
    EndOthers,
    EndAll,
    Log(String),
    Reject(String),
    Throw,
    Loop,
    Within(Area),
    InBox(Area),
}

#[data]
pub struct Answer {
    items: Vec<Item>,
    numbers: Vec<Option<u64>>,
    text: Option<String>,
}

#[call]
fn play(cx: &Context, steps: Vec<Step>) -> Result<Vec<Answer>> {
    let answer = |step| {
        let (items, numbers, text) = Default::default();
        let mut answer = Answer {
            items,
            numbers,
            text,
        };
        take(cx, step, &mut answer).map(|()| answer)
    };
    steps.into_iter().map(answer).collect()
}

fn take(
    cx: &Context,
    step: Step,
    Answer {
        items,
        numbers,
        text,
    }: &mut Answer,
) -> Result<()> {
    let tick = Tick { by: cx.caller() };
    let conflict = |written: Result<(), Conflict>| written.err().map(|it| format!("{it:?}"));
    match step {
        Step::Get(id) => {
            items.extend(cx.get::<Item>(&id));
            numbers.push(Some(cx.contains::<Item>(&id).into()));
        }
        Step::Require(id) => items.push(cx.require::<Item>(&id)?),
        Step::Insert(item) => cx.insert(&item),
        Step::Update(item) => cx.update(&item),
        Step::Upsert(item) => cx.upsert(&item),
        Step::TryInsert(item) => *text = conflict(cx.try_insert(&item)),
        Step::TryUpdate(item) => *text = conflict(cx.try_update(&item)),
        Step::Delete(id) => numbers.push(Some(cx.delete::<Item>(&id).into())),
        Step::All => {
            items.extend(cx.all::<Item>());
            items.sort_by_key(|it| it.id);
            numbers.push(Some(cx.count::<Item>()));
        }
        Step::Filter(shelf) => {
            items.extend(cx.filter(Item::SHELF, &shelf));
            items.sort_by_key(|it| it.id);
        }
        Step::Within(Area { shelf, x, y, reach }) => {
            items.extend(cx.within(Item::GRID.per(&shelf), [x, y], reach));
            items.sort_by_key(|it| it.id);
        }
        Step::InBox(Area { shelf, x, y, reach }) => {
            items.extend(cx.in_box(Item::GRID.per(&shelf), [x, y], [x + reach, y + 3.0]));
            items.sort_by_key(|it| it.id);
        }
        Step::Find(label) => {
            items.extend(cx.find(Item::LABEL, &label));
            numbers.push(Some(cx.filter(Item::LABEL, &label).len() as u64));
        }
        Step::Scan(part) => {
            let bound = |edge: &Option<Edge>| match edge {
                None => Bound::Unbounded,
                Some(edge) if edge.exclusive => Bound::Excluded(edge.value),
                Some(edge) => Bound::Included(edge.value),
            };
            let scan = || {
                let all = cx.scan(Item::RANKING).with(&part.shelf);
                let some = all.range((bound(&part.lower), bound(&part.upper)));
                let ordered = if part.descending {
                    some.descending()
                } else {
                    some
                };
                ordered.skip(part.skip.into()).limit(part.limit)
            };
            items.extend(scan().rows().chain(scan().nth(1)).chain(scan().first()));
            items.extend(cx.scan(Item::RANKING).limit(2));
            numbers.extend([Some(scan().count()), scan().rank_of(&part.id)]);
        }
        Step::SkipIds(used) => cx.skip_ids::<Note>(used),
        Step::Write(text) => numbers.push(Some(write(cx, cx.caller(), text))),
        Step::Erase(number) => numbers.push(Some(cx.delete::<Note>(&(cx.caller(), number)).into())),
        Step::Shout(text) => cx.emit(&Shout { text }),
        Step::Draw(bound) => {
            let fraction = cx.random_fraction() * f64::from(u32::MAX);
            let mut drawn = [fraction as u64, cx.random(), cx.random_below(bound.into())];
            cx.shuffle(&mut drawn);
            numbers.extend(drawn.map(Some));
        }
        Step::Circumstances => {
            let flags = [
                cx.is_admin(),
                cx.is_online(cx.caller()),
                cx.timer().is_some(),
            ];
            numbers.extend(flags.map(|it| Some(it.into())));
            numbers.extend([Some(cx.now().0 as u64), cx.session().map(|it| it.0)]);
            numbers.extend(cx.other_sessions(cx.caller()).iter().map(|it| Some(it.0)));
            *text = cx.claim("email");
        }
        Step::After(delay) => numbers.push(Some(cx.after(delay, &tick).0)),
        Step::Every(period) => numbers.push(Some(cx.every(period, &tick).0)),
        Step::CatchUp(period) => {
            let missed = Missed::CatchUp;
            numbers.push(Some(
                cx.schedule(cx.now(), Some(Repeat { period, missed }), &tick)
                    .0,
            ));
        }
        Step::Reprice(by) => numbers.push(Some(cx.at(cx.now(), &Reprice::start(by)).0)),
        Step::Cancel(timer) => numbers.push(Some(cx.cancel(TimerId(timer)).into())),
        Step::Fetch(word) => {
            let request = Request::post("https://store.example/buy?a=1#top")
                .query("word", &word)
                .form("the word", &word)
                .form("key", secret("KEY"))
                .header("Authorization", "Bearer " + secret("KEY"))
                .header("x-key", request_key())
                .retry_for(Duration::from_secs(30));
            numbers.push(Some(cx.fetch(request, &Answered { by: cx.caller() })?.0));
        }
        Step::EndOthers => {
            (cx.other_sessions(cx.caller()).into_iter()).for_each(|it| cx.end_session(it, "older"));
        }
        Step::EndAll => cx.end_sessions(cx.caller(), "all"),
        Step::Log(line) => warn!(cx, "{line}"),
        Step::Reject(message) => return Err(message),
        Step::Throw => panic!("as asked"),
        Step::Loop => loop {
            std::hint::spin_loop();
        },
    }
    Ok(())
}

fn write(cx: &Context, owner: Identity, text: String) -> u64 {
    let number = cx.next_id::<Note>();
    cx.insert(&Note {
        owner,
        number,
        text,
    });
    number
}

#[call(timer)]
fn tick(cx: &Context, by: Identity) -> Result<()> {
    let timer = cx.timer().ok_or("no timer")?;
    write(
        cx,
        by,
        format!("timer {} was due at {}", timer.id.0, timer.due.0),
    );
    Ok(())
}

/// A price of 13 stops the pass.
#[job(Item::ID, rows = 2, then = Repriced, deadline_ms = 100)]
fn reprice(cx: &Context, mut item: Item, by: i64) {
    if let Some(timer) = cx.timer().filter(|_| item.price == 13) {
        cx.cancel(timer.id);
    }
    item.price += by;
    cx.update(&item);
}

#[call(timer)]
fn repriced(cx: &Context, by: i64) {
    cx.emit(&Shout {
        text: format!("repriced by {by}"),
    });
}

#[call(timer)]
fn answered(cx: &Context, by: Identity) {
    let text = match cx.response() {
        Ok(it) => format!(
            "{} {} {} {}",
            it.is_success(),
            it.status,
            it.header("X-Price").unwrap_or("-"),
            it.text()
        ),
        Err(error) => error,
    };
    write(cx, by, text);
}

#[call]
fn keep(cx: &Context, sample: Sample) -> Result<Sample> {
    cx.upsert(&sample);
    cx.require::<Sample>(&sample.id)
}

#[call(admin, writes_mib = 1)]
fn refuse(_: &Context, mood: Mood) -> Result<(), Mood> {
    Err(mood)
}

fn init(cx: &Context) -> Result<()> {
    write(cx, Identity::default(), "init".into());
    Ok(())
}

fn connect(cx: &Context) -> Result<()> {
    ensure!(cx.claim("banned").is_none(), "you are banned");
    write(cx, cx.caller(), "connect".into());
    Ok(())
}

fn start_session(cx: &Context) -> Result<()> {
    let device = cx.claim("device").unwrap_or_default();
    ensure!(device != "toaster", "not on a toaster");
    write(cx, cx.caller(), format!("session {device}"));
    Ok(())
}

fn disconnect(cx: &Context) -> Result<()> {
    write(cx, cx.caller(), "disconnect".into());
    Ok(())
}

module! {
    tables: [Item, Note, Shout, Sample],
    calls: [Play, Tick, Reprice, Repriced, Answered, Keep, Refuse],
    init: init,
    connect: connect,
    start_session: start_session,
    disconnect: disconnect,
}
