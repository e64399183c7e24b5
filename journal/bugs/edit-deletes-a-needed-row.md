# An edit went by rows that had changed since it read them

Scripts: `edit-deletes-a-needed-row`, `edit-prints-rows-that-never-were` and `edit-starved-by-a-namesake`, from a model that tested the tools for data.
The manual admitted the first.

**How it showed.** `DELETE FROM guild WHERE id NOT IN (SELECT guild FROM member)` left 14 members without a guild. With a busy column that the statement did not name, 19 of 20 edits
printed other rows than the log has. And 10 of 10 edits of the table `score` were refused while its column `score` was busy.

**Cause.** A node found the rows, and the writer later compared only those rows, in the columns that shared a name with any word of the statement. So it saw no subquery and no
row that came to match, and merged the edit into rows that the node had not seen.

**Options.** Only the last was built.

- Compare whole rows. That mends the printing alone, and every move of a hero then refuses an edit of their gold.
- Check every commit since the read against the statement's conditions. The writer would have to keep its recent changes, which is work for every call. And the script's
  edit would never commit, since a guild is joined every 100 µs.
- Find the rows in the writer. `operators-data.md` had ruled that out as a second query engine, but the views' one-off reader needs only a world.

**Fix.** `Action::Statement` takes the text to the writer, which reads and writes with no call in between. The repeats in the node and in the command are gone. The node still
tries the statement first, in slices, so one that is wrong, too large or finds nothing never reaches the writer.

The real rows have to come back somehow. In the outcome they would stay in the stream for an hour, and so survive the `purge` that follows a `DELETE`. So the outcome has only
their number, and the node takes the rows from its history of commits. A row that had the new values already is counted and no longer printed.

**Cost.** Calls wait for the edit's read. These are four runs of each, on 3,000,000 rows, with release builds on a machine whose load was about 55 on 32 cores:

| Edit | Slowest call meanwhile, before | After |
| --- | --- | --- |
| One row by its key | 12 to 16 ms | 6 to 17 ms |
| 5,000 rows by a scan | 23 to 26 ms | 136 to 218 ms |

The read is bounded by an administrator's 4,000,000 rows. A primary of the last release cannot decode the new action, so all voters must be upgraded before an edit.
A statement's outcome in the log has the number of rows after the name.

**Tests.** `an_edit_goes_by_the_rows_and_the_subquery_of_its_own_offset` and `an_edit_of_a_busy_row_gets_through_and_shows_what_the_log_has`, in `crates/cli/tests/all/edits.rs`.
Both fail without the fix. The second at first edited only the busy column, whose rows the old code printed rightly whenever it got through. It now edits a quiet one too.
