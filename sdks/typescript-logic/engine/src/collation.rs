//! The order of `localeCompare`. For Latin letters and ASCII it is that of Node in English: letters decide
//! first, then accents, and then case. Other characters follow by their codes in lower case.

use std::cmp::Ordering;

const SIGNS: &str = "\t\n\x0b\x0c\r _-,;:!?.'\"()[]{}@*/\\&#%`^+<=>|~$";
const ACCENTS: &str = "\u{301}\u{300}\u{306}\u{302}\u{30c}\u{30a}\u{308}\u{30b}\u{303}\u{307}\u{338}\u{327}\u{328}\u{304}\u{335}";

/// What a character counts for at each level. A level passes over 0.
type Weights = [u32; 3];

/// Both texts are decomposed code points.
///
/// # Safety
///
/// Each must have that many, unless it has none.
#[unsafe(no_mangle)]
unsafe extern "C" fn worldkeep_collate(
    left: *const u32,
    left_length: usize,
    right: *const u32,
    right_length: usize,
) -> Ordering {
    let [left, right] = [(left, left_length), (right, right_length)].map(|it| match it {
        (_, 0) => &[][..],
        // SAFETY: the caller vouches for it.
        (text, length) => unsafe { std::slice::from_raw_parts(text, length) },
    });
    let at = |level| weights(left, level).cmp(weights(right, level));
    at(0).then_with(|| at(1)).then_with(|| at(2))
}

fn weights(text: &[u32], level: usize) -> impl Iterator<Item = u32> {
    let all = text.iter().flat_map(|&it| weights_of(it));
    all.map(move |it| it[level]).filter(|&it| it != 0)
}

fn weights_of(code: u32) -> [Weights; 3] {
    const NONE: Weights = [0; 3];
    let character = char::from_u32(code).unwrap_or(char::REPLACEMENT_CHARACTER);
    let lower = character.to_lowercase().next().unwrap_or(character);
    let case = if lower == character { 1 } else { 3 };
    let letter = |it: char, case| [SIGNS.len() as u32 + it as u32, 1, case];
    let accent = |it: char| {
        let known = ACCENTS.chars().position(|accent| accent == it);
        [0, known.map_or(it as u32, |at| at as u32 + 2), 1]
    };
    // Unicode does not decompose these, so they are spelt out.
    let pair = |a, b| [letter(a, case + 1), accent('\u{36f}'), letter(b, case + 1)];
    match lower {
        'ß' => pair('s', 's'),
        'æ' => pair('a', 'e'),
        'œ' => pair('o', 'e'),
        'ø' => [letter('o', case), accent('\u{338}'), NONE],
        'đ' => [letter('d', case), accent('\u{335}'), NONE],
        'ł' => [letter('l', case), accent('\u{335}'), NONE],
        '\u{300}'..='\u{36f}' => [accent(lower), NONE, NONE],
        _ if lower.is_ascii_alphanumeric() => [letter(lower, case), NONE, NONE],
        _ if let Some(at) = SIGNS.find(lower) => [[at as u32 + 1, 1, 1], NONE, NONE],
        _ if lower.is_control() => [NONE; 3],
        _ => [letter(lower, case), NONE, NONE],
    }
}
