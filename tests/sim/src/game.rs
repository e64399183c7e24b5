//! The module that simulated worlds run, in two editions that migrate into each other.
//!
//! Each transaction's tag says what caused it, which lets the model repeat it.

use worldkeep_module::http::Request;
use worldkeep_module::prelude::*;
use worldkeep_schema::Codec;

pub(crate) const ACCOUNTS: u32 = 5;
pub(crate) const ZONES: i32 = 5;
/// Player 0 is the administrator.
pub(crate) const IDENTITIES: u8 = 4;
pub(crate) const STARTING_GOLD: u64 = 100;
pub(crate) const ITEMS_MAX: usize = 8;
pub(crate) const TICK: Duration = Duration::from_millis(150);
/// What a migration puts in the second edition's extra column.
pub(crate) const RANK: u32 = 7;
/// The value of the columns that the second edition widens. Its bytes differ between the two.
pub(crate) const SEAL: u8 = 100;

/// Few enough that all their retries fit in the writer's allowance.
pub(crate) const SWEEPS_MAX: u64 = 20;
pub(crate) const SWEEP_ROWS: u32 = 2;
/// A sweep's second step, and then the call at its end, miss their deadlines for this long each.
/// So they succeed by their second retry.
pub(crate) const SLOW_SPELL: Duration = Duration::from_millis(300);
pub(crate) const TOO_SLOW: &str = "too slow";
/// Shorter than a pass of the census.
const CENSUS_PERIOD: Duration = Duration::from_millis(1);
const CENSUS_PASSES: u64 = 4;

/// Whether the repeating timer that has a tick at this time catches up. One in four does.
pub(crate) fn catches_up(tick: Timestamp) -> bool {
    tick.0 % 4 == 1
}

/// Some ticks of a timer that catches up panic, and no others may be missing.
pub(crate) fn tick_fails(due: Timestamp) -> bool {
    catches_up(due) && due.0 / TICK.as_micros() as i64 % 16 < 2
}

pub(crate) fn identity(player: u8) -> Identity {
    Identity([player; 16])
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Edition {
    Plain,
    /// Accounts have one more column, items another index, and a sweep one more parameter.
    /// Owners and fuses have wider seals.
    Ranked,
}

impl Edition {
    pub const ALL: [Edition; 2] = [Edition::Plain, Edition::Ranked];

    pub fn module(self, allows_one_device: bool) -> &'static worldkeep_logic::Module {
        match (self, allows_one_device) {
            (Edition::Plain, false) => &plain::MODULE,
            (Edition::Ranked, false) => &ranked::MODULE,
            (Edition::Plain, true) => &plain_for_one_device::MODULE,
            (Edition::Ranked, true) => &ranked_for_one_device::MODULE,
        }
    }
}

/// What a player does, with the account that it owns.
#[data]
pub enum Step {
    Pay {
        to: u32,
        amount: u64,
    },
    Walk {
        zone: i32,
    },
    /// Makes an item, and melts the oldest if there are too many.
    Forge,
    /// Passes the account's oldest item on.
    Give {
        to: u32,
    },
    /// Takes another account, which changes what the rule lets the player see.
    Possess {
        account: u32,
    },
    Shout {
        text: String,
    },
    /// Sets a timer that pays the account one coin.
    Light {
        delay_millis: u64,
    },
    /// Cancels the oldest such timer.
    Douse,
    StartTicking,
    /// Starts a job that pays every account one coin. The second one also starts the census.
    Sweep,
    /// Makes an HTTP request, whose answer pays one coin. No two have the same number, and none has 0.
    Order {
        order: u64,
        retry_seconds: u64,
    },
    /// Touches a row, a counter, a timer, an event and an HTTP request, and then fails.
    Spoil {
        panics: bool,
    },
    /// As so many of [`Step::Light`], whose timers are all due at once.
    Volley {
        fuses: u32,
        delay_millis: u64,
    },
}

#[derive(Clone, Copy, Debug, Codec, PartialEq)]
pub(crate) enum Tag {
    Played {
        serial: u64,
    },
    Burned {
        fuse: u64,
    },
    Ticked {
        due: Timestamp,
    },
    /// A step of a pass, and the last account that it paid.
    Swept {
        pass: u64,
        last: u32,
    },
    SweepEnded {
        pass: u64,
    },
    /// A step of the census.
    Counted {
        account: u32,
    },
    CountEnded,
    Delivered {
        order: u64,
        status: Option<u16>,
    },
    Connected {
        player: u8,
    },
    Disconnected {
        player: u8,
    },
    /// A session has ended its player's others.
    Displaced,
}

/// The guide's hook for one device.
fn end_other_sessions(cx: &Context) -> Result<()> {
    for older in cx.other_sessions(cx.caller()) {
        cx.set_tag(Tag::Displaced.to_bytes());
        cx.end_session(older, "you signed in on another device");
    }
    Ok(())
}

macro_rules! edition {
    ($name:ident $(with $start_session:ident)?, #[$holder_index:meta], $seal:ty $(, $extra:ident)?) => {
        pub(crate) mod $name {
            use super::*;

            #[table(public)]
            pub struct Account {
                #[key]
                #[unique(ordered)]
                pub id: u32,
                pub gold: u64,
                #[index]
                pub zone: i32,
                $(#[default(RANK)] pub $extra: u32,)?
            }

            #[table]
            pub struct Owner {
                #[key]
                pub identity: Identity,
                pub account: u32,
                pub seal: $seal,
                pub online: bool,
            }

            #[table(rule = "holder IN (SELECT account FROM owner WHERE identity = :viewer)")]
            pub struct Item {
                #[key]
                pub id: u64,
                #[$holder_index]
                pub holder: u32,
            }

            #[table]
            pub struct Fuse {
                #[key]
                pub id: u64,
                pub account: u32,
                pub seal: $seal,
                pub timer: TimerId,
            }

            /// Only its counter is used.
            #[table]
            pub struct Census {
                #[key]
                pub id: u64,
            }

            #[event(public)]
            pub struct Shout {
                pub zone: i32,
                pub text: String,
            }

            #[call]
            pub fn play(cx: &Context, serial: u64, step: Step) -> Result<u64> {
                cx.set_tag(Tag::Played { serial }.to_bytes());
                take_step(cx, step)
            }

            fn take_step(cx: &Context, step: Step) -> Result<u64> {
                let owner = cx.require::<Owner>(&cx.caller())?;
                let me = cx.require::<Account>(&owner.account)?;
                match step {
                    Step::Pay { to, amount } => {
                        credit(cx, to, amount)?;
                        let payer = cx.require::<Account>(&me.id)?;
                        let gold = payer.gold.checked_sub(amount).ok_or("not enough gold")?;
                        cx.update(&Account { gold, ..payer });
                        return Ok(gold);
                    }
                    Step::Walk { zone } => cx.update(&Account { zone, ..me }),
                    Step::Forge => return Ok(forge(cx, me.id)),
                    Step::Give { to } => {
                        let held = cx.filter(Item::HOLDER, &me.id).map(|item| item.id);
                        cx.update(&Item { id: held.min().ok_or("no item")?, holder: to });
                    }
                    Step::Possess { account } => cx.update(&Owner { account, ..owner }),
                    Step::Shout { text } => cx.emit(&Shout { zone: me.zone, text }),
                    Step::Light { delay_millis } => {
                        let id = cx.next_id::<Fuse>();
                        let timer = cx.after(Duration::from_millis(delay_millis), &Burn { fuse: id });
                        cx.insert(&Fuse { id, account: me.id, seal: SEAL.into(), timer });
                        return Ok(id);
                    }
                    Step::Douse => {
                        let fuse = cx.all::<Fuse>().min_by_key(|fuse| fuse.id).ok_or("no fuse")?;
                        cx.delete::<Fuse>(&fuse.id);
                        return Ok(cx.cancel(fuse.timer).into());
                    }
                    Step::StartTicking => {
                        ensure!(cx.next_id::<Account>() == 1, "ticking already");
                        let missed = if catches_up(cx.now()) { Missed::CatchUp } else { Missed::Skip };
                        let (first, repeat) = (cx.now() + TICK, Some(Repeat { period: TICK, missed }));
                        match cx.now().0 / 4 % 2 {
                            0 => cx.schedule(first, repeat, &Tick {}),
                            _ => cx.schedule(first, repeat, &LargeTick {}),
                        };
                    }
                    Step::Sweep => {
                        let pass = cx.next_id::<Owner>();
                        ensure!(pass <= SWEEPS_MAX, "swept enough");
                        cx.at(cx.now(), &Sweep { pass, began: cx.now(), $($extra: RANK)? });
                        if pass == 2 {
                            cx.every(CENSUS_PERIOD, &Count::start(cx.now()));
                        }
                        return Ok(pass);
                    }
                    Step::Order { order, retry_seconds } => {
                        let request = Request::post("https://shop.example").body(order.to_bytes());
                        cx.fetch(request.retry_for(Duration::from_secs(retry_seconds)), &Deliver { order })?;
                    }
                    Step::Spoil { panics } => spoil(cx, panics)?,
                    Step::Volley { fuses, delay_millis } => {
                        (0..fuses).try_for_each(|_| take_step(cx, Step::Light { delay_millis }).map(drop))?
                    }
                }
                Ok(0)
            }

            fn credit(cx: &Context, account: u32, amount: u64) -> Result<()> {
                let account = cx.require::<Account>(&account)?;
                cx.update(&Account { gold: account.gold + amount, ..account });
                Ok(())
            }

            fn forge(cx: &Context, holder: u32) -> u64 {
                let id = cx.next_id::<Item>();
                cx.insert(&Item { id, holder });
                cx.delete::<Item>(&id.saturating_sub(ITEMS_MAX as u64));
                id
            }

            fn spoil(cx: &Context, panics: bool) -> Result<()> {
                credit(cx, 0, 1_000)?;
                take_step(cx, Step::Forge)?;
                take_step(cx, Step::Light { delay_millis: 0 })?;
                take_step(cx, Step::Douse)?;
                take_step(cx, Step::Shout { text: "spoilt".into() })?;
                take_step(cx, Step::Order { order: 0, retry_seconds: 0 })?;
                assert!(!panics, "spoilt");
                reject!("spoilt")
            }

            /// Commits even without a fuse, so that the model sees a timer that should not exist.
            #[call(timer, writes_mib = 1)]
            fn burn(cx: &Context, fuse: u64) -> Result<()> {
                cx.set_tag(Tag::Burned { fuse }.to_bytes());
                let account = cx.get::<Fuse>(&fuse).map_or(0, |fuse| fuse.account);
                cx.delete::<Fuse>(&fuse);
                credit(cx, account, 1)
            }

            #[call(timer, writes_mib = 1)]
            fn large_tick(cx: &Context) -> Result<()> {
                tick(cx)
            }

            #[call(timer)]
            fn tick(cx: &Context) -> Result<()> {
                let due = cx.timer().ok_or("not a timer")?.due;
                cx.set_tag(Tag::Ticked { due }.to_bytes());
                assert!(!tick_fails(due), "a bad tick");
                credit(cx, 0, 1)
            }

            #[call(timer)]
            fn deliver(cx: &Context, order: u64) -> Result<()> {
                let response = cx.response().ok();
                assert!(response.as_ref().is_none_or(|it| it.body == order.to_bytes()));
                cx.set_tag(Tag::Delivered { order, status: response.map(|it| it.status) }.to_bytes());
                credit(cx, 0, 1)
            }

            #[job(Account::ID, rows = 2, then = EndSweep)]
            fn sweep(cx: &Context, account: Account, pass: u64, began: Timestamp, $(#[default(RANK)] $extra: u32)?) {
                $(assert_eq!($extra, RANK);)?
                cx.set_tag(Tag::Swept { pass, last: account.id }.to_bytes());
                cx.update(&Account { gold: account.gold + 1, ..account });
                assert!(account.id != 3 || began + SLOW_SPELL <= cx.now(), "{TOO_SLOW}");
            }

            #[call(timer)]
            fn end_sweep(cx: &Context, pass: u64, began: Timestamp, $(#[default(RANK)] $extra: u32)?) -> Result<()> {
                $(assert_eq!($extra, RANK);)?
                cx.set_tag(Tag::SweepEnded { pass }.to_bytes());
                credit(cx, 0, 1)?;
                assert!(began + SLOW_SPELL * 2 <= cx.now(), "{TOO_SLOW}");
                Ok(())
            }

            #[job(Account::ID, rows = 2, then = EndCount)]
            fn count(cx: &Context, account: Account, began: Timestamp) {
                assert!(began <= cx.now());
                cx.set_tag(Tag::Counted { account: account.id }.to_bytes());
                if cx.next_id::<Census>() == CENSUS_PASSES * u64::from(ACCOUNTS) {
                    cx.cancel(cx.timer().expect("a job has one").id);
                }
            }

            #[call(timer)]
            fn end_count(cx: &Context, began: Timestamp) {
                cx.set_tag(Tag::CountEnded.to_bytes());
                assert!(began + SLOW_SPELL <= cx.now(), "{TOO_SLOW}");
            }

            fn found(cx: &Context) -> Result<()> {
                for id in 0..ACCOUNTS {
                    cx.insert(&Account { id, gold: STARTING_GOLD, zone: id as i32, $($extra: RANK)? });
                }
                for player in 0..IDENTITIES {
                    cx.insert(&Owner { identity: identity(player), account: player.into(), seal: SEAL.into(), online: false });
                }
                Ok(())
            }

            fn celebrate(cx: &Context) -> Result<()> {
                credit(cx, 1, 1)
            }

            fn arrive(cx: &Context) -> Result<()> {
                cx.set_tag(Tag::Connected { player: cx.caller().0[0] }.to_bytes());
                cx.update(&Owner { online: true, ..cx.require(&cx.caller())? });
                Ok(())
            }

            fn leave(cx: &Context) -> Result<()> {
                cx.set_tag(Tag::Disconnected { player: cx.caller().0[0] }.to_bytes());
                cx.update(&Owner { online: false, ..cx.require(&cx.caller())? });
                Ok(())
            }

            module! {
                tables: [Account, Owner, Item, Fuse, Shout, Census],
                calls: [Play, Burn, Tick, Sweep, EndSweep, Deliver, Count, EndCount, LargeTick],
                init: found,
                migrate: celebrate,
                connect: arrive,
                disconnect: leave,
                $(start_session: $start_session,)?
            }
        }
    };
}

edition!(plain, #[index], u8);
edition!(ranked, #[index(ordered)], i64, rank);
edition!(plain_for_one_device with end_other_sessions, #[index], u8);
edition!(ranked_for_one_device with end_other_sessions, #[index(ordered)], i64, rank);
