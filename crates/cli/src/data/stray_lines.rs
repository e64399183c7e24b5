//! Lines that programs write among a table's rows, and that would pass for rows of texts.

use anyhow::{Result, bail};

use super::dialect::Origin;
use super::records::Cell;
use worldkeep_schema::loose_name;

/// Joined files each bring their own.
const BYTE_ORDER_MARK: char = '\u{feff}';

/// What a file's later lines are compared with.
pub struct Header<'a> {
    pub headings: Vec<Cell<'a>>,
    /// The [`letters`] of the table's columns.
    pub columns: Vec<String>,
    pub has_byte_order_mark: bool,
}

pub fn check(
    cells: &[Cell<'_>],
    header: &Header<'_>,
    is_first: bool,
    origin: Option<Origin>,
) -> Result<()> {
    const ADVICE: &str = "delete it, or if it is a row, put its first cell in quotes";
    let is_bare = cells.iter().all(|it| !it.is_quoted);
    if is_bare && is_first && is_rule(cells) {
        bail!("it may be a line under the headings; {ADVICE}");
    }
    if is_bare && matches!(cells, [only] if is_count(&only.text)) {
        bail!("it may be a count of the rows; {ADVICE}");
    }
    let after_mark = cells[0].text.strip_prefix(BYTE_ORDER_MARK);
    let is_vouched_for = origin == Some(Origin::Export) && after_mark.is_none();
    if !is_vouched_for && repeats(cells, header) {
        let advice = match (origin, names(&header.headings).count()) {
            (Some(Origin::CopyText), _) => "write the table as CSV or JSON",
            (_, 1) => "put only one of the two in quotes, or give --origin export for an export",
            _ => "put only one of its cells in quotes, or give --origin export for an export",
        };
        bail!(
            "it repeats the headings; import joined files one by one, or if it is a row, {advice}"
        );
    }
    // No program writes a text that has a quote without quotes around it.
    if !cells[0].is_quoted && after_mark.is_some_and(|it| origin.is_none() || it.starts_with('"')) {
        bail!(
            "it starts with a byte order mark, as a joined file does; delete the mark, or if it is \
             part of a text, put that cell in quotes"
        );
    }
    Ok(())
}

/// As Markdown, `psql` and `sqlcmd` draw it.
fn is_rule(cells: &[Cell<'_>]) -> bool {
    let signs = || cells.iter().flat_map(|it| it.text.trim().chars());
    signs().all(|it| "-:+".contains(it)) && signs().filter(|&it| it == '-').count() > 1
}

/// As `psql` and `sqlcmd` write it.
fn is_count(text: &str) -> bool {
    let words = (text.trim().strip_prefix('(')).and_then(|it| it.split_once(' '));
    words.is_some_and(|(count, rest)| {
        count.parse::<u64>().is_ok()
            && ["row)", "rows)", "row affected)", "rows affected)"].contains(&rest)
    })
}

/// Another program may spell, order and quote its headings otherwise, or have some other columns.
fn repeats(cells: &[Cell<'_>], header: &Header<'_>) -> bool {
    let (headings, columns) = (&header.headings, &header.columns);
    let has_mark = cells[0].text.starts_with(BYTE_ORDER_MARK);
    // An export has the mark, and rows of any kind.
    let may_have_others = has_mark || !header.has_byte_order_mark;
    let (count, mut seen, mut others) = (names(cells).count(), Vec::new(), 0);
    if !may_have_others && count != names(headings).count() {
        return false;
    }
    for name in names(cells).map(|it| loose_name(it.0)) {
        match columns.contains(&name) && !seen.contains(&name) {
            true => seen.push(name),
            false => others += 1,
        }
        if 2 * others >= count || others > 0 && !may_have_others {
            return false;
        }
    }
    let quotes = |line| names(line).map(|it| it.1);
    match count {
        0 => false,
        // A list of words may well have its heading among them.
        1 => names(headings).count() == 1 && (has_mark || names(cells).eq(names(headings))),
        _ => {
            let quoted = quotes(cells).filter(|&it| it).count();
            has_mark || [0, count].contains(&quoted) || quotes(cells).eq(quotes(headings))
        }
    }
}

/// The cells that may name columns, unlike an export's marks, and whether each is in quotes.
fn names<'a>(cells: &'a [Cell<'a>]) -> impl Iterator<Item = (&'a str, bool)> {
    let names = cells.iter().map(|cell| {
        let after_mark = cell.text.strip_prefix(BYTE_ORDER_MARK);
        let name = after_mark.map_or(&*cell.text, |it| it.trim_matches('"'));
        (name.trim(), cell.is_quoted)
    });
    names.filter(|(name, _)| !name.is_empty() && !name.starts_with('('))
}
