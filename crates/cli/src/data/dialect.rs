//! What a whole CSV file, and its `--origin`, tell of how it writes its texts.
//!
//! Programs differ in four habits. The file shows each to be there or absent, or leaves it open. A
//! cell is refused if its value depends on a habit that is open.

use std::collections::{HashMap, HashSet};

use clap::ValueEnum;
use worldkeep_schema::Type;

use super::cells::{GUARD_HEADING, holds_text, may_be_empty, means_null};
use super::records::{Cell, Csv};
use super::spreadsheet_text;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Origin {
    /// An apostrophe in front of a text is a guard, an empty cell is None, and a time's number is microseconds
    Export,
    /// Every text stands as it is, and "" is an empty one
    Elsewhere,
    /// As elsewhere, but the spaces around a cell are no part of it
    Typed,
    /// As elsewhere, but NULL or \N is None, as pgAdmin and MySQL Workbench write it
    Database,
    /// The text format of PostgreSQL's COPY, with tabs and backslashes
    CopyText,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Habit {
    Present,
    Absent,
    Open,
}

#[derive(Clone, Copy)]
pub struct Dialect {
    /// Spaces around a bare cell only lay it out.
    pub padding: Habit,
    /// An apostrophe in front of a text is no part of it.
    pub guards: Habit,
    /// `NULL` or `\N` is `None`.
    pub null_words: Habit,
    /// `""` is `None`.
    pub quoted_none: Habit,
    /// Whether a word for `None` stands in the file, so that an empty cell may be an empty text.
    pub has_null_word: bool,
    /// Whether it has one in quotes, so that quotes do not mark a text.
    pub quotes_null_word: bool,
    /// Whether it quotes even its numbers, and shows nowhere how it writes `None`.
    pub may_quote_null_word: bool,
    /// A program has one word for `None`, so the others are texts.
    pub mixes_null_words: bool,
    /// Whether `null` stands where it can only be `None`. Few programs write that, and it is a nickname too.
    pub has_lowercase_null: bool,
    /// Whether its origin is known, which settles what an empty cell is.
    pub is_named: bool,
    /// An export guards a text that starts with a space, so any other space there was typed.
    pub is_export: bool,
}

/// As databases' tools spell it. `Null` is also a surname.
pub fn is_null_word(text: &str) -> bool {
    matches!(text, "NULL" | "null" | "\\N")
}

impl Dialect {
    /// `rows` are those after the header, and `types` those of the headings' columns.
    pub fn of(
        headings: &[Cell<'_>],
        types: &[Option<&Type>],
        rows: Csv<'_>,
        origin: Option<Origin>,
    ) -> Self {
        use Habit::{Absent, Open, Present};
        let signs = Signs::of(headings, types, rows);
        let open_if = |is_possible| if is_possible { Open } else { Absent };
        let is_export = match origin {
            None => headings.iter().any(|it| it.text.trim() == GUARD_HEADING),
            Some(origin) => origin == Origin::Export,
        };
        let has_padded_heading = headings.iter().any(Cell::is_padded);
        let is_typed = headings.iter().any(|it| it.is_indented)
            || has_padded_heading && signs.is_laid_out
            || signs.has_typed_row && !signs.has_padding_in_other_row;
        let padding = match origin {
            Some(Origin::Typed) => Present,
            Some(Origin::Elsewhere | Origin::CopyText) => Absent,
            _ if is_export => Absent,
            _ if is_typed => Present,
            Some(_) => Absent,
            None => open_if(has_padded_heading || signs.has_typed_row || signs.is_laid_out),
        };
        let null_words = match origin {
            Some(Origin::Database) if signs.empty_cells == [true; 2] && !signs.has_null_word => {
                Open
            }
            Some(Origin::Database | Origin::CopyText) => Present,
            None if !is_export && signs.has_null_word_as_text => Open,
            _ => open_if(signs.has_null_word),
        };
        Dialect {
            padding,
            guards: match origin {
                Some(Origin::Export) => Present,
                Some(_) => Absent,
                None => open_if(is_export || signs.has_guard),
            },
            null_words,
            quoted_none: match origin {
                _ if is_export => Present,
                Some(_) => Absent,
                None => open_if(headings.iter().all(|it| it.is_quoted)),
            },
            has_null_word: signs.has_null_word
                || null_words == Present && signs.has_null_word_as_text,
            mixes_null_words: signs.null_words.len() > 1,
            has_lowercase_null: signs.has_lowercase_null,
            is_named: is_export || origin.is_some(),
            quotes_null_word: signs.quotes_null_word
                && matches!(origin, None | Some(Origin::Database)),
            may_quote_null_word: origin == Some(Origin::Database)
                && signs.quotes_other_values
                && !signs.has_bare_cell
                && !signs.has_null_word,
            is_export,
        }
    }
}

/// What the rows show.
#[derive(Default)]
struct Signs {
    /// No program writes a space beside a quote or a number, so such a row was typed.
    has_typed_row: bool,
    has_padding_in_other_row: bool,
    /// Spaces follow the delimiters in half of the rows, or fill a column's texts to one width.
    is_laid_out: bool,
    has_guard: bool,
    has_bare_cell: bool,
    /// Whether a value that is no text is in quotes.
    quotes_other_values: bool,
    /// In a column that holds no text, where it can mean nothing else.
    has_null_word: bool,
    quotes_null_word: bool,
    has_lowercase_null: bool,
    has_null_word_as_text: bool,
    /// Without quotes, in any column.
    null_words: HashSet<String>,
    /// Whether optional texts are empty without quotes, and with them. With both, the first is `None`.
    empty_cells: [bool; 2],
}

impl Signs {
    fn of(headings: &[Cell<'_>], types: &[Option<&Type>], mut rows: Csv<'_>) -> Self {
        let (mut signs, mut cells) = (Signs::default(), Vec::new());
        let (mut row_count, mut indented, mut unindented) = (0, 0, 0);
        // For each column and width, how many texts have it, and whether any ends with a space.
        let mut widths = HashMap::<(usize, usize), (usize, bool)>::new();
        while let Ok(Some(_)) = rows.next_row(&mut cells) {
            let (mut is_typed, mut has_padding) = (false, false);
            for (place, (cell, ty)) in cells.iter().zip(types).enumerate() {
                let (Some(ty), word) = (ty, cell.text.trim_ascii()) else {
                    continue;
                };
                if !cell.is_quoted && is_null_word(word) && !signs.null_words.contains(word) {
                    signs.null_words.insert(word.to_owned());
                }
                signs.has_bare_cell |= !cell.is_quoted;
                signs.empty_cells[usize::from(cell.is_quoted)] |=
                    cell.text.is_empty() && may_be_empty(ty) && matches!(ty, Type::Option(_));
                if !holds_text(ty) {
                    signs.quotes_other_values |= cell.is_quoted;
                    is_typed |= cell.is_padded() && !word.is_empty();
                    let is_null = matches!(ty, Type::Option(inner) if means_null(word, inner));
                    signs.has_null_word |= is_null;
                    signs.has_lowercase_null |= is_null && word == "null";
                    signs.quotes_null_word |= is_null && cell.is_quoted;
                    continue;
                }
                signs.has_guard |= spreadsheet_text::is_guarded(cell.text.trim_ascii_start());
                if cell.is_quoted {
                    is_typed |= cell.is_padded();
                    continue;
                }
                has_padding |= cell.is_padded();
                signs.has_null_word_as_text |= is_null_word(word);
                let alike = widths.entry((place, cell.text.chars().count()));
                let (count, is_filled) = alike.or_default();
                *count += 1;
                *is_filled |= cell.text.ends_with([' ', '\t']);
            }
            signs.has_typed_row |= is_typed;
            signs.has_padding_in_other_row |= has_padding && !is_typed;
            row_count += 1;
            if cells.iter().any(|cell| cell.is_indented) {
                indented += 1;
            } else if cells[1..].iter().any(|cell| !cell.text.is_empty()) {
                unindented += 1;
            }
        }
        let is_aligned = widths.iter().any(|(&(place, width), &(count, is_filled))| {
            let count = count + usize::from(headings[place].text.chars().count() == width);
            is_filled && count >= 2 && count * 2 > row_count
        });
        signs.is_laid_out = is_aligned || indented > 0 && indented >= unindented;
        signs
    }
}
