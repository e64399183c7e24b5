//! What a node must turn away, with a reason.

use super::Session;
use crate::client::inbound::{Found, Message};
use crate::client::outbound::{self, Hello};
use crate::client::wire::Writer;
use crate::load::{Load, Mix};
use crate::record::{Outcome, Table, View};
use crate::target::{Target, eventually, identity, unix_seconds};
use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use serde_json::json;
use std::thread;
use std::time::Instant;

pub const MESSAGE_BYTES_MAX: usize = 256 << 10;
const QUERY_BYTES_MAX: usize = 8 << 10;

pub fn tokens(target: &Target) -> Result<()> {
    let with = |claim: &str, value| {
        let mut claims = Target::claims("prober");
        claims[claim] = value;
        target.sign(&claims)
    };
    let good = target.token("prober");
    let (signed, _) = good.rsplit_once('.').context("a token has three parts")?;
    let tokens = [
        ("no token, where guests are off", String::new()),
        ("garbage", "garbage".into()),
        ("no signature", format!("{signed}.")),
        ("a wrong signature", format!("{signed}.{}", "A".repeat(43))),
        ("expired", with("exp", json!(unix_seconds() - 60))),
        ("not valid yet", with("nbf", json!(unix_seconds() + 3600))),
        ("another audience", with("aud", json!("other"))),
        (
            "an administrator's issuer under the players' key",
            with("iss", json!("worldkeep:admin")),
        ),
    ];
    for (what, token) in tokens {
        Session::expect_close(target, Hello::new(&token).encode(), "Unauthenticated")
            .context(what)?;
    }
    Ok(())
}

pub fn messages(target: &Target) -> Result<()> {
    let hello = Hello::new(&target.token("prober"));
    Session::expect_close(
        target,
        Hello {
            version: 3,
            ..hello.clone()
        }
        .encode(),
        "UnsupportedVersion: 2",
    )?;
    Session::expect_close(target, outbound::acknowledge(0), "Malformed").context("no Hello")?;
    let malformed = [
        ("a second Hello", hello.encode()),
        ("an unknown action", vec![5, 1, 1, 0, 0, 99]),
        ("a padded varint", vec![3, 2, 0x80, 0]),
        ("half a message", vec![6, 1, 1]),
        ("a length that is too short", vec![1, 2, 0]),
        (
            "a length that lies",
            outbound::sized(Writer::default().numbers(&[1, 1, 0, 0, 0, 0, u64::MAX])),
        ),
        (
            "a message's length that lies",
            Writer::default().numbers(&[u64::MAX, 2, 0]).0,
        ),
        ("a gap in the sequence", outbound::cancel(2, 0)),
        (
            "a refusal that is not a cancellation",
            vec![6, 1, 1, 0, 0, 1, 0],
        ),
    ];
    for (what, message) in malformed {
        Session::open(target, "prober")?
            .gets_closed_by(message, "Malformed")
            .context(what)?;
    }

    let mut session = Session::open(target, "prober")?;
    let largest = outbound::call(1, 0, 0, &vec![0; MESSAGE_BYTES_MAX - 12]);
    assert_eq!(largest.len(), MESSAGE_BYTES_MAX);
    session.send(outbound::sized(Writer::default().numbers(&[99, 1])));
    session.send(largest);
    session
        .outcome()
        .context("an unknown message, and one of the largest size")?;
    session.gets_closed_by(
        vec![0; MESSAGE_BYTES_MAX + 1],
        &format!("TooLarge: {MESSAGE_BYTES_MAX}"),
    )
}

/// Any answer will do. The nodes must live, and the other clients' record must be clean.
pub fn mangled(target: &Target, rng: &mut Rng) -> Result<()> {
    let queries = [View::Near(3).sql(), View::Whole(Table::Note).sql()];
    let hello = Hello {
        queries: queries.to_vec(),
        ..Session::open(target, "mangler")?.hello_again()
    };
    let samples = [
        hello.encode(),
        outbound::change(4, &queries),
        outbound::query(&queries[0]),
        outbound::lookup(1, 1),
        outbound::acknowledge(5),
    ];
    for _ in 0..200 {
        let kind = rng.usize(..samples.len());
        let mut message = samples[kind].clone();
        for _ in 0..rng.u32(1..4) {
            let at = rng.usize(1..message.len());
            message[at] = if rng.bool() {
                rng.u8(..)
            } else {
                rng.u8(b' '..b'~')
            };
        }
        let mut session = if kind == 0 {
            Session::connect(target)?
        } else {
            Session::open(target, "mangler")?
        };
        session.send(message);
    }
    Ok(())
}

pub fn streams(target: &Target) -> Result<()> {
    let mut owner = Session::open(target, "owner")?;
    owner.send(
        (1..=256)
            .flat_map(|sequence| outbound::cancel(sequence, 0))
            .collect(),
    );
    for _ in 1..=256 {
        ensure!(
            owner.outcome()? == Outcome::Refused("cancelled".into()),
            "a cancellation was not one"
        );
    }

    let mut thief = Session::open(target, "thief")?;
    thief.send(outbound::lookup(owner.stream(), 1));
    let answer = thief.message()?;
    ensure!(
        matches!(
            answer,
            Message::Found {
                found: Found::Gone,
                ..
            }
        ),
        "another's outcome: {answer:?}"
    );
    let stolen = Hello {
        token: target.token("thief"),
        ..owner.hello_again()
    };
    Session::expect_close(target, stolen.encode(), "StreamGone").context("another's stream")?;

    let (mut invented, mut elsewhere) = (owner.hello_again(), owner.hello_again());
    invented.resume.as_mut().context("no stream")?.stream += 1 << 40;
    Session::expect_close(target, invented.encode(), "StreamGone")
        .context("a stream that was never issued")?;
    elsewhere.resume.as_mut().context("no stream")?.world[0] ^= 1;
    Session::expect_close(target, elsewhere.encode(), "OtherWorld")?;

    let successor = Session::greet(target, &owner.hello_again())?;
    owner.gets_closed_by(Vec::new(), "Superseded")?;
    successor
        .gets_closed_by(outbound::cancel(257, 0), "Malformed")
        .context("257 requests in flight")
}

pub fn queries(target: &Target, player: &str) -> Result<()> {
    let padded = |bytes: usize| format!("{:bytes$}", View::Zone(0).sql());
    let mut session = Session::open(target, player)?;
    let visible = |table: &&str| session.schema.tables.iter().any(|name| name == table);
    ensure!(
        !["entry", "scratch"].iter().any(visible),
        "a player's schema names private tables"
    );
    let refused = [
        "SELECT * FROM entry".into(),
        "SELECT * FROM account WHERE id IN (SELECT nonce FROM entry WHERE number = 1)".into(),
        "SELECT * FROM nowhere".into(),
        "SELECT * FROM account WHERE id = :unbound".into(),
        "DELETE FROM account".into(),
        format!(
            "SELECT * FROM account WHERE {}id = 1{}",
            "(".repeat(4000),
            ")".repeat(4000)
        ),
        padded(QUERY_BYTES_MAX + 1),
    ];
    for sql in refused {
        for message in [
            outbound::query(&sql),
            outbound::change(0, std::slice::from_ref(&sql)),
        ] {
            session.send(message);
            let answer = session.message()?;
            ensure!(
                matches!(&answer, Message::QueryRefused(why) if !why.ends_with(": ")),
                "{sql:.80}: {answer:?}"
            );
        }
    }
    session.send(outbound::query(&padded(QUERY_BYTES_MAX)));
    ensure!(
        matches!(session.message()?, Message::Rows { .. }),
        "a query of the largest size was refused"
    );

    let with_queries = |count| Hello {
        queries: (0..count).map(|zone| View::Zone(zone).sql()).collect(),
        ..Hello::new(&target.token(player))
    };
    Session::greet(target, &with_queries(512)).context("512 queries")?;
    Session::expect_close(target, with_queries(513).encode(), "BadQuery: TooLarge")
        .context("513 queries")
}

/// The node lets go of a client that reads nothing, and the others are not held up.
pub fn lagging(target: &Target, load: &Load) -> Result<()> {
    let evictions = || {
        (0..target.nodes.len())
            .map(|node| Ok(target.status(node)?["evictions"].as_u64().unwrap_or(0)))
            .sum::<Result<u64>>()
    };
    let before = evictions()?;
    load.set_mix(Mix::Fill);
    eventually("the slow readers on both carriers are disconnected", || {
        (evictions()? >= before + 2)
            .then_some(())
            .context("it is not")
    })?;
    load.set_mix(Mix::Play);
    Ok(())
}

/// Both periods are 10 s. Only their lower bounds are checked, which a busy machine cannot break.
pub fn grace_periods(target: &Target) -> Result<()> {
    let is_online = || {
        let seats = target
            .admin()
            .view(&target.nodes[0], View::Whole(Table::Seat))?;
        anyhow::Ok(seats.rows.iter().any(|seat| seat[0] == identity("visitor")))
    };
    let start = Instant::now();
    let mute = Session::connect(target)?;
    let muted = thread::spawn(move || {
        mute.gets_closed_by(Vec::new(), "Silent")
            .map(|()| start.elapsed())
    });
    let visitor = Session::greet(
        target,
        &Hello {
            presence: true,
            ..Hello::new(&target.token("visitor"))
        },
    )?;
    ensure!(
        is_online()?,
        "the connect hook had not run by the first snapshot"
    );
    drop(visitor);
    eventually("the visitor's session ends", || {
        (!is_online()?).then_some(()).context("it lasts")
    })?;
    let periods = [start.elapsed(), muted.join().expect("it does not panic")?];
    ensure!(
        periods.iter().all(|period| period.as_secs_f64() > 9.5),
        "they ended after {periods:?}"
    );
    Ok(())
}
