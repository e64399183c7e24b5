//! Long reads, a feed of changes and limited tokens through failovers, and a surge of calls.

use super::{Fault, Stage};
use crate::client::http::number;
use crate::client::outbound::Hello;
use crate::client::wire::Writer;
use crate::cluster::EDGE;
use crate::limits::session::Session;
use crate::load::feed::Follower;
use crate::load::readers::{read_grains, sum_grains, try_changes};
use crate::load::{GRAINS, Mix};
use crate::record::{Outcome, Source, Watched};
use crate::target::{Target, eventually};
use anyhow::{Result, ensure};
use fastrand::Rng;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::{self, sleep};
use std::time::Duration;

pub const FAULTS: &[Fault] = &[
    ("voters fail during long reads and a feed of changes", reads),
    ("the primary dies while calls are limited", surge),
];

fn sow(target: &Target) -> Result<()> {
    const AT_ONCE: u64 = 500;
    let mut admin = Session::greet(target, &Hello::new(&target.admin_token))?;
    for batch in 0..GRAINS / AT_ONCE {
        let arguments = Writer::default().numbers(&[batch * AT_ONCE, AT_ONCE, batch % 10]);
        let outcome = admin.call(admin.schema.calls["sow"], &arguments.0)?;
        ensure!(matches!(outcome, Outcome::Committed { .. }), "{outcome:?}");
    }
    let last = format!("SELECT * FROM grain WHERE id = {}", GRAINS - 1);
    eventually("every node has the grains", || {
        target.nodes.iter().try_for_each(|node| {
            ensure!(target.admin().query(node, &last)?["rows"][0].is_object());
            Ok(())
        })
    })
}

fn reads(stage: &mut Stage) -> Result<()> {
    let target = stage.cluster.target.clone();
    sow(&target)?;
    let token = |kind| anyhow::Ok(target.cli(&["token", "staff", kind])?.trim().to_owned());
    let (reading, metrics) = (token("--read")?, token("--metrics")?);
    let (watched, is_over) = (
        Mutex::new(std::mem::take(&mut stage.watched)),
        AtomicBool::new(false),
    );
    let repeat = |mut rng: Rng, visit: &dyn Fn(&Target, &mut Rng) -> Result<()>| {
        while !is_over.load(SeqCst) {
            visit(&target.through(rng.usize(..=EDGE)), &mut rng)?;
            sleep(Duration::from_millis(50));
        }
        anyhow::Ok(())
    };
    let player = |node: &Target, rng: &mut Rng| {
        let reads = read_grains(node, rng)?;
        watched.lock().unwrap().reads.extend(reads);
        Ok(())
    };
    let staff = |node: &Target, rng: &mut Rng| {
        let summary = sum_grains(node, &reading, rng)?;
        let attempts = try_changes(node, if rng.bool() { &reading } else { &metrics });
        let mut watched = watched.lock().unwrap();
        watched.reads.extend(summary);
        watched.attempts.extend(attempts);
        Ok(())
    };
    stage.load.set_mix(Mix::Churn);
    let [one, two, three] = [(); 3].map(|()| stage.rng.fork());
    thread::scope(|scope| {
        let readers = [
            scope.spawn(|| repeat(one, &player)),
            scope.spawn(|| repeat(two, &player)),
            scope.spawn(|| repeat(three, &staff)),
        ];
        let has_stopped = || readers.iter().any(|reader| reader.is_finished());
        let failed = fail_over(stage, &watched, &has_stopped);
        is_over.store(true, SeqCst);
        (readers.into_iter())
            .try_for_each(|reader| reader.join().expect("a reader does not panic"))?;
        failed
    })?;
    stage.load.set_mix(Mix::Play);
    stage.watched = watched.into_inner()?;
    Ok(())
}

fn fail_over(
    stage: &mut Stage,
    watched: &Mutex<Watched>,
    has_stopped: &dyn Fn() -> bool,
) -> Result<()> {
    let recover_and_read = |stage: &mut Stage| {
        stage.recover()?;
        let before = watched.lock().unwrap().reads.len();
        eventually("each kind of read is made", || {
            let reads = &watched.lock().unwrap().reads[before..];
            let count = |source| reads.iter().filter(|read| read.source == source).count();
            ensure!(has_stopped() || count(Source::Answer).min(count(Source::Summary)) >= 3);
            Ok(())
        })
    };
    let mut follower = Follower::start(&stage.cluster)?;
    recover_and_read(stage)?;
    stage.kill(stage.primary()?)?;
    stage.wait(300..800);
    recover_and_read(stage)?;
    stage.cluster.isolate(stage.primary()?);
    stage.wait(300..800);
    follower = follower.restart(&stage.cluster)?;
    stage.wait(500..1000);
    recover_and_read(stage)?;
    stage.cut_power(&[0, 1, 2])?;
    recover_and_read(stage)?;
    let due = number(&stage.cluster.target.status(stage.primary()?)?["offset"])?;
    let feed = follower.finish(due)?;
    watched.lock().unwrap().feeds.push(feed);
    Ok(())
}

fn surge(stage: &mut Stage) -> Result<()> {
    let (primary, before) = (stage.primary()?, stage.load.refusals());
    stage.load.set_mix(Mix::Flood);
    eventually("calls are refused and limited", || {
        ensure!(stage.load.refusals() > before + 100 && !stage.load.call_limits().is_empty());
        Ok(())
    })?;
    stage.kill(primary)?;
    stage.wait(1000..2000);
    stage.load.set_mix(Mix::Play);
    stage.recover()?;
    eventually("all limits are lifted", || {
        let limits = stage.load.call_limits();
        ensure!(limits.is_empty(), "{limits:?}");
        Ok(())
    })
}
