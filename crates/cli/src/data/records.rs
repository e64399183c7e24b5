//! Cuts a file into its rows.

use std::borrow::Cow;

use anyhow::{Context, Result};
use serde_json::value::RawValue;

use super::copy_text;

/// A row's number as a spreadsheet or an editor shows it, and how many bytes of the file it takes.
pub type RowSize = (usize, usize);

/// How a file that is not JSON is cut. A line of only delimiters is never a row of CSV.
#[derive(Clone, Copy, PartialEq)]
pub enum Splitting {
    /// For a table that can have no row of only blanks.
    SkipsBlankRows,
    /// Blanks make a row if they are in quotes, or are not those of ASCII.
    KeepsBlankText,
    /// So do bare spaces.
    KeepsBlankRows,
    CopyText,
}

impl Splitting {
    pub const ALL: [Self; 4] = [
        Self::SkipsBlankRows,
        Self::KeepsBlankText,
        Self::KeepsBlankRows,
        Self::CopyText,
    ];
}

pub enum Format<'a> {
    Json(&'a [u8]),
    Csv(Csv<'a>),
}

/// The `csv` crate cannot tell which cells were quoted, nor see a quote that follows a space, and it
/// takes the rows after an open quote for one cell.
#[derive(Clone)]
pub struct Csv<'a> {
    rest: &'a [u8],
    pub delimiter: u8,
    pub has_byte_order_mark: bool,
    splitting: Splitting,
    has_several_columns: bool,
    rows_read: usize,
}

pub struct Cell<'a> {
    /// Without quotes, it includes any spaces around it.
    pub text: Cow<'a, str>,
    /// In the text format of `COPY`, every cell but `None` counts as quoted.
    pub is_quoted: bool,
    /// Whether spaces come before it, outside any quotes.
    pub is_indented: bool,
}

impl Cell<'_> {
    pub fn is_padded(&self) -> bool {
        self.is_indented || !self.is_quoted && self.text.ends_with([' ', '\t'])
    }

    /// Whether it has more than a blank line may have.
    pub fn has_text(&self) -> bool {
        !self.text.trim_ascii().is_empty() || self.is_quoted && !self.text.is_empty()
    }
}

impl<'a> Format<'a> {
    pub fn of(bytes: &'a [u8], splitting: Splitting) -> Self {
        let text = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
        match text.trim_ascii_start() {
            [b'{' | b'[', ..] => Format::Json(text),
            _ => Format::Csv(Csv::new(text, splitting, text.len() < bytes.len())),
        }
    }
}

/// A header is no row.
pub fn row_sizes(bytes: &[u8], splitting: Splitting) -> Result<Vec<RowSize>> {
    match Format::of(bytes, splitting) {
        Format::Json(text) => {
            let rows = json_rows(text)?.into_iter();
            Ok(rows.map(|(number, row)| (number, row.len())).collect())
        }
        Format::Csv(mut csv) => {
            let (mut sizes, mut cells) = (Vec::new(), Vec::new());
            csv.header(&mut cells)?;
            while let Some(number) = csv.next_row(&mut cells)? {
                sizes.push((number, cells.iter().map(|cell| cell.text.len() + 1).sum()));
            }
            Ok(sizes)
        }
    }
}

/// The items of one array, numbered from 1; or values in a row, each with the line that it starts on.
pub fn json_rows(text: &[u8]) -> Result<Vec<(usize, &str)>> {
    if text.trim_ascii_start().starts_with(b"[") {
        let items: Vec<&RawValue> = serde_json::from_slice(text)?;
        return Ok((1..).zip(items.into_iter().map(RawValue::get)).collect());
    }
    let mut values = serde_json::Deserializer::from_slice(text).into_iter::<&RawValue>();
    let (mut rows, mut line, mut counted, mut number) = (Vec::new(), 1, 0, 0);
    while let Some(value) = values.next() {
        let row = value
            .map_err(|error| anyhow::anyhow!("row {}: {error}", error.line()))?
            .get();
        let start = values.byte_offset() - row.len();
        line += text[counted..start]
            .iter()
            .filter(|&&it| it == b'\n')
            .count();
        // An import goes on from a row's number, so no two may share one.
        (counted, number) = (start, line.max(number + 1));
        rows.push((number, row));
    }
    Ok(rows)
}

fn ends_line(byte: &u8) -> bool {
    matches!(byte, b'\r' | b'\n')
}

impl<'a> Csv<'a> {
    fn new(text: &'a [u8], splitting: Splitting, has_byte_order_mark: bool) -> Self {
        let first_line = |text: &'a [u8]| text.split(ends_line).next().unwrap_or_default();
        let (rest, delimiter) = match first_line(text) {
            _ if splitting == Splitting::CopyText => (text, Some(&b'\t')),
            line @ ([b's', b'e', b'p', b'=', named]
            | [b'"', b's', b'e', b'p', b'=', named, b'"']) => (&text[line.len()..], Some(named)),
            // A column's name has none of these, so the header's first is the delimiter.
            _ => (
                text,
                first_line(text.trim_ascii_start())
                    .iter()
                    .find(|it| b",;\t|".contains(it)),
            ),
        };
        Csv {
            rest,
            delimiter: delimiter.copied().unwrap_or(b','),
            has_byte_order_mark,
            splitting,
            has_several_columns: false,
            rows_read: 0,
        }
    }

    /// Reads the next row that is not empty into `cells`, and returns its number.
    pub fn next_row(&mut self, cells: &mut Vec<Cell<'a>>) -> Result<Option<usize>> {
        let is_copy_text = self.splitting == Splitting::CopyText;
        while !(self.rest.is_empty()
            || is_copy_text && self.rest.trim_ascii_end() == copy_text::END)
        {
            self.rows_read += 1;
            cells.clear();
            while cells.is_empty() || self.skip(self.delimiter) {
                cells.push(self.cell(cells.len() + 1)?);
            }
            self.skip(b'\r');
            self.skip(b'\n');
            let lacks_delimiters = self.has_several_columns && cells.len() == 1;
            let makes_a_row = |cell: &Cell<'_>| match self.splitting {
                _ if lacks_delimiters => !cell.text.trim().is_empty(),
                Splitting::SkipsBlankRows => !cell.text.trim().is_empty(),
                Splitting::KeepsBlankText => cell.is_quoted || cell.has_text(),
                Splitting::KeepsBlankRows => cell.is_quoted || !cell.text.is_empty(),
                Splitting::CopyText => true,
            };
            if cells.iter().any(makes_a_row) {
                return Ok(Some(self.rows_read));
            }
        }
        Ok(None)
    }

    /// Reads the first row that is not blank.
    pub fn header(&mut self, cells: &mut Vec<Cell<'a>>) -> Result<Option<usize>> {
        loop {
            let number = self.next_row(cells)?;
            if number.is_none() || cells.iter().any(|cell| !cell.text.trim().is_empty()) {
                self.has_several_columns = cells.len() > 1;
                return Ok(number);
            }
        }
    }

    fn cell(&mut self, column: usize) -> Result<Cell<'a>> {
        let (start, row) = (self.rest, self.rows_read);
        let is_csv = self.splitting != Splitting::CopyText;
        let is_indented = is_csv && self.skip_spaces();
        let is_quoted = is_csv && self.skip(b'"');
        let bytes = if is_quoted {
            let problem = || format!("row {row}: a quote is not closed at the end of its cell");
            self.quoted().with_context(problem)?
        } else {
            let length = start.iter().take_while(|it| !self.ends_cell(it)).count();
            self.rest = &start[length..];
            &start[..length]
        };
        let text = str::from_utf8(bytes).with_context(|| {
            format!("row {row}, column {column}: this is not UTF-8; save it as \"CSV UTF-8\"")
        })?;
        if !is_csv && text != copy_text::NONE {
            return Ok(Cell {
                text: copy_text::unescaped(text)
                    .with_context(|| format!("row {row}, column {column}"))?,
                is_quoted: true,
                is_indented,
            });
        }
        let text = match is_quoted && text.contains('"') {
            true => text.replace("\"\"", "\"").into(),
            false => text.into(),
        };
        Ok(Cell {
            text,
            is_quoted,
            is_indented,
        })
    }

    /// What comes before the closing quote, if that ends the cell.
    fn quoted(&mut self) -> Option<&'a [u8]> {
        let start = self.rest;
        loop {
            self.rest = &self.rest[self.rest.iter().position(|&it| it == b'"')? + 1..];
            if !self.skip(b'"') {
                break;
            }
        }
        let inside = &start[..start.len() - self.rest.len() - 1];
        self.skip_spaces();
        self.rest
            .first()
            .is_none_or(|it| self.ends_cell(it))
            .then_some(inside)
    }

    fn ends_cell(&self, byte: &u8) -> bool {
        *byte == self.delimiter || ends_line(byte)
    }

    fn skip(&mut self, byte: u8) -> bool {
        let is_next = self.rest.first() == Some(&byte);
        self.rest = &self.rest[usize::from(is_next)..];
        is_next
    }

    fn skip_spaces(&mut self) -> bool {
        let is_space = |&&byte: &&u8| matches!(byte, b' ' | b'\t') && byte != self.delimiter;
        let count = self.rest.iter().take_while(is_space).count();
        self.rest = &self.rest[count..];
        count > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn noise(rng: &mut fastrand::Rng) -> String {
        let pieces = [
            "a", "é", ",", ";", "\"", " ", "\t", "\r", "\n", "sep=", "[", "]", "{}",
        ];
        (0..rng.usize(..8))
            .map(|_| rng.choice(pieces).unwrap())
            .collect()
    }

    #[test]
    fn whatever_a_library_writes_is_read_back() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..2000 {
            let rows = [(); 3].map(|()| ["x".to_owned(), noise(&mut rng), noise(&mut rng)]);
            let delimiter = rng.choice(*b",;\t").unwrap();
            let mut writer = csv::WriterBuilder::new()
                .delimiter(delimiter)
                .from_writer(Vec::new());
            rows.iter()
                .for_each(|row| writer.write_record(row).unwrap());
            let text = writer.into_inner().unwrap();
            let (mut csv, mut cells) = (
                Csv::new(&text, Splitting::SkipsBlankRows, false),
                Vec::new(),
            );
            for (number, row) in (1..).zip(rows) {
                assert_eq!(csv.next_row(&mut cells).unwrap(), Some(number));
                assert_eq!(Vec::from_iter(cells.iter().map(|cell| &*cell.text)), row);
            }
            assert_eq!(csv.next_row(&mut cells).unwrap(), None);
        }
    }

    #[test]
    fn any_text_is_refused_or_has_rows_whose_numbers_rise() {
        let mut rng = fastrand::Rng::with_seed(2);
        for _ in 0..50_000 {
            let text = noise(&mut rng) + &noise(&mut rng);
            let splitting = rng.choice(Splitting::ALL).unwrap();
            let sizes = row_sizes(&text.as_bytes()[..rng.usize(..=text.len())], splitting)
                .unwrap_or_default();
            assert!(sizes.is_sorted_by(|a, b| a.0 < b.0), "{text:?}");
        }
    }
}
