//! Undoes a text's escapes, and remembers where each byte came from. The text need not be valid in any
//! format, since it may be a mix of several.

use std::ops::Range;

use html_escape::NAMED_ENTITIES;

const ENTITY_BYTES_MAX: usize = 32;
/// With the next line's indentation.
const BREAK_BYTES_MAX: usize = 32;

/// Each reads one escape from the start of a text, and gives its meaning and its length.
type Reading = fn(&[u8]) -> Option<(Escaped, usize)>;

/// By the byte that begins their escapes: URLs, JSON and other string literals, and HTML.
const KINDS: [(u8, Reading); 3] = [(b'%', percent), (b'\\', backslash), (b'&', entity)];

enum Escaped {
    Byte(u8),
    Char(char),
}

pub(super) struct Unescaped {
    pub text: Vec<u8>,
    /// For the end of each escape: its position here, and in the original.
    ends: Vec<(usize, usize)>,
}

impl Unescaped {
    /// Of an original that spells each of these in so many bytes, from `start` on.
    pub fn of_chars(start: usize, chars: impl Iterator<Item = (char, usize)>) -> Unescaped {
        let (mut text, mut ends, mut done) = (Vec::new(), vec![(0, start)], start);
        for (char, bytes) in chars {
            text.extend(char.encode_utf8(&mut [0; 4]).bytes());
            done += bytes;
            ends.push((text.len(), done));
        }
        Unescaped { text, ends }
    }

    pub fn origin(&self, place: Range<usize>) -> Range<usize> {
        let [start, end] = [place.start, place.end].map(|at| {
            let before = &self.ends[..self.ends.partition_point(|it| it.0 <= at)];
            before
                .last()
                .map_or(at, |(here, original)| original + at - here)
        });
        start..end
    }
}

/// The text without one kind of escapes, for each kind that it has.
pub(super) fn readings(text: &[u8]) -> impl Iterator<Item = Unescaped> {
    (KINDS.into_iter()).filter_map(|(first, read)| unescape(text, [first; 2], read))
}

/// The text as one line, if it has several. Base64 and hex are often wrapped.
pub(super) fn unwrapped(text: &[u8]) -> Option<Unescaped> {
    unescape(text, *b"\r\n", line_break)
}

/// It takes in the byte that follows, so that a secret at the end of a line does not take in the break.
fn line_break(text: &[u8]) -> Option<(Escaped, usize)> {
    let length = (text.iter().take(BREAK_BYTES_MAX)).position(|it| !it.is_ascii_whitespace())?;
    Some((Escaped::Byte(text[length]), length + 1))
}

/// Gives nothing if there is no such escape. Each begins with one of `firsts`.
fn unescape(original: &[u8], firsts: [u8; 2], read: Reading) -> Option<Unescaped> {
    let (mut text, mut ends, mut done) = (Vec::new(), Vec::new(), 0);
    for at in memchr::memchr2_iter(firsts[0], firsts[1], original) {
        if at >= done
            && let Some((meaning, length)) = read(&original[at..])
        {
            text.extend(&original[done..at]);
            match meaning {
                Escaped::Byte(byte) => text.push(byte),
                Escaped::Char(char) => text.extend(char.encode_utf8(&mut [0; 4]).bytes()),
            }
            done = at + length;
            ends.push((text.len(), done));
        }
    }
    (done > 0).then(|| {
        text.extend(&original[done..]);
        Unescaped { text, ends }
    })
}

fn percent(text: &[u8]) -> Option<(Escaped, usize)> {
    Some((Escaped::Byte(hex_after(b"%", 2, text)? as u8), 3))
}

fn backslash(text: &[u8]) -> Option<(Escaped, usize)> {
    let (char, length) = match text.strip_prefix(b"\\")?.first()? {
        b'x' => return Some((Escaped::Byte(hex_after(b"\\x", 2, text)? as u8), 4)),
        b'u' => {
            let units = text.chunks(6).map_while(|it| hex_after(b"\\u", 4, it));
            let char = char::decode_utf16(units.map(|it| it as u16)).next()?.ok()?;
            (char, 6 * char.len_utf16())
        }
        b'b' => ('\u{8}', 2),
        b'f' => ('\u{c}', 2),
        b'n' => ('\n', 2),
        b'r' => ('\r', 2),
        b't' => ('\t', 2),
        &other => return Some((Escaped::Byte(other), 2)),
    };
    Some((Escaped::Char(char), length))
}

fn entity(text: &[u8]) -> Option<(Escaped, usize)> {
    let rest = text.strip_prefix(b"&")?;
    let name = &rest[..rest
        .iter()
        .take(ENTITY_BYTES_MAX)
        .position(|&it| it == b';')?];
    let char = match name {
        [b'#', b'x' | b'X', digits @ ..] => char::from_u32(number(digits, 16)?)?,
        [b'#', digits @ ..] => char::from_u32(number(digits, 10)?)?,
        _ => {
            let place = NAMED_ENTITIES.binary_search_by_key(&name, |it| it.0).ok()?;
            NAMED_ENTITIES[place].1.parse().ok()?
        }
    };
    Some((Escaped::Char(char), name.len() + 2))
}

fn hex_after(prefix: &[u8], digits: usize, text: &[u8]) -> Option<u32> {
    number(text.strip_prefix(prefix)?.get(..digits)?, 16)
}

fn number(digits: &[u8], radix: u32) -> Option<u32> {
    u32::from_str_radix(str::from_utf8(digits).ok()?, radix).ok()
}
