# An import that changed no row used up a table's ids

Script: `reimport-uses-up-the-ids`, from a model that tested the tools for data. The manual admitted that inserting a very high id does the same.

**How it showed.** A game kept its bank under `u64::MAX`. After an untouched export was imported, every `join` failed for good with "a counter has run out of values".

**Cause.** The command reserved the file's highest id, whether or not its row was new.

**Fix.** The writer raises the counter for the rows that it really inserts. Raising it batch by batch is not enough, since the game could take an id that a later batch brings. So each
dry run answers with its highest new id, and the real batches reserve the highest of those.

That left the bank's row fatal in a world that lacks it. Refusing such an id would make the row impossible to put back, and having `next_id` skip taken keys would add a look-up to every use.
So an id in the last 256th of its type's range does not raise the counter. Any other leaves a `u32` 16 million ids. A game that counts up into that last part can meet a taken id.

**Cost.** The new `import` needs upgraded nodes, and says so.

**Tests.** `only_the_new_rows_of_a_file_raise_the_counter` in `crates/cli/tests/all/imports.rs`, and `only_a_new_id_below_the_top_of_its_range_raises_the_counter` in `edits.rs`
beside it. Both fail without the fix.
