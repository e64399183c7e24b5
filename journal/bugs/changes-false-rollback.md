# `changes` reported a rollback that never happened

Found by a model that tested as an operator, who started a feed from the offset and term in `status`.

**Cause.** Two numbers were called "term". The status had the count of elections, and `changes` wanted that count with its 32 random bits.

| Option | Verdict |
| --- | --- |
| Put the full term in the status's `term` | Exact, but the manual calls that field a count, and Emberfall's own monitor subtracts two of them. |
| Compare counts only | A restore starts the count again, so a feed would go on into another history in silence. |
| Add `full_term`, and also take a count | Chosen. The table shows the full term, of the same instant as the offset. |

A count stands for each term of the world's past that had it. If those disagree about the offset, as after a restore, the command asks for the
full term. A count cannot show that its term was erased whole and its number used again. Only the full term does, and the manual says so.

**Tests.** `a_feed_starts_from_a_status_unless_a_restore_has_erased_that`, and the one in `crates/cli/src/data/changes/start.rs`.
