//! Transfers between accounts chosen evenly, by clients that each keep some calls in flight.
//!
//! Every call must commit, every balance must end as the clients' own books say, and the voters
//! must agree.

use crate::figures::{report, report_percentiles};
use crate::world::{World, check, connect, in_repository};
use anyhow::{Result, ensure};
use fastrand::Rng;
use std::process::Command;
use std::time::{Duration, Instant};
use worldkeep_bench_module::{Account, OpenAccounts, Transfer};
use worldkeep_client::{Client, Config, Event, Pool, SocketOptions};

const ACCOUNTS: u32 = 100_000;
const ACCOUNTS_PER_CALL: u32 = 1_000;
const OPENING_BALANCE: i64 = 1_000_000_000;
const AMOUNT_MAX: i64 = 1_000;
const CLIENTS_PER_THREAD: usize = 16;
const WARM_UP: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct Load {
    clients: usize,
    in_flight: usize,
    duration: Duration,
}

struct Bank {
    world: World,
    /// What each balance must be.
    books: Vec<i64>,
}

/// One thread's part of the load.
struct Teller {
    rng: Rng,
    started: Instant,
    moved: Vec<i64>,
    /// Of the calls that finished after the warm-up and before the end.
    times: Vec<Duration>,
}

pub fn throughput() -> Result<()> {
    let mut bank = Bank::open()?;
    let load = Load {
        clients: 64,
        in_flight: 40,
        duration: Duration::from_secs(10),
    };
    bank.measure("transfers", load)?;
    bank.audit()
}

pub fn through_each_sdk() -> Result<()> {
    let mut bank = Bank::open()?;
    for in_flight in [1, 256] {
        let load = Load {
            clients: 1,
            in_flight,
            duration: Duration::from_secs(2),
        };
        bank.measure(&format!("sdks/rust/{in_flight}_in_flight"), load)?;
    }
    bank.audit()?;
    let script = in_repository("sdks/typescript/build/bench-calls.js");
    let token = bank.world.cluster.player_token("typescript");
    let mut node = Command::new("node");
    node.arg(script).arg(bank.world.primary_url()).arg(token);
    ensure!(node.status()?.success(), "the TypeScript client failed");
    Ok(())
}

impl Bank {
    fn open() -> Result<Self> {
        let mut world = World::start()?;
        let firsts = (0..ACCOUNTS).step_by(ACCOUNTS_PER_CALL as usize);
        world.import(firsts.map(|first| OpenAccounts {
            first,
            count: ACCOUNTS_PER_CALL,
            balance: OPENING_BALANCE,
        }))?;
        let books = vec![OPENING_BALANCE; ACCOUNTS as usize];
        Ok(Bank { world, books })
    }

    fn measure(&mut self, name: &str, load: Load) -> Result<()> {
        let players =
            (0..load.clients).map(|number| self.world.player(&format!("teller {number}")));
        let (players, started) = (Vec::from_iter(players), Instant::now());
        let tellers: Result<Vec<_>> = std::thread::scope(|scope| {
            let threads = (0..)
                .zip(players.chunks(CLIENTS_PER_THREAD))
                .map(|(seed, players)| {
                    scope.spawn(move || Teller::new(seed, started).run(players, load))
                });
            let threads = Vec::from_iter(threads).into_iter();
            threads
                .map(|thread| thread.join().expect("a client failed"))
                .collect()
        });
        let mut times = Vec::new();
        for teller in tellers? {
            times.extend(teller.times);
            for (balance, moved) in self.books.iter_mut().zip(teller.moved) {
                *balance += moved;
            }
        }
        report(
            name,
            times.len() as f64 / load.duration.as_secs_f64(),
            "calls/s",
        );
        report_percentiles(name, times);
        Ok(())
    }

    fn audit(&mut self) -> Result<()> {
        self.world.cluster.wait_until_agreed()?;
        let rows = connect(self.world.player("auditor"))?.query("SELECT * FROM account")?;
        let mut accounts = rows.decode::<Account>()?;
        accounts.sort_unstable_by_key(|account| account.id);
        let balances = accounts.iter().map(|account| &account.balance);
        ensure!(
            balances.eq(&self.books),
            "the balances differ from the clients' books"
        );
        Ok(())
    }
}

impl Teller {
    fn new(seed: u64, started: Instant) -> Self {
        Teller {
            rng: Rng::with_seed(seed),
            started,
            moved: vec![0; ACCOUNTS as usize],
            times: Vec::new(),
        }
    }

    fn run(mut self, players: &[Config], load: Load) -> Result<Self> {
        let mut pool = Pool::new()?;
        for config in players {
            let mut client = Client::new(config.clone());
            (0..load.in_flight).for_each(|_| self.transfer(&mut client, Duration::ZERO));
            pool.add(client, SocketOptions::default())?;
        }
        let measured = WARM_UP..WARM_UP + load.duration;
        while pool.ids().any(|id| pool.client(id).pending_calls() > 0) {
            pool.poll(Duration::from_millis(100), |_, client, event| {
                check(&event);
                let Event::Finished(finished) = event else {
                    return;
                };
                let now = self.started.elapsed();
                if measured.contains(&now) {
                    self.times.push(now - Duration::from_nanos(finished.label));
                }
                if now < measured.end {
                    self.transfer(client, now);
                }
            })?;
        }
        Ok(self)
    }

    /// The call's label is the time at which it was made.
    fn transfer(&mut self, client: &mut Client, now: Duration) {
        let from = self.rng.u32(..ACCOUNTS);
        let to = (from + self.rng.u32(1..ACCOUNTS)) % ACCOUNTS;
        let amount = self.rng.i64(1..=AMOUNT_MAX);
        self.moved[from as usize] -= amount;
        self.moved[to as usize] += amount;
        let sent = client.call_labelled(&Transfer { from, to, amount }, now.as_nanos() as u64);
        sent.expect("the client has room for the call");
    }
}
