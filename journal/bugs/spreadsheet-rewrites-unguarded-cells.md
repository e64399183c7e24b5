# A table came back changed from a spreadsheet, or ran a player's formula

Scripts: `spreadsheet-rounds-floats`, `spreadsheet-rewrites-unguarded-cells`, `export-lets-a-formula-run`, `import-misreads-thousands` and
`export-does-not-import-back`, from a model that tested the data commands.

**How it showed.** After export, LibreOffice and `import --replace`, 1.2549e-7 was 1.25e-7. In German, 1.125 was 1125 and the name "Mai 5" a date. The name
`Ann;=6*7` ran as a formula. A price of `1.200` beside `0,5` was read as 1.2. A row with the key `None` and no other value was skipped, and an untouched
export was refused for a NaN whose sign bit was set.

**Cause.** The guard knew only the start of a text, only English, and no floats. It also took a cell to end only at a comma.

**Options for texts.** Guarding every text needs no list of languages, but puts an apostrophe before each name in the sheet. Guarding each text with a digit
does that to `hero 7`. Neither was built. A text is guarded if it has two numbers, or one beside a month or a currency, or is a truth value, by lists for Europe's main
languages. A language that is not listed can still rewrite such a text: in `polish-spreadsheet-turns-names-into-dates`, a model that tested this mend saw `X-5` and `tammi 5` become
dates, and Roman numerals and four more languages were added. Only LibreOffice was tried, and most of all in English and German; what is said here of Excel is from memory.

Quotes stop LibreOffice from parting a cell at a semicolon, but not a reader that parts at semicolons alone, for which a quote inside a line means
nothing. So a text with a formula after one is written as escaped JSON. That form also carries CR and NUL, which a spreadsheet drops, and `None` in a key.

**Options for floats.** Guarding all of them would leave nothing to calculate with. One of up to two decimals stays bare. If a spreadsheet takes 2.5 for a date, the
import refuses that cell by name. An `f32` is written in its own shortest digits, or 0.1 would have needed a guard.

**NaN.** Writing `-NaN` would have changed the JSON of the HTTP API, and still lost the other bits. The writer instead takes a row for the same if it prints the same.

**Cost.** More cells have an apostrophe, and integers get one from 12 digits on.

**Tests.** Those of `cells.rs`, and `a_row_is_the_same_whichever_nan_it_has`.
