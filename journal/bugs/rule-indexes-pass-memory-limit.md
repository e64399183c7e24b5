# Rules' indexes were counted without their keys

Found by a model that reviewed the causes of other finds.

**How it showed.** A rule with eight branches copied an index on 500 bytes of text. A voter died with the world at 55% of its limit.

**Cause.** Only committed state keeps those indexes, so the writer counted 72 bytes a row for each. A hint's count of partners was left out.

**Fix.** A column counts as the longest value of its type. For texts and lists, every copy of the table adds up the real lengths. Partners count by their distinct values.
Measuring every column would be more exact, but each new rule would then take a pass over its table.

**Cost.** Worlds with such rules count higher. A publish whose rule first indexes a text or a list passes once over that column while calls wait.

**Test.** The load `Letters` in `engine/writer/tests/held_memory`.

## A conversion's dry run passed, and its publish was refused

The plan took a converted table to be as large as the old one, and so left out every new index on it. It now builds the new indexes on a sample of the old rows, by the columns' names.
Running the conversion on that sample would be more exact, but a conversion may take any time for a row while calls wait. Assuming that all keys differ would refuse publishes that fit.
So a conversion that changes the indexed values can still surprise, and the dry run says that it has only estimated. Both cases are in `engine/writer/tests/all/migrations.rs`.
