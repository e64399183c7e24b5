# `changes` reported a rollback that never happened

Found by a model that tested as an operator, who started a feed from the offset and term in `status`.

**Cause.** Two numbers were called "term". The status had the count of elections, and `changes` wanted that count with its 32 random bits.

| Option | Verdict |
| --- | --- |
| Put the full term in the status's `term` | Exact, but the manual calls that field a count, and Emberfall's own monitor subtracts two of them. |
| Compare counts only | A restore starts the count again, so a feed would go on into another history in silence. |
| Add `full_term`, and also take a count | Chosen. The table shows the full term, of the same instant as the offset. |

The first mend let a count stand for each term of the world's past that had it. That was a wrong answer, which a model that tested it found:
a restored world reached the erased term's count and offset again, and the feed went on into the other history in silence.

An erased term leaves no trace, so a count can vouch only for offsets that every history of this world shares. Those end at the first term that did
not begin with a hand-over, since a node cannot tell a restart from a rollback. Beyond it the command asks for the full term, which the table of
`status` shows. That includes a world that has only had a failover.

**Tests.** `a_feed_starts_from_a_status_unless_a_restore_has_erased_that` and `a_count_of_elections_does_not_carry_a_feed_into_another_history`.
