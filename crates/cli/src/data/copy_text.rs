//! The text format of PostgreSQL's `COPY`: tabs between cells, backslashes for escapes, and no quotes.

use std::borrow::Cow;

use anyhow::{Context, Result};

pub const NONE: &str = "\\N";
/// The line that ends the rows in a dump.
pub const END: &[u8] = b"\\.";

/// Takes only the escapes that `COPY TO` writes.
pub fn unescaped(cell: &str) -> Result<Cow<'_, str>> {
    if !cell.contains('\\') {
        return Ok(cell.into());
    }
    let (mut text, mut letters) = (String::new(), cell.chars());
    while let Some(letter) = letters.next() {
        text.push(match letter {
            '\\' => (letters.next().and_then(escaped_letter))
                .context("it has a backslash that COPY does not write")?,
            other => other,
        });
    }
    Ok(text.into())
}

fn escaped_letter(letter: char) -> Option<char> {
    Some(match letter {
        '\\' => '\\',
        'b' => '\u{8}',
        'f' => '\u{c}',
        'n' => '\n',
        'r' => '\r',
        't' => '\t',
        'v' => '\u{b}',
        _ => return None,
    })
}

/// Whether a file has a backslash, or between tabs has quotes that a writer of CSV would have left
/// out, and has no sign that only such a writer makes.
pub fn is_suggested_by(file: &[u8], has_tabs: bool) -> bool {
    // Excel also quotes a list's separators, and ends its lines with both characters.
    let may_be_excels = file.contains(&b'\r');
    let mut is_suggested = file.contains(&b'\\');
    for cell in file.split(|byte| b"\t\r\n".contains(byte)) {
        let [b'"', inside @ .., b'"'] = cell else {
            continue;
        };
        if inside.windows(2).any(|pair| pair == b"\"\"") {
            return false;
        }
        is_suggested |= has_tabs
            && !inside.is_empty()
            && inside.trim_ascii() == inside
            && !(may_be_excels && inside.iter().any(|byte| b",;".contains(byte)));
    }
    is_suggested && !file.starts_with("\u{feff}".as_bytes())
}
