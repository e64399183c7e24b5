# An old export put gold into a column of copper

Script: `import-puts-old-values-in-a-converted-column`. A model that tested import, export and the HTTP API found it.

**How it showed.** A conversion turned `gold` into `#[was("gold")] copper`, at 100 to 1. JSON Lines from before it were imported, and 7 gold became 7
copper.

**Cause.** Import accepts former names, and nothing said that a conversion had come with this one.

**Fix.** The publish [marks the name](../marks-in-gone.md), at any depth. Import and replace then refuse it. A plain rename still takes old files.

**Cost.** Conversions that an earlier release ran have no mark. One that keeps a column's name cannot be seen in a file at all. [A later mend](import-overlooks-a-conversion-that-kept-the-name.md) covers both.

**Test.** `data` in `crates/cli/src`, and `older_clients` in `engine/logic/tests/all`.
