//! WebSocket frames, put together by hand as RFC 6455 lays them out.

use super::Session;
use super::connections::MESSAGE_BYTES_MAX;
use crate::client::outbound;
use crate::record::Outcome;
use crate::target::Target;
use anyhow::{Context, Result, ensure};

const FINAL: u8 = 0x80;
const CONTINUATION: u8 = 0;
const TEXT: u8 = 1;
const BINARY: u8 = 2;
const PING: u8 = 9;
const MASK: [u8; 4] = [0x1b, 0x80, 0xff, 0x42];
const PINGS_PER_SECOND: usize = 1024;

fn header(first_byte: u8, length: u64) -> Vec<u8> {
    let length = match length {
        ..126 => vec![0x80 | length as u8],
        126..65_536 => [&[0x80 | 126][..], &(length as u16).to_be_bytes()].concat(),
        _ => [&[0x80 | 127][..], &length.to_be_bytes()].concat(),
    };
    [&[first_byte][..], &length, &MASK].concat()
}

fn frame(first_byte: u8, payload: &[u8]) -> Vec<u8> {
    let mut bytes = header(first_byte, payload.len() as u64);
    let masks = MASK.iter().cycle();
    bytes.extend(payload.iter().zip(masks).map(|(byte, mask)| byte ^ mask));
    bytes
}

fn expect_cancelled(session: &mut Session) -> Result<()> {
    let outcome = session.outcome()?;
    ensure!(
        outcome == Outcome::Refused("cancelled".into()),
        "{outcome:?}"
    );
    Ok(())
}

pub fn good(target: &Target) -> Result<()> {
    let mut session = Session::open(target, "framer")?;
    let request = outbound::cancel(1, 0);
    let fragments = [
        frame(BINARY, &request[..2]),
        frame(FINAL | PING, b"between"),
        frame(CONTINUATION, &[]),
        frame(FINAL | CONTINUATION, &request[2..]),
    ];
    for byte in fragments.concat() {
        session.socket.send_raw(&[byte])?;
    }
    expect_cancelled(&mut session).context("fragments, a byte at a time")?;
    let pong = session.socket.last_pong.take();
    ensure!(pong.as_deref() == Some(b"between"), "the pong was {pong:?}");

    // The largest message, split so that all three forms of length are used.
    let largest = outbound::call(2, 0, 0, &vec![0; MESSAGE_BYTES_MAX - 12]);
    let fragments = [
        frame(BINARY, &largest[..125]),
        frame(CONTINUATION, &largest[125..251]),
        frame(FINAL | CONTINUATION, &largest[251..]),
    ];
    session.socket.send_raw(&fragments.concat())?;
    session
        .outcome()
        .context("the largest message, in fragments")?;

    let mut session = Session::open(target, "framer")?;
    let pings = frame(FINAL | PING, b"").repeat(PINGS_PER_SECOND);
    session.socket.send_raw(&pings)?;
    session.send(outbound::cancel(1, 0));
    expect_cancelled(&mut session).context("as many pings as a second allows")
}

pub fn bad(target: &Target) -> Result<()> {
    let message = outbound::acknowledge(0);
    let (limit, begun) = (MESSAGE_BYTES_MAX as u64, frame(BINARY, &message));
    let after_begun = |rest: Vec<u8>| [&begun[..], &rest].concat();
    // A second may end in the middle of a flood.
    let flood = |frame: Vec<u8>| frame.repeat(4 * PINGS_PER_SECOND);
    let cases = [
        ("text", frame(FINAL | TEXT, &message), "Malformed"),
        (
            "no mask",
            [&[FINAL | BINARY, 2][..], &message].concat(),
            "Malformed",
        ),
        (
            "an extension",
            frame(FINAL | 0x40 | BINARY, &message),
            "Malformed",
        ),
        ("a reserved opcode", frame(FINAL | 3, &message), "Malformed"),
        (
            "a stray fragment",
            frame(FINAL | CONTINUATION, &message),
            "Malformed",
        ),
        (
            "nested messages",
            after_begun(frame(FINAL | BINARY, &message)),
            "Malformed",
        ),
        ("a ping in fragments", frame(PING, b""), "Malformed"),
        ("a long ping", frame(FINAL | PING, &[0; 126]), "Malformed"),
        (
            "a header past the limit",
            header(FINAL | BINARY, limit + 1),
            "TooLarge",
        ),
        (
            "an endless header",
            header(FINAL | BINARY, u64::MAX >> 1),
            "TooLarge",
        ),
        (
            "fragments past the limit",
            after_begun(header(CONTINUATION, limit - 1)),
            "TooLarge",
        ),
        (
            "a flood of pings",
            flood(frame(FINAL | PING, b"")),
            "OverLimit",
        ),
        (
            "a flood of fragments",
            after_begun(flood(frame(CONTINUATION, b""))),
            "OverLimit",
        ),
    ];
    for (what, bytes, reason) in cases {
        let mut session = Session::open(target, "framer")?;
        // The node may close the connection before it has read them all.
        let _ = session.socket.send_raw(&bytes);
        session.gets_closed_by(Vec::new(), reason).context(what)?;
    }
    Ok(())
}
