//! Refuses a file whose values may be from before a conversion of its table.
//!
//! An export of such a table has its stamp: in CSV as a heading, and in JSON Lines as the blanks that end
//! each line, which other readers of JSON skip.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use serde_json::Value as Json;
use worldkeep_logic::migration::{PARTS, Stamp, TableConversions};
use worldkeep_protocol::{Edit, TableShape};
use worldkeep_schema::{Codec, TableDef, loose_name};

use super::Editor;
use super::cells::GUARD_HEADING;
use super::dialect::Origin;
use super::file::splitting;
use super::import::{BATCH_PATIENCE, REQUEST_PATIENCE, RETRY_PAUSE};
use super::records::{Csv, Format, json_rows};
use crate::request_ids::Nodes;

const HEADING: (&str, &str) = ("(after conversions ", ")");

pub fn heading(stamp: Stamp) -> Option<String> {
    (stamp.0 != 0).then(|| format!("{}{:x}{}", HEADING.0, stamp.0, HEADING.1))
}

pub fn stamp_in_heading(heading: &str) -> Option<Stamp> {
    let digits = heading.strip_prefix(HEADING.0)?.strip_suffix(HEADING.1)?;
    u64::from_str_radix(digits, 16).ok().map(Stamp)
}

/// Blanks that were left by chance do not begin so.
const BLANKS_START: &str = " \t \t";

pub fn line_end(stamp: Stamp) -> String {
    match stamp.0 {
        0 => String::new(),
        bits => format!("{BLANKS_START}{bits:b}1")
            .replace('0', " ")
            .replace('1', "\t"),
    }
}

fn stamp_in_blanks(after_row: &[u8]) -> Option<Stamp> {
    let blanks = after_row.strip_prefix(BLANKS_START.as_bytes())?.iter();
    let digits = String::from_iter(blanks.map_while(|blank| match blank {
        b' ' => Some('0'),
        b'\t' => Some('1'),
        _ => None,
    }));
    u64::from_str_radix(digits.strip_suffix('1')?, 2)
        .ok()
        .map(Stamp)
}

/// The writer adds this to the effect of a dry run of no rows. That of an earlier version adds nothing.
pub fn ask(editor: &Editor, nodes: &mut Nodes, table: &TableDef) -> Result<TableConversions> {
    let edit = Edit {
        dry_run: true,
        ..Edit::of(TableShape::whole(table))
    };
    let (start, body) = (Instant::now(), edit.to_bytes());
    let answer = loop {
        let node = nodes.first().with_timeout(REQUEST_PATIENCE);
        match node.change_with_bytes("/v1/admin/import", &body, "offset") {
            Ok(answer) => break answer,
            // As text, since a dry run leaves nothing in doubt.
            Err(error) => ensure!(
                (error.is_temporary() || error.may_have_run()) && start.elapsed() < BATCH_PATIENCE,
                "{error}"
            ),
        }
        std::thread::sleep(RETRY_PAUSE);
        if let Ok(ready) = Nodes::ready_first(editor.fleet()?) {
            *nodes = ready;
        }
    };
    let added = |effect: &str| match effect.splitn(4, ' ').nth(3) {
        Some(text) => TableConversions::parse(text),
        None => Some(TableConversions::default()),
    };
    (answer["effect"].as_str().and_then(added))
        .context("the answer has no `effect`, so it is not a node's")
}

/// For a file that has been read as rows of the table.
pub fn check(
    bytes: &[u8],
    origin: Option<Origin>,
    table: &TableDef,
    conversions: &TableConversions,
) -> Result<()> {
    let signs = conversions.newer_signs.iter().flatten();
    let signs = NewerSigns(
        signs
            .map(|(column, word)| (loose_name(column), &word[..]))
            .collect(),
    );
    let ages = match Format::of(bytes, splitting(table, origin)) {
        Format::Json(text) => signs.ages_of_json(text, table)?,
        Format::Csv(csv) => signs.age_of_csv(csv, bytes)?,
    };
    for (stamp, age) in ages {
        if let Some(doubt) = doubt((stamp, &age), origin, conversions) {
            bail!(
                "row {} {doubt}, so its values may mean something else; \
                 if they are right for `{}` as it is now, give --converted",
                age.first_row,
                table.name
            );
        }
    }
    Ok(())
}

fn doubt(
    (stamp, age): (Option<Stamp>, &Age),
    origin: Option<Origin>,
    conversions: &TableConversions,
) -> Option<&'static str> {
    let is_export = stamp.is_some() || origin == Some(Origin::Export) || age.looks_exported;
    match stamp {
        None if origin.is_some_and(|it| it != Origin::Export) => None,
        Some(stamp) if stamp == conversions.stamp => None,
        Some(stamp) if stamp.names() != 0 => (stamp.names() != conversions.stamp.names())
            .then_some("was exported after other conversions than the table has had"),
        _ if conversions.newer_signs.is_some() && !age.is_newer => {
            Some("may be from before a conversion of the table")
        }
        _ => (conversions.may_have_others && is_export).then_some(
            "may have been exported before a conversion of which an earlier version of Worldkeep kept no full record",
        ),
    }
}

/// What the rows with one stamp, or with none, show.
struct Age {
    first_row: usize,
    is_newer: bool,
    looks_exported: bool,
}

type Ages = BTreeMap<Option<Stamp>, Age>;

struct NewerSigns<'a>(BTreeSet<(String, &'a str)>);

impl NewerSigns<'_> {
    fn are_in(&self, column: &str, value: &Json) -> bool {
        let has = |word: &str| self.0.contains(&(loose_name(column), word));
        let are_inside = |part| self.are_in(column, part);
        match value {
            _ if has("") => true,
            Json::Array(parts) => has(PARTS) || parts.iter().any(are_inside),
            Json::Object(parts) => {
                has(PARTS)
                    || parts
                        .iter()
                        .any(|(name, part)| has(name) || are_inside(part))
            }
            _ => false,
        }
    }

    fn ages_of_json(&self, text: &[u8], table: &TableDef) -> Result<Ages> {
        let mut ages = Ages::new();
        for (number, row) in json_rows(text)? {
            let end = row.as_ptr().addr() + row.len() - text.as_ptr().addr();
            let age = ages
                .entry(stamp_in_blanks(&text[end..]))
                .or_insert_with(|| {
                    let is_spaced = |name: &String| row.contains(&format!("\"{name}\": "));
                    Age {
                        first_row: number,
                        is_newer: false,
                        looks_exported: text.starts_with(b"{\"")
                            && !table.columns.iter().any(|it| is_spaced(&it.name)),
                    }
                });
            if !age.is_newer
                && !self.0.is_empty()
                && let Json::Object(values) = serde_json::from_str(row).unwrap_or_default()
            {
                age.is_newer = values.iter().any(|(name, value)| self.are_in(name, value));
            }
        }
        Ok(ages)
    }

    fn age_of_csv(&self, mut csv: Csv<'_>, bytes: &[u8]) -> Result<Ages> {
        let (mut header, mut cells, mut ages) = (Vec::new(), Vec::new(), Ages::new());
        csv.header(&mut header)?;
        let headings = Vec::from_iter(header.iter().map(|it| it.text.trim()));
        let stamp = headings.iter().find_map(|it| stamp_in_heading(it));
        while let Some(number) = csv.next_row(&mut cells)? {
            let age = ages.entry(stamp).or_insert(Age {
                first_row: number,
                is_newer: false,
                looks_exported: bytes.starts_with("\u{feff}".as_bytes())
                    || headings.contains(&GUARD_HEADING),
            });
            // An export guards a text that looks like JSON.
            age.is_newer = headings.iter().zip(&cells).any(|(heading, cell)| {
                self.are_in(
                    heading,
                    &serde_json::from_str(&cell.text).unwrap_or_default(),
                )
            });
            if age.is_newer || self.0.is_empty() {
                break;
            }
        }
        Ok(ages)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use worldkeep_schema::{Field, TableId, TableKind, Type, Visibility};

    /// `conversions` are as the writer tells them.
    fn takes(conversions: &str, text: &str, origin: Option<Origin>) -> bool {
        let table = TableDef {
            id: TableId(0),
            name: "hero".into(),
            kind: TableKind::Rows,
            columns: vec![Field::new("gold", Type::U32)],
            key: vec![0],
            indexes: Vec::new(),
            visibility: Visibility::Public,
            gone: Vec::new(),
        };
        let conversions = TableConversions::parse(conversions).unwrap();
        let checked = check(text.as_bytes(), origin, &table, &conversions);
        (checked.map_err(|it| assert!(it.to_string().contains("--converted")))).is_ok()
    }

    fn exports(stamp: u64) -> [String; 2] {
        let heading = heading(Stamp(stamp)).map_or(String::new(), |it| format!(",{it}"));
        [
            format!("\u{feff}gold{heading}\n7\n"),
            format!("{{\"gold\":7}}{}\n", line_end(Stamp(stamp))),
        ]
    }

    #[test]
    fn an_export_is_taken_only_after_the_same_conversions() {
        for (stamp, conversions) in [
            (0, "0 false false"),
            (6, "6 false true"),
            (9, "9 false true"),
        ] {
            for exported in [0, 6, 9] {
                let taken = exports(exported).map(|text| takes(conversions, &text, None));
                assert_eq!(taken, [exported == stamp; 2], "{exported} into {stamp}");
            }
        }
        let joined = exports(6)[1].clone() + &exports(0)[1];
        assert!(!takes("6 false true", &joined, None));
    }

    #[test]
    fn a_file_without_a_stamp_can_show_that_it_is_newer() {
        for (signs, text, is_taken) in [
            ("gems.", "gold,Gems\n7,1", true),
            ("gems.", "gold\n7", false),
            ("gold.[]", "gold\n[7]", true),
            ("gold.[]", "gold\n'[7]", false),
            (
                "gold.luck",
                r#"{"gold": {"age": 1}} {"gold": {"luck": 1}}"#,
                true,
            ),
            ("gold.luck", r#"{"gold": {"age": 1}}"#, false),
        ] {
            assert_eq!(
                takes(&format!("6 false true {signs}"), text, None),
                is_taken,
                "{text}"
            );
        }
        assert!(takes("6 false true", "gold\n7", Some(Origin::Typed)));
    }

    #[test]
    fn a_conversion_of_an_unknown_table_holds_up_only_earlier_exports() {
        let takes = |text: &str| takes("33554432 true false", text, None);
        assert!(takes("gold\n7") && takes(r#"{"gold": 7}"#));
        for (stamp, is_taken) in [(0, false), (1 << 24, false), (2 << 24, true)] {
            assert_eq!(exports(stamp).map(|it| takes(&it)), [is_taken; 2]);
        }
    }
}
