//! Copies in another region, on which no commit rests, and their promotion.

use super::{Fault, Stage, crashes, mayhem, operations};
use crate::client::http::number;
use crate::cluster::{COPIES, Cluster, EDGE, VOTERS};
use crate::limits::Session;
use crate::load::Load;
use crate::record::{Entry, Record};
use crate::run::check;
use crate::target::eventually;
use anyhow::{Context, Result, ensure};
use fastrand::Rng;

/// More than any one load uses.
const NONCES: u64 = 1 << 30;

pub const FAULTS: &[Fault] = &[
    ("all copies are killed, and one loses its disk", |stage| {
        COPIES.into_iter().try_for_each(|copy| stage.kill(copy))?;
        stage.cluster.nodes[stage.rng.usize(COPIES)].wipe()?;
        stage.load.await_progress()
    }),
    ("only the primary and the copies are left", |stage| {
        let [_, first, second] = stage.cluster.roles()?;
        stage.kill(first)?;
        stage.kill(second)?;
        stage.outage("only one voter ran beside the copies", 1000..2000);
        Ok(())
    }),
    ("the primary reaches only the copies", |stage| {
        let [primary, first, second] = stage.cluster.roles()?;
        for other in [first, second, EDGE] {
            stage.cluster.network.cut(primary, other);
            stage.cluster.network.cut(other, primary);
        }
        stage.wait(500..1500);
        stage.load.await_progress()
    }),
    ("overlapping faults", mayhem::overlap),
];

/// The voters' region is lost under load. The promoted world must have just the history up to the
/// offset that was named, and keep every promise to new clients.
pub fn promote(cluster: Cluster, _: &Record, mut rng: Rng) -> Result<()> {
    let old_client = Session::open(&cluster.target, "survivor")?.hello_again();
    let load = Load::start_after(NONCES, &cluster.target, false, &mut rng);
    let mut stage = Stage::new(cluster, load, rng);
    stage.recover()?;
    let (served, old_journal) = lose_the_region(&mut stage)?;
    let Stage {
        mut cluster,
        load,
        mut rng,
        ..
    } = stage;
    drop(load);

    let offset = promote_the_copies(&cluster)?;
    ensure!(
        offset >= served,
        "a copy had served offset {served}, but {offset} was promoted"
    );
    cluster.network.heal();
    cluster.nodes[EDGE].await_exit()?;
    let mut old_voters = cluster.seat_the_copies()?;
    for voter in &mut old_voters {
        voter.start()?;
    }
    for voter in &mut old_voters {
        voter.await_exit().context("an old voter came back")?;
    }
    cluster.mend()?;
    cluster.await_serving()?;
    Session::expect_close(&cluster.target, old_client.encode(), "OtherWorld")?;

    let load = Load::start_after(2 * NONCES, &cluster.target, false, &mut rng);
    let mut stage = Stage::new(cluster, load, rng);
    stage.recover()?;
    let faults: [fn(&mut Stage) -> Result<()>; 3] = [
        |stage| crashes::play_without(stage, stage.primary()?),
        operations::restart_in_turn,
        crashes::blackout,
    ];
    for fault in faults {
        fault(&mut stage).and_then(|()| stage.recover())?;
    }
    let (cluster, record, _) = stage.finish()?;
    ensure!(
        record.journal.get(..offset) == Some(&old_journal[..offset]),
        "the promoted history differs"
    );
    let is_old_call =
        |entry: &&Entry| (1..=2 * NONCES).contains(&entry.nonce) && entry.action != "ring";
    let leaked = record.journal[offset..].iter().find(is_old_call);
    ensure!(
        leaked.is_none(),
        "{leaked:?} was promoted, though it came after offset {offset}"
    );
    check("copies, once promoted", &record, &cluster.directory)
}

/// Gives the highest offset that a copy served, and all that the old world committed.
fn lose_the_region(stage: &mut Stage) -> Result<(usize, Vec<Entry>)> {
    // A copy that hears the voters must refuse.
    ensure!(
        promotion_options(&stage.cluster).is_err(),
        "a live world could be promoted"
    );
    let (mut copies, mut served) = (Vec::from_iter(COPIES), 0);
    stage.rng.shuffle(&mut copies);
    for copy in copies {
        stage.wait(0..300);
        served = served.max(number(&stage.cluster.target.status(copy)?["offset"])?);
        for node in 0..=EDGE {
            stage.cluster.network.cut(copy, node);
            stage.cluster.network.cut(node, copy);
        }
    }
    stage.wait(200..600);
    let journal = eventually("the journal is read", || {
        stage.cluster.target.latest_journal()
    })?;
    stage.cut_power(&Vec::from_iter(VOTERS))?;
    Ok((served as usize, journal))
}

fn promote_the_copies(cluster: &Cluster) -> Result<usize> {
    let options = eventually("a promotion is offered", || promotion_options(cluster))?;
    let options = Vec::from_iter(options.split_whitespace());
    cluster.target.cli(&[&["promote"], &options[..]].concat())?;
    let offset = options
        .iter()
        .skip_while(|&&word| word != "--offset")
        .nth(1);
    Ok(offset.context("no offset was named")?.parse()?)
}

fn promotion_options(cluster: &Cluster) -> Result<String> {
    let error = cluster.target.cli(&["promote"]).err();
    let said = error.context("it promoted without consent")?.to_string();
    let (_, options) = said.split_once("To go ahead, add").context(said.clone())?;
    Ok(options.into())
}
