# A search followed another row after an archive's first publish

**Found by** a model that tested the mends of the archive on real processes.

**How it showed.** An archive's first commit was a publish that swapped the keys of two items. `changes item 2 --call craft` showed the other item, and exited with 0. With `--after` it stopped and said why.

**Cause.** The index cannot follow a publish that has no epoch before it, so the log is replayed for one. A search skipped that if its `--call` or `--caller` hid the publish. Only a feed of one row was excepted.

**Fix.** Every search for one row is excepted.

**Cost.** Such a search replays the log if its range includes a publish that is the first commit of the archive, or the first after a gap.

**Test.** `a_search_by_key_notices_that_an_archives_first_commit_gave_its_row_another_key` in `crates/cli/tests/all/searches.rs`.
