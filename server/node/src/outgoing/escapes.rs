//! Undoes a text's escapes, and remembers where each byte came from. The text need not be valid in any
//! format, since it may be a mix of several.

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
    /// For each byte, and for the end: its position in the original.
    pub origins: Vec<usize>,
}

/// The text without one kind of escapes, for each kind that it has.
pub(super) fn readings(text: &[u8]) -> impl Iterator<Item = Unescaped> {
    let kinds = KINDS.into_iter().filter(|kind| text.contains(&kind.0));
    (kinds.map(|(_, read)| unescape(text, read))).filter(|it| it.text.len() < text.len())
}

fn unescape(original: &[u8], read: Reading) -> Unescaped {
    let (mut text, mut origins, mut at) = (Vec::new(), Vec::new(), 0);
    while at < original.len() {
        let (meaning, length) = read(&original[at..]).unwrap_or((Escaped::Byte(original[at]), 1));
        match meaning {
            Escaped::Byte(byte) => text.push(byte),
            Escaped::Char(char) => text.extend(char.encode_utf8(&mut [0; 4]).bytes()),
        }
        origins.resize(text.len(), at);
        at += length;
    }
    origins.push(at);
    Unescaped { text, origins }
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
    let name = &rest[..rest.iter().take(10).position(|&it| it == b';')?];
    let char = match name {
        b"amp" => '&',
        b"apos" => '\'',
        b"gt" => '>',
        b"lt" => '<',
        b"quot" => '"',
        [b'#', b'x' | b'X', digits @ ..] => char::from_u32(number(digits, 16)?)?,
        [b'#', digits @ ..] => char::from_u32(number(digits, 10)?)?,
        _ => return None,
    };
    Some((Escaped::Char(char), name.len() + 2))
}

fn hex_after(prefix: &[u8], digits: usize, text: &[u8]) -> Option<u32> {
    number(text.strip_prefix(prefix)?.get(..digits)?, 16)
}

fn number(digits: &[u8], radix: u32) -> Option<u32> {
    u32::from_str_radix(str::from_utf8(digits).ok()?, radix).ok()
}
