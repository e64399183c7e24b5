//! Which texts a spreadsheet would run or rewrite, and how they are written instead.
//!
//! What passes for a date, an amount or a truth value depends on the spreadsheet's language. The
//! lists have the languages of Europe that are most used; others write dates with digits first.

use serde_json::Value as Json;

use super::dialect::is_null_word;

/// Follows the apostrophe of a text that is written as a JSON string.
const ESCAPED: &str = "json:";

/// The first three letters of their names.
const MONTHS: &str = "jan feb mar apr may jun jul aug sep oct nov dec jän mär mrz mai okt dez fév avr \
    jui aoû déc ene abr ago dic gen mag giu lug set ott fev out mrt maa mei maj des sty lut kwi cze lip sie \
    wrz paź lis gru янв фев мар апр май мая июн июл авг сен окт ноя дек tam hel huh tou kes hei elo syy lok jou led úno bře dub kvě čer srp zář říj pro \
    már ápr máj jún júl sze oca şub nis haz tem ağu eyl eki kas ara";
const ROMAN_MONTHS: &str = "i ii iii iv v vi vii viii ix x xi xii";
/// Those that are not three capitals.
const CURRENCIES: [&str; 7] = ["r", "fr", "sfr", "kr", "zł", "kč", "ft"];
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

fn looks_like_a_value(text: &str) -> bool {
    let numbers = text
        .split(|c: char| !c.is_numeric())
        .filter(|it| !it.is_empty())
        .count();
    let mut words = text
        .split(|c: char| !c.is_alphabetic())
        .filter(|it| !it.is_empty());
    let is_month = |word: &str| {
        lists(
            MONTHS,
            &String::from_iter(word.to_lowercase().chars().take(3)),
        )
    };
    let is_currency = |word: &str| {
        word.len() == 3 && word.bytes().all(|byte| byte.is_ascii_uppercase())
            || CURRENCIES.contains(&&*word.to_lowercase())
    };
    numbers > 1
        || numbers == 1
            && words.any(|word| {
                is_month(word) || lists(ROMAN_MONTHS, &word.to_lowercase()) || is_currency(word)
            })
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
        || looks_like_a_value(text)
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
