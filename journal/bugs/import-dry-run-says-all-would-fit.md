# A dry run said that all rows would fit, and a quarter did

Script: `import-dry-run-says-all-would-fit`, from a model that tested the operator's tools.

**How it showed.** "All 40000 rows would fit", and then the import stopped after 9,541, in a world too full for a player's insert.

**Cause.** Each batch is tried alone and undone, so none meets the limit that they reach together.

**Fix.** A dry batch tells how many rows and bytes it would add, and how much room the table has. The command adds them up, with a row's overhead from its own copy of the
file's rows, and refuses the file before it changes anything. The file alone would not do: the command cannot know which of its rows are there already.

**Cost.** The command's copy now has all of the table's indexes, and not only the unique ones.

**Test.** `an_import_that_would_fill_the_world_is_refused_whole`.
