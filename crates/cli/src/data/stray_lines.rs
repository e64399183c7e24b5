//! Lines that programs write among a table's rows, and that would pass for rows of texts.

use anyhow::{Result, bail};

use super::dialect::Origin;
use super::records::Cell;

/// Joined files each bring their own.
const BYTE_ORDER_MARK: char = '\u{feff}';

pub fn check(
    cells: &[Cell<'_>],
    headings: &[Cell<'_>],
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
    let is_vouched_for = matches!(origin, Some(Origin::Export | Origin::CopyText))
        && !cells[0].text.starts_with(BYTE_ORDER_MARK);
    if !is_vouched_for && repeats(cells, headings) {
        bail!(
            "it repeats the headings; delete it, or if it is a row, put only one of the two in \
             quotes, or give --origin export for an export"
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

/// Two exports may differ in the marks that follow their columns' names.
fn repeats(cells: &[Cell<'_>], headings: &[Cell<'_>]) -> bool {
    let mut names = (headings.iter().enumerate()).filter(|(_, it)| !it.text.starts_with('('));
    names.all(|(place, heading)| {
        cells.get(place).is_some_and(|cell| {
            cell.is_quoted == heading.is_quoted
                && cell.text.trim_start_matches(BYTE_ORDER_MARK).trim() == heading.text.trim()
        })
    })
}
