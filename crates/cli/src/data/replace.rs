//! `worldkeep replace`: makes tables hold just what their files do, in one transaction.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use worldkeep_protocol::{Replacement, TableRows};
use worldkeep_schema::{Codec, Schema};

use super::edit::make_once;
use super::{Editor, FileOptions, table_of_rows};
use crate::outcome;
use crate::request_ids::Nodes;
use crate::terminal::{printable_line, progress};

const PATH: &str = "/v1/admin/replace";

#[derive(Args)]
pub struct Replace {
    /// Files as for `import`. Each is for the table that it is named after, unless it is given as TABLE=FILE
    #[arg(required = true, value_name = "[TABLE=]FILE")]
    files: Vec<String>,
    #[command(flatten)]
    options: FileOptions,
    #[command(flatten)]
    editor: Editor,
}

impl Replace {
    pub fn run(self) -> Result<()> {
        let mut nodes = Nodes::ready_first(self.editor.fleet()?)?;
        let schema = Schema::from_bytes(&nodes.first().get_bytes("/v1/schema?binary=true")?)?;
        let read = |file: &String| {
            (self.read(file, &schema, &mut nodes))
                .with_context(|| format!("nothing was replaced, because of {file}"))
        };
        let body = Replacement {
            tables: self.files.iter().map(read).collect::<Result<_>>()?,
            by: String::new(),
            dry_run: self.editor.dry_run,
        }
        .to_bytes();
        ensure!(
            body.len() <= Replacement::BYTES_MAX,
            "the rows have {} bytes, over the limit of {} for one transaction; use `import` for more",
            body.len(),
            Replacement::BYTES_MAX
        );
        let answer = match self.editor.dry_run {
            true => nodes.first().change_with_bytes(PATH, &body, "offset")?,
            false => make_once(&mut nodes, |node, id| {
                node.change_with_bytes(&format!("{PATH}?request_id={id}"), &body, "offset")
            })?,
        };
        let mut lines = (answer["report"].as_str().unwrap_or_default().lines()).map(printable_line);
        let Some(offset) = answer["offset"].as_u64() else {
            lines.for_each(|line| show!("{line}"));
            progress("nothing was changed, as asked");
            return Ok(());
        };
        let written = lines.try_for_each(outcome::show_done);
        progress(&format!("committed at offset {offset}"));
        written
    }

    fn read(&self, argument: &str, schema: &Schema, nodes: &mut Nodes) -> Result<TableRows> {
        let named = argument
            .split_once('=')
            .filter(|(name, _)| !name.contains(['/', '.']));
        let path = PathBuf::from(named.map_or(argument, |(_, path)| path));
        let table = match named {
            Some((name, _)) => table_of_rows(schema, name)?,
            None => table_of_rows(
                schema,
                &path.file_stem().unwrap_or_default().to_string_lossy(),
            )
            .context("give it as TABLE=FILE, or name it after its table")?,
        };
        let text = crate::files::read(&path)?;
        let rows = self.options.rows(&text, table, true)?;
        self.options
            .check_age(&text, table, (&self.editor, nodes))?;
        Ok(TableRows {
            table: table.name.clone(),
            columns: table.columns.clone(),
            rows: rows.into_iter().flat_map(|(_, row)| row).collect(),
        })
    }
}
