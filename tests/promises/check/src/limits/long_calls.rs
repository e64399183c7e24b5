//! A player's reserve for long calls, and that refusing them leaves the rest of its stream alone.

use super::Session;
use crate::client::outbound::{self, Hello};
use crate::client::wire::Writer;
use crate::cluster::EDGE;
use crate::faults::Stage;
use crate::record::Outcome;
use crate::target::{eventually, identity};
use anyhow::{Result, bail, ensure};
use std::time::{Duration, Instant};

/// Makes `fail` loop until its deadline.
const ENDLESS: [u8; 2] = [0, 5];
/// Two endless calls draw 36 ms from a reserve of 20, which fills by 2.5 ms a second.
const OVERDRAWN_FOR: Duration = Duration::from_millis(6400);
const CALLS_AT_ONCE: u64 = 200;

/// Whether an endless call ran. The only other thing that may happen to it is a refusal for budget.
fn ran(outcome: Outcome) -> Result<bool> {
    match outcome {
        Outcome::Failed(why) if why.contains("deadline") => Ok(true),
        Outcome::Refused(why) if why == "over_budget" => Ok(false),
        other => bail!("an endless call got {other:?}"),
    }
}

fn send(session: &mut Session, call: &str, arguments: &[u8]) {
    session.sequence += 1;
    let id = session.schema.calls[call];
    session.send(outbound::call(session.sequence, 0, id, arguments));
}

fn runs_endless(session: &mut Session) -> Result<bool> {
    session.send(outbound::acknowledge(session.sequence));
    send(session, "fail", &ENDLESS);
    ran(session.outcome()?)
}

/// Sends endless and brief calls without waiting. Gives each brief commit's offset and position.
fn overdraw(session: &mut Session) -> Result<Vec<(u64, u64)>> {
    let is_endless = |position: u64| position < 3 || position.is_multiple_of(10);
    let start = Instant::now();
    for position in 0..CALLS_AT_ONCE {
        if is_endless(position) {
            send(session, "fail", &ENDLESS);
        } else {
            // The journal records the length of the padding.
            let arguments = Writer::default().bytes("").number(0);
            let arguments = arguments.bytes(vec![0; position as usize]);
            send(session, "probe", &arguments.0);
        }
    }
    let mut commits = Vec::new();
    for position in 0..CALLS_AT_ONCE {
        match session.outcome()? {
            outcome if is_endless(position) => match (position, ran(outcome)?) {
                (0..2, false) => bail!("endless call {position} was refused on a full reserve"),
                (2.., true) if start.elapsed() < OVERDRAWN_FOR => {
                    bail!("endless call {position} ran on an overdrawn reserve")
                }
                _ => {}
            },
            Outcome::Committed { offset, .. } => commits.push((offset, position)),
            // A brief call that meets new memory is a long one, and bars those after it.
            Outcome::Refused(why) if why.starts_with("over") && !commits.is_empty() => {}
            other => bail!("brief call {position} got {other:?}"),
        }
    }
    Ok(commits)
}

pub fn reserve(stage: &mut Stage) -> Result<()> {
    let [name, other] = [(); 2].map(|()| format!("looper-{}", stage.rng.u64(..)));
    let target = &stage.cluster.target;
    let mut session = Session::open(target, &name)?;
    let mut elsewhere = Session::open(&target.through(EDGE), &name)?;
    let start = Instant::now();
    let commits = overdraw(&mut session)?;
    ensure!(
        !runs_endless(&mut elsewhere)? || start.elapsed() >= OVERDRAWN_FOR,
        "another node gave the player a new reserve"
    );
    ensure!(
        runs_endless(&mut Session::open(target, &other)?)?,
        "another player was refused"
    );
    let mut admin = Session::greet(target, &Hello::new(&target.admin_token))?;
    for _ in 0..3 {
        ensure!(runs_endless(&mut admin)?, "an administrator was refused");
    }
    eventually("the reserve has filled", || {
        match runs_endless(&mut session) {
            Ok(false) => bail!("it has not"),
            result => Ok(result),
        }
    })??;
    let time = start.elapsed();
    ensure!(time >= OVERDRAWN_FOR, "the reserve filled in {time:?}");

    let who = identity(&name);
    let journal = target.latest_journal()?;
    let own = journal.iter().filter(|entry| entry.who == who);
    let kept = Vec::from_iter(own.map(|entry| (entry.number, entry.arguments[0])));
    ensure!(
        kept == commits,
        "the player was told of {commits:?}, but the journal has {kept:?}"
    );
    Ok(())
}
