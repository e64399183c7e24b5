//! `worldkeep export`: one table as of one offset.

use std::io::{self, BufWriter, Write};

use anyhow::{Result, bail, ensure};
use clap::{Args, ValueEnum};
use worldkeep_backup::Point;
use worldkeep_logic::migration::Stamp;
use worldkeep_schema::{Offset, TableDef};

use super::file::json_line;
use super::replay::{Replayed, Source, WorldReplay};
use super::{Progress, cells, conversions, table_of_rows};
use crate::terminal::{progress, unless_unread};

#[derive(Args)]
pub struct Export {
    table: String,
    #[arg(long, value_enum, default_value_t = ExportFormat::Csv)]
    format: ExportFormat,
    /// The table as it was at this offset [default: the latest]
    #[arg(long)]
    offset: Option<u64>,
    #[command(flatten)]
    source: Source,
}

#[derive(Clone, Copy, ValueEnum)]
enum ExportFormat {
    /// For spreadsheets
    Csv,
    /// JSON Lines, for programs
    Jsonl,
}

impl Export {
    pub fn run(self) -> Result<()> {
        progress("loading a copy of the world");
        let replay = self.replay()?;
        let world = replay.world();
        let table = table_of_rows(world.schema(), &self.table)?;
        let stored = world.table(table.id).expect("a table of the schema");
        let mut rows = Vec::from_iter(stored.rows());
        rows.sort_by_cached_key(|row| {
            let mut key = Vec::new();
            stored.layout().write_ordered(row, &table.key, &mut key);
            key
        });
        unless_unread(self.write(table, &rows, Stamp::of(world, table.id)))?;
        let mark = world.history_mark();
        progress(&format!(
            "{} rows at offset {} of term {}",
            rows.len(),
            mark.offset,
            mark.term
        ));
        replay.finish()
    }

    fn replay(&self) -> Result<WorldReplay> {
        let wanted = self.offset.map(Offset);
        let mut replay = self
            .source
            .open(wanted.map_or(Point::End, Point::Offset), false)?;
        let mut is_abandoned = false;
        loop {
            let offset = replay.world().offset();
            if let Some(wanted) = wanted.filter(|&wanted| wanted <= offset) {
                ensure!(
                    wanted == offset,
                    "offset {wanted} is no longer here; the next is {offset}"
                );
                return Ok(replay);
            }
            match replay.step()? {
                Replayed::Current if is_abandoned => bail!(
                    "the backup was cut short after offset {offset}; for the table as it was then, give --offset {offset}"
                ),
                Replayed::Current if replay.is_abandoned() => is_abandoned = true,
                Replayed::Current | Replayed::End => {
                    ensure!(wanted.is_none(), "the latest offset is {offset}");
                    return Ok(replay);
                }
                Replayed::Record | Replayed::Gap(_) => {}
            }
        }
    }

    fn write(&self, table: &TableDef, rows: &[&[u8]], stamp: Stamp) -> Result<()> {
        let mut out = BufWriter::new(io::stdout().lock());
        let mut meter = Progress::new("written", rows.len());
        let (all_rows, layout) = (rows, table.layout());
        let rows = rows
            .iter()
            .enumerate()
            .map(|(done, row)| (meter.tell(done, format_args!("")), row).1);
        if let ExportFormat::Jsonl = self.format {
            let (ty, end) = (table.row_type(), conversions::line_end(stamp));
            for row in rows {
                writeln!(out, "{}{end}", json_line(&ty.json_of(row), &ty))?;
            }
            return Ok(out.flush()?);
        }
        // Without it, Excel takes the file to be in the machine's own code page.
        out.write_all("\u{feff}".as_bytes())?;
        // This has it quote a cell with a semicolon, at which spreadsheets part cells too.
        let mut out = (csv::WriterBuilder::new().comment(Some(b';'))).from_writer(out);
        let io_error = |error: csv::Error| match error.into_kind() {
            csv::ErrorKind::Io(error) => error,
            other => unreachable!("all rows are as long as the header: {other:?}"),
        };
        let cell = |position: usize, value: &[u8]| {
            let ty = &table.columns[position].ty;
            cells::write(
                ty.json_of(value),
                ty,
                table.key.contains(&(position as u16)),
            )
        };
        let guards_text = all_rows
            .iter()
            .flat_map(|row| layout.split(row).enumerate())
            .any(|(position, value)| {
                cells::holds_text(&table.columns[position].ty)
                    && cell(position, value).starts_with('\'')
            });
        let names = table.columns.iter().map(|column| column.name.as_str());
        let guard = guards_text.then(|| cells::GUARD_HEADING.into());
        let marks = Vec::from_iter(conversions::heading(stamp).into_iter().chain(guard));
        (out.write_record(names.chain(marks.iter().map(String::as_str)))).map_err(io_error)?;
        for row in rows {
            let cells =
                (layout.split(row).enumerate()).map(|(position, value)| cell(position, value));
            (out.write_record(cells.chain(marks.iter().map(|_| String::new()))))
                .map_err(io_error)?;
        }
        Ok(out.flush()?)
    }
}
