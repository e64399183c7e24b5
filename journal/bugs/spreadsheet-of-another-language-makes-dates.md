# A spreadsheet in an unlisted language could turn a name into a date

The model that mended [the first such case](spreadsheet-rewrites-unguarded-cells.md) left this open.

**How it showed.** An export left `ian 5` or `Μαΐ 5` without an apostrophe. Spreadsheets had made dates of such texts in each language that was tried, and
`import --replace` stores what they save.

**Cause.** The guard went by lists of months and currencies, which can never be whole.

**Fix.** The lists are gone. Every text with a digit is guarded, and one with the sign for a month or an hour in Chinese or Japanese. No spreadsheet was
run for this mend.

**Cost.** `hero 7` now has an apostrophe too. A file from elsewhere with a text like `'tis 7` needs its `--origin`.

**Test.** `any_text_comes_back_and_none_is_taken_for_more` in `crates/cli/src/data/cells.rs`.
