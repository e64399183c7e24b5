//! Calls and publishes that must fail alone.

use super::Session;
use crate::client::outbound::{self, Hello};
use crate::client::wire::Writer;
use crate::record::Outcome;
use crate::target::{Target, bundled, run};
use anyhow::{Result, ensure};

const KIB: u64 = 1 << 10;

fn probe(session: &mut Session, resource: &str, amount: u64, padding: u64) -> Result<Outcome> {
    let arguments = Writer::default()
        .bytes(resource)
        .number(amount)
        .bytes(vec![0; padding as usize]);
    session.call(session.schema.calls["probe"], &arguments.0)
}

fn expect_refusal(outcome: Outcome, reason: &str) -> Result<()> {
    ensure!(
        outcome == Outcome::Refused(reason.into()),
        "expected {reason}, got {outcome:?}"
    );
    Ok(())
}

pub fn limits(target: &Target) -> Result<()> {
    let mut session = Session::open(target, "prober")?;
    // The first amount encodes to exactly the limit, where that can be worked out from outside.
    let bounds = [
        ("tag", 15, 16),
        ("result", 16 * KIB - 2, 16 * KIB - 1),
        ("row", 64 * KIB - 4, 64 * KIB - 3),
        ("transaction", 255 * KIB, 256 * KIB + 8),
        ("memory", 56 * KIB * KIB, 64 * KIB * KIB),
    ];
    for (resource, within, past) in bounds {
        let outcome = probe(&mut session, resource, past, 0)?;
        ensure!(
            matches!(outcome, Outcome::Failed(_)),
            "{resource} of {past}: {outcome:?}"
        );
        let outcome = probe(&mut session, resource, within, 0)?;
        ensure!(
            matches!(outcome, Outcome::Committed { .. }),
            "{resource} of {within}: {outcome:?}"
        );
    }
    for (resource, amount, padding) in [("log", 150, 0), ("", 0, 64 * KIB - 5)] {
        let outcome = probe(&mut session, resource, amount, padding)?;
        ensure!(
            matches!(outcome, Outcome::Committed { .. }),
            "{resource} with {padding} bytes: {outcome:?}"
        );
    }
    expect_refusal(probe(&mut session, "", 0, 64 * KIB - 4)?, "too_large")?;
    let endless = session.call(session.schema.calls["fail"], &[0, 5])?;
    ensure!(
        matches!(endless, Outcome::Failed(_)),
        "an endless loop: {endless:?}"
    );
    Ok(())
}

pub fn refusals(target: &Target) -> Result<()> {
    let mut admin = Session::greet(target, &Hello::new(&target.admin_token))?;
    let ids = admin.schema.calls.clone();
    expect_refusal(admin.call(ids["ring"], &[1])?, "forbidden")?;
    let mut player = Session::open(target, "prober")?;
    let calls: [(u64, &[u8], &str); 6] = [
        (ids["ring"], &[1], "forbidden"),
        (ids["veto"], &[1], "forbidden"),
        (99_999, &[], "unknown_call"),
        (ids["swap"], &[1], "bad_arguments"),
        (ids["swap"], &[1, 1, 1], "bad_arguments"),
        (ids["probe"], &[1, 0xff, 0, 0], "bad_arguments"),
    ];
    for (id, arguments, reason) in calls {
        expect_refusal(player.call(id, arguments)?, reason)?;
    }
    player.send(outbound::publish(player.sequence + 1, b"\0asm"));
    expect_refusal(player.outcome()?, "forbidden")
}

/// The journal and every cache would show any part that took effect.
pub fn publishes(target: &Target) -> Result<()> {
    let mut admin = Session::greet(target, &Hello::new(&target.admin_token))?;
    let module = std::fs::read(bundled("next.wasm"))?;
    for (sequence, bad) in (1..).zip([&b""[..], b"\0asm\x01\0\0\0", &module[..module.len() / 100]])
    {
        admin.send(outbound::publish(sequence, bad));
        expect_refusal(admin.outcome()?, "bad_module")?;
    }
    let publish = |options: &[&str], module| {
        run(target
            .command(&["publish"])
            .args(options)
            .arg(bundled(module)))
    };
    let has_levels = || {
        anyhow::Ok(
            target
                .cli(&["query", "SELECT * FROM account"])?
                .contains("level"),
        )
    };
    target.publish("first.wasm")?;
    publish(&["--dry-run"], "next.wasm")?;
    target.cli(&["call", "veto", "[true]"])?;
    ensure!(
        publish(&[], "next.wasm").is_err(),
        "a publish passed although its hook failed"
    );
    target.cli(&["call", "veto", "[false]"])?;
    ensure!(
        !has_levels()?,
        "a dry run or a failed publish changed the schema"
    );
    publish(&[], "next.wasm")?;
    ensure!(
        publish(&[], "first.wasm").is_err() && has_levels()?,
        "a column was dropped without consent"
    );
    Ok(())
}
