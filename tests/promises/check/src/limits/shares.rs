//! What one identity may take of a node and of the world, and that it takes nothing from others.
//!
//! Waits are checked only for their order, since the machine may be busy.

use super::{Session, long_calls};
use crate::client::http::Http;
use crate::client::inbound::Message;
use crate::client::outbound::{self, Hello};
use crate::client::wire::Writer;
use crate::cluster::EDGE;
use crate::faults::{Fault, Stage};
use crate::record::{Outcome, View};
use crate::target::{STUCK, Target, eventually};
use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

pub const PROBES: &[Fault] = &[
    ("a player subscribes on many connections", subscribers),
    ("a player logs in again and again", logins),
    ("a player's reads at their limits", large_reads),
    ("a player reads without a pause", endless_reads),
    ("a player's subscription is costly", costly_subscription),
    ("a player makes long calls", long_calls::reserve),
    ("a player hoards streams", streams),
];

const SUBSCRIBERS_MAX: usize = 16;
const LOGINS_AT_ONCE: f64 = 1024.0;
const LOGINS_PER_SECOND: f64 = 200.0;
const STREAMS_MAX: u64 = 62_500;
const ROWS_HELD_MAX: u64 = 300_000;
const GRAINS: u64 = 401_000;

/// Shares outlast connections, so each probe needs a player that has used none.
fn new_player(stage: &mut Stage) -> String {
    let name = format!("sharer-{}", stage.rng.u64(..));
    stage.cluster.target.token(&name)
}

fn watching(token: &str, sql: &str) -> Hello {
    Hello {
        queries: vec![sql.into()],
        ..Hello::new(token)
    }
}

fn expect_turned_away(target: &Target, hello: &Hello, expected: &str) -> Result<()> {
    match Session::try_greet(target, hello)? {
        Err(reason) if reason.starts_with(expected) => Ok(()),
        Err(reason) => bail!("expected {expected}, got {reason}"),
        Ok(_) => bail!("expected {expected}, but it was let in"),
    }
}

fn in_parallel(threads: usize, work: impl Fn(usize) -> Result<()> + Sync) -> Result<()> {
    thread::scope(|scope| {
        let work = &work;
        let workers = Vec::from_iter((0..threads).map(|number| scope.spawn(move || work(number))));
        workers
            .into_iter()
            .try_for_each(|worker| worker.join().expect("it does not panic"))
    })
}

fn subscribers(stage: &mut Stage) -> Result<()> {
    let (player, other) = (new_player(stage), new_player(stage));
    let (target, sql) = (&stage.cluster.target, View::Zone(0).sql());
    let open = |token: &str, count| {
        (0..count)
            .map(|_| Session::greet(target, &watching(token, &sql)))
            .collect::<Result<Vec<_>>>()
    };
    let mut held = open(&player, SUBSCRIBERS_MAX)?;
    expect_turned_away(target, &watching(&player, &sql), "OverLimit")?;
    let mut plain = Session::greet(target, &Hello::new(&player))?;
    plain.send(outbound::change(0, std::slice::from_ref(&sql)));
    let answer = plain.message()?;
    ensure!(
        matches!(&answer, Message::QueryRefused(why) if why.starts_with("TooLarge")),
        "a subscription on one more connection: {answer:?}"
    );
    open(&other, 1).context("another player")?;
    open(&target.admin_token, SUBSCRIBERS_MAX + 1).context("an administrator")?;
    Session::greet(&target.through(EDGE), &watching(&player, &sql)).context("another node")?;
    held.iter_mut()
        .try_for_each(|session| session.commit().map(drop))?;
    held.pop();
    eventually("a closed connection frees its place", || open(&player, 1)).map(drop)
}

fn logins(stage: &mut Stage) -> Result<()> {
    let (player, other) = (new_player(stage), new_player(stage));
    let target = &stage.cluster.target;
    let (admitted, refused, start) = (AtomicU64::new(0), AtomicBool::new(false), Instant::now());
    in_parallel(32, |_| {
        while !refused.load(SeqCst) {
            match Session::try_greet(target, &Hello::new(&player))? {
                Ok(_) => {
                    let count = admitted.fetch_add(1, SeqCst) + 1;
                    let time = start.elapsed();
                    let allowed = LOGINS_AT_ONCE + LOGINS_PER_SECOND * time.as_secs_f64();
                    ensure!(
                        count as f64 <= allowed && time < STUCK,
                        "{count} logins in {time:?}"
                    );
                }
                Err(reason) => {
                    refused.store(true, SeqCst);
                    ensure!(reason.starts_with("OverLimit"), "{reason}");
                    Session::greet(target, &Hello::new(&other)).context("another player")?;
                }
            }
        }
        Ok(())
    })?;
    let admitted = admitted.into_inner();
    ensure!(
        admitted as f64 >= LOGINS_AT_ONCE,
        "only {admitted} logins were let in"
    );
    eventually("the player is let in again", || {
        Session::greet(target, &Hello::new(&player)).map(drop)
    })
}

fn sow(admin: &mut Session, first: u64, count: u64, weight: u64) -> Result<()> {
    let arguments = Writer::default().numbers(&[first, count, weight]);
    let outcome = admin.call(admin.schema.calls["sow"], &arguments.0)?;
    ensure!(matches!(outcome, Outcome::Committed { .. }), "{outcome:?}");
    Ok(())
}

/// Gives an administrator's session, once the first node has all the grains.
fn field(target: &Target) -> Result<Session> {
    const AT_ONCE: u64 = 250;
    let mut admin = Session::greet(target, &Hello::new(&target.admin_token))?;
    let last = format!("SELECT * FROM grain WHERE id = {}", GRAINS - 1);
    if target.admin().query(&target.nodes[0], &last)?["rows"] == json!([]) {
        for first in (0..GRAINS).step_by(AT_ONCE as usize) {
            sow(&mut admin, first, AT_ONCE, 1)?;
        }
    }
    Ok(admin)
}

/// Reads this many rows, at 50 ns each, and finds none.
fn scan(rows: u64) -> String {
    format!("SELECT * FROM grain WHERE id < {rows} AND weight = 7")
}

fn ask(session: &mut Session, sql: &str) -> Result<()> {
    session.send(outbound::query(sql));
    match session.message()? {
        Message::Rows { .. } => Ok(()),
        other => bail!("{sql}: {other:?}"),
    }
}

fn large_reads(stage: &mut Stage) -> Result<()> {
    let [reader, c, d] = [(); 3].map(|()| new_player(stage));
    let target = &stage.cluster.target;
    field(target)?;
    let mut session = Session::greet(target, &Hello::new(&reader))?;
    ask(&mut session, &scan(GRAINS)).context("a read of very many rows")?;
    let first = |rows| format!("SELECT * FROM grain WHERE id < {rows}");
    Session::greet(target, &watching(&c, &first(ROWS_HELD_MAX)))
        .context("as many rows as a player may hold")?;
    expect_turned_away(
        target,
        &watching(&d, &first(ROWS_HELD_MAX + 1)),
        "BadQuery: TooLarge",
    )
}

fn endless_reads(stage: &mut Stage) -> Result<()> {
    let (player, other) = (new_player(stage), new_player(stage));
    let target = &stage.cluster.target;
    field(target)?;
    let (answered, is_over) = (AtomicU64::new(0), AtomicBool::new(false));
    let flood = |_| {
        let mut session = Session::greet(target, &Hello::new(&player))?;
        while !is_over.load(SeqCst) {
            ask(&mut session, &scan(GRAINS))?;
            answered.fetch_add(1, SeqCst);
        }
        Ok(())
    };
    let read_beside = || {
        let mut session = Session::greet(target, &Hello::new(&other))?;
        eventually("the flood is answered", || {
            (answered.load(SeqCst) > 0)
                .then_some(())
                .context("it has no answer")
        })?;
        ask(&mut session, &scan(100_000))?;
        Session::greet(target, &watching(&other, &scan(100_000)))?;
        session.commit().map(drop)
    };
    thread::scope(|scope| {
        let flooding = scope.spawn(|| in_parallel(16, flood));
        let served = read_beside().context("another player");
        is_over.store(true, SeqCst);
        served.and(flooding.join().expect("it does not panic"))
    })
}

fn costly_subscription(stage: &mut Stage) -> Result<()> {
    const WIDE: &str = "SELECT g.* FROM grain g JOIN grain one ON g.weight = one.weight + 7 \
        WHERE one.id = 0 AND g.id < 15000";
    const ONE: &str = "SELECT * FROM grain WHERE id = 0";
    let (player, other) = (new_player(stage), new_player(stage));
    let target = &stage.cluster.target;
    let mut admin = field(target)?;
    let mut costly = Session::greet(target, &watching(&player, WIDE))?;
    let mut bystander = Session::greet(target, &watching(&other, ONE))?;
    // Each time that the first grain changes, all must be read again.
    let sow = admin.schema.calls["sow"];
    let toggles = (admin.sequence + 1..).take(200).flat_map(|sequence| {
        let arguments = Writer::default().numbers(&[0, 1, sequence % 2 * 2]);
        outbound::call(sequence, admin.sequence, sow, &arguments.0)
    });
    admin.send(toggles.collect());
    (0..200).try_for_each(|_| admin.outcome().map(drop))?;
    bystander.commit().context("a bystander")?;
    costly.commit().context("the player itself")?;
    Session::greet(target, &watching(&player, ONE)).map(drop)
}

/// Takes streams on all nodes until the world refuses, and counts them.
fn hoard(target: &Target, token: &str) -> Result<u64> {
    let issued = AtomicU64::new(0);
    in_parallel(4 * target.nodes.len(), |number| {
        let node = &target.nodes[number % target.nodes.len()];
        let http = Http::keeping(1, token, STUCK);
        let mut issued_at = Instant::now();
        loop {
            let (status, answer) = http.post(node, "/v1/streams", "")?;
            if status == 200 {
                issued_at = Instant::now();
                let count = issued.fetch_add(1, SeqCst) + 1;
                ensure!(count <= STREAMS_MAX, "the player got {count} streams");
                continue;
            }
            ensure!(
                status == 429 && answer["code"] == "over_limit" && issued_at.elapsed() < STUCK,
                "{status} {answer}"
            );
            // The limit on logins has the same code.
            if answer["message"].to_string().contains("streams") {
                return Ok(());
            }
            sleep(Duration::from_millis(200));
        }
    })?;
    Ok(issued.into_inner())
}

fn streams(stage: &mut Stage) -> Result<()> {
    let (player, other) = (new_player(stage), new_player(stage));
    let target = stage.cluster.target.clone();
    let mut first = Session::greet(&target, &Hello::new(&player))?;
    let (offset, again) = (first.commit()?, first.hello_again());
    drop(first);
    let held = 1 + hoard(&target, &player)?;
    ensure!(held == STREAMS_MAX, "the player got {held} streams");

    stage.kill(stage.primary()?)?;
    stage.recover()?;
    ensure!(hoard(&target, &player)? == 0, "a failover reset the ration");
    let mut resumed = eventually("the first stream resumes", || {
        Session::greet(&target, &again)
    })?;
    let outcome = resumed.outcome()?;
    ensure!(
        outcome == Outcome::Committed { offset, value: 0 },
        "the first stream's outcome became {outcome:?}"
    );
    Session::greet(&target, &Hello::new(&other))?
        .commit()
        .map(drop)
}
