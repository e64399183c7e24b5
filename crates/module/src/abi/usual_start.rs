//! The start of a client's call, which nearly always has one length, and is then coded in one piece.

use super::{Entry, Header};
use worldkeep_schema::{Identity, Timestamp, short};

const CALL_VARIANT: u8 = 1;
const POSITION: usize = 1;
const CALLER: usize = 2;
const ADMIN: usize = 18;
const NOW: usize = 19;
const SEED: usize = 27;
const TIMER: usize = 35;
/// The top bits of a number that takes eight bytes.
const GOES_ON: u64 = 0x0080_8080_8080_8080;

/// The encoding of an [`Entry::Call`] of one of a module's first 128 calls, and of a [`Header`] that
/// has no timer. Its time takes eight bytes, as any from 1979 to 3111 does.
pub(crate) struct UsualStart(pub(crate) [u8; TIMER + 1]);

impl UsualStart {
    #[inline(always)]
    pub(crate) fn of(entry: Entry, header: &Header) -> Option<Self> {
        let (
            Entry::Call(position @ ..0x80),
            None,
            micros @ 0x1_0000_0000_0000..0x80_0000_0000_0000,
        ) = (entry, header.timer, header.now.0)
        else {
            return None;
        };
        let mut bytes = [0; _];
        (bytes[0], bytes[POSITION], bytes[ADMIN]) =
            (CALL_VARIANT, position as u8, header.admin.into());
        bytes[CALLER..ADMIN].copy_from_slice(&header.caller.0);
        let now = short::spread_sevens(2 * micros as u64) | GOES_ON;
        bytes[NOW..SEED].copy_from_slice(&now.to_le_bytes());
        bytes[SEED..TIMER].copy_from_slice(&header.seed);
        Some(UsualStart(bytes))
    }

    /// The call's position, its header and its arguments. `input` must be valid.
    #[inline(always)]
    pub(crate) fn read(input: &[u8]) -> Option<(usize, Header, &[u8])> {
        let (bytes, arguments) = input.split_first_chunk::<{ TIMER + 1 }>()?;
        let now = u64::from_le_bytes(*bytes[NOW..].first_chunk()?);
        // The lowest bit of a time is its sign.
        let is_usual = bytes[0] == CALL_VARIANT
            && bytes[POSITION] < 0x80
            && now & (GOES_ON << 8 | 0x81) == GOES_ON
            && bytes[TIMER] == 0;
        let header = Header {
            caller: Identity(*bytes[CALLER..].first_chunk()?),
            admin: bytes[ADMIN] == 1,
            now: Timestamp((short::join_sevens(now) / 2) as i64),
            seed: *bytes[SEED..].first_chunk()?,
            timer: None,
        };
        is_usual.then_some((bytes[POSITION].into(), header, arguments))
    }
}

#[test]
fn it_is_the_ordinary_encoding() {
    use super::{Firing, Hook, TimerId};
    use worldkeep_schema::Codec;

    let (id, due, mut usual) = (TimerId(1), Timestamp(2), 0);
    let times = (0..63).flat_map(|bit| [1 << bit, (1 << bit) - 1, -(1 << bit)]);
    for (now, timer) in times.flat_map(|it| [(it, None), (it, Some(Firing { id, due }))]) {
        let calls = [0, 127, 128, 1 << 14].map(Entry::Call);
        for entry in calls.into_iter().chain([Entry::Hook(Hook::Migrate)]) {
            let header = Header {
                caller: Identity(std::array::from_fn(|at| 0x78 + at as u8)),
                admin: now % 2 == 0,
                now: Timestamp(now),
                seed: *b"\x80\0abcde\0",
                timer,
            };
            let (mut input, arguments) = (Vec::new(), [0; 9]);
            entry.write_input(&header, &arguments, &mut input);
            assert_eq!(input, (entry, header, arguments).to_bytes());
            let read =
                UsualStart::read(&input).map(|(at, it, rest)| (Entry::Call(at as u32), it, rest));
            let expected = UsualStart::of(entry, &header).map(|_| (entry, header, &arguments[..]));
            assert_eq!(read, expected);
            usual += usize::from(read.is_some());
        }
    }
    assert_eq!(usual, 2 * 14);
}
