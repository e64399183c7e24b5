//! Calls ask for HTTP requests to a host that echoes them, alone and beside one that never answers.

use crate::figures::{report, report_percentiles};
use crate::world::{PATIENCE, World, check, connect};
use anyhow::{Result, ensure};
use std::net::TcpListener;
use std::time::Instant;
use worldkeep_bench_mailer::{Answer, Send};
use worldkeep_client::Connection;
use worldkeep_config::{OutgoingHost, SecretSource};

pub fn run() -> Result<()> {
    let (echo, dead) = (
        TcpListener::bind("127.0.0.1:0")?,
        TcpListener::bind("127.0.0.1:0")?,
    );
    let urls = [echo.local_addr()?, dead.local_addr()?].map(|it| format!("http://{it}"));
    let runtime = tokio::runtime::Runtime::new()?;
    echo.set_nonblocking(true)?;
    runtime.spawn(async {
        let routes = axum::Router::new().fallback(async |body: String| body);
        axum::serve(tokio::net::TcpListener::from_std(echo)?, routes).await
    });
    let secret = tempfile::NamedTempFile::new()?;
    std::fs::write(&secret, "a-key-for-the-benchmark")?;
    let hosts = urls.clone().map(|host| OutgoingHost {
        host,
        ca: None,
        secrets: [("KEY".into(), SecretSource::File(secret.path().into()))].into(),
    });
    let mut world = World::with_settings("benchmarks/mailer", move |config| {
        config.outgoing = hosts.to_vec();
    })?;
    let mut player = connect(world.player("ada").table::<Answer>())?;
    player.subscribe("SELECT * FROM answer")?;
    let [url, dead_url] = &urls;
    time(&mut player, "outgoing/small", url, (20_000, 100))?;
    time(&mut player, "outgoing/large", url, (2_000, 100_000))?;
    world.import((0..1000).map(|_| letters(dead_url, 0, 100, 100)))?;
    time(
        &mut player,
        "outgoing/beside_a_dead_host",
        url,
        (20_000, 100),
    )
}

fn letters(url: &str, first: u32, count: u32, bytes: u32) -> Send {
    let url = url.into();
    Send {
        url,
        first,
        count,
        bytes,
    }
}

/// First one at a time, from the call until its answer's row is in the cache. Then many at once.
fn time(player: &mut Connection, name: &str, url: &str, (count, bytes): (u32, u32)) -> Result<()> {
    let answered = |player: &Connection| player.cache().table::<Answer>().len() as u32;
    let mut exchange = |count: u32| {
        let (started, mut next) = (Instant::now(), answered(player));
        let end = next + count;
        while answered(player) < end {
            while next < end
                && player.client().pending_calls() < 100
                && next < answered(player) + 500
            {
                player.client_mut().call(&letters(url, next, 1, bytes))?;
                next += 1;
            }
            player.poll(PATIENCE, |_, event| check(&event))?;
        }
        Ok(started.elapsed())
    };
    let waits = (0..300).map(|_| exchange(1)).collect::<Result<_>>()?;
    report_percentiles(&format!("{name}/call_to_answer"), waits);
    report(
        name,
        f64::from(count) / exchange(count)?.as_secs_f64(),
        "requests/s",
    );
    let is_right = |it: &Answer| it.status == 200 && it.text == it.letter.to_string();
    let mut answers = player.cache().table::<Answer>().iter();
    ensure!(answers.all(is_right), "a letter got a wrong answer");
    Ok(())
}
