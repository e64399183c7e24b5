//! Which texts a spreadsheet would run or rewrite, and how they are written instead.
//!
//! What passes for a date or an amount depends on the spreadsheet's language, so any text with a digit
//! may. A truth value can only change its case, and is known in the languages of Europe that are most used.

use serde_json::Value as Json;

use super::dialect::is_null_word;

/// Follows the apostrophe of a text that is written as a JSON string.
const ESCAPED: &str = "json:";

/// The month and the hour in Chinese and Japanese, whose numerals count as letters.
const DATE_SIGNS: [char; 3] = ['月', '时', '時'];
const TRUE: &str = "true wahr vrai verdadero verdadeiro vero waar sant sann sand tosi prawda pravda igaz doğru истина";
const FALSE: &str =
    "false falsch faux falso onwaar falskt usann falsk epätosi fałsz nepravda hamis yanlış ложь";

fn lists(list: &str, word: &str) -> bool {
    list.split(' ').any(|listed| listed == word)
}

pub fn truth_of(word: &str) -> Option<bool> {
    let word = word.trim().to_lowercase();
    (lists(TRUE, &word) || lists(FALSE, &word)).then(|| lists(TRUE, &word))
}

/// A spreadsheet drops or changes control characters. One that parts cells at semicolons alone takes no
/// notice of quotes inside a line, so for it each semicolon and line end starts a cell.
fn needs_escapes(text: &str) -> bool {
    let starts_formula = |part: &str| {
        part.trim_start_matches([' ', '"'])
            .starts_with(['=', '+', '-', '@'])
    };
    text.contains(|c: char| c.is_control() && c != '\n')
        || text.split([';', '\n']).skip(1).any(starts_formula)
        || text.starts_with(ESCAPED)
}

fn needs_guard(text: &str) -> bool {
    !text.starts_with(char::is_alphabetic)
        || text.ends_with(' ')
        || is_null_word(text)
        || truth_of(text).is_some()
        || text.contains(|it: char| it.is_numeric() || DATE_SIGNS.contains(&it))
        || needs_escapes(text)
}

pub fn json_cell(value: &Json) -> String {
    // JSON has semicolons only inside its strings.
    value.to_string().replace(';', "\\u003b")
}

/// For a value that cannot stand in a cell as it is.
pub fn escaped(value: &Json) -> String {
    format!("'{ESCAPED}{}", json_cell(value))
}

pub fn guarded(text: String) -> String {
    match needs_guard(&text) {
        true if needs_escapes(&text) => escaped(&text.into()),
        true => format!("'{text}"),
        false => text,
    }
}

/// Whether an export would write this apostrophe.
pub fn is_guarded(cell: &str) -> bool {
    cell.strip_prefix('\'').is_some_and(needs_guard)
}

/// The value of a cell that starts with an apostrophe, if that is a guard.
pub fn unguarded(cell: &str) -> Option<Json> {
    let text = cell.strip_prefix('\'')?;
    let escaped = (text.strip_prefix(ESCAPED)).and_then(|json| serde_json::from_str(json).ok());
    Some(escaped.unwrap_or_else(|| text.into()))
}
