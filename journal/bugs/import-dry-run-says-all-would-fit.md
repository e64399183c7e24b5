# A dry run said that all rows would fit, and a quarter did

Script: `import-dry-run-says-all-would-fit`, from a model that tested the operator's tools, and `import-dry-run-ignores-longer-index-keys`, from one that tested the first mend.

**How it showed.** "All 40000 rows would fit", and then the import stopped after 9,541, in a world too full for a player's insert.

**Cause.** Each batch is tried alone and undone, so none meets the limit that they reach together.

**Fix.** A dry batch tells how much memory it would add, by the measure that the writer refuses rows by, and how much room the table has. The command adds them up, and refuses the
file before it changes anything. The file alone would not do: the command cannot know which of its rows are there already.

**A wrong guess.** The first mend took that measure to jump as tables double, and so had the command estimate from the rows and bytes added. That missed longer keys in an ordered
index, and was 0.5% short for plain rows. The measure is plain arithmetic, so the estimate was deleted.

**Cost.** A value that an index groups is counted once in each batch that brings it, so the sum can be a little high.

**Tests.** `an_import_that_would_fill_the_world_is_refused_whole` and `a_dry_edit_tells_what_it_would_add_with_its_index_keys`.
