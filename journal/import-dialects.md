# Import reads a file's dialect before its cells

Six wrong values of `import` had one cause: each cell was guessed at alone, and each earlier mend had added one more guess.

## Options

| Option | Result |
| --- | --- |
| A list of named dialects, narrowed by the file, which must agree on each cell | Not built. People mix them, as in a typed file with `NULL`, and an edited export fits none |
| Narrowing by contradiction alone | Not built. One edited apostrophe would prove that a file is no export, and all its other guards would be stored |
| Four habits, each present, absent or open | Chosen. A cell is refused only if an open habit decides its value |
| Reading the file twice and comparing | Chosen for the text format of `COPY`, which differs in how cells are cut |

## The test

`random_tables.rs` writes 2,000 tables in each of seven ways. Each must be read exactly, or be refused with an origin that reads it exactly.
The writers are written from those programs' documented formats; the programs were not run.

It found three mistakes in the first version: advice that named no origin that worked, ordinary CSV of one column that was taken for `COPY`, and a typed `""` that was skipped as a blank row.

## What no file can tell

A database's file without any `NULL` has the bytes of a spreadsheet's, so its empty optional texts read as `None`. A `COPY` of one column has no tab, so its quotes and empty lines read as CSV's.
Refusing those would refuse ordinary spreadsheets. The test leaves both out. `--origin copy-text` reads `COPY` rightly.
