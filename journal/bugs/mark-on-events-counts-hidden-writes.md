# The mark on missed events counted hidden writes

**Found by** a model that tested [the mend for a stealthed unit](events-flag-shows-a-stealthed-unit.md).

**How it showed.** A player came back to a snapshot after 4,000 commits. It was marked as lacking events if each had 60 whispers for somebody else, and not if each had one.

**Cause.** The search for missed events ended at an exact amount of work, about 10 ms' worth, and that included the hidden writes which it passed.

**Fix.** A search has no limit until its client has waited for a second, unless the node is already giving a crowd snapshots in place of resumes. After that the old limit holds, with a margin of up to a quarter,
which is drawn from the node's clock. So the mark says that the search was long, and about as exactly as a client's own clock would. The guide admits that time shows how often hidden rows are written.

| Other way | Why not |
| --- | --- |
| No limit but the deadline of 5 s | [A crowd took twice as long](crowd-with-ruled-events-comes-back-slowly.md) |
| Count only commits, which are no secret | A commit can have thousands of events, so it is the same |
| Count measured time | A busy machine would then cost players events that are easy to find |

**Cost.** 2,000 players with ruled events came back in 9.1 and 9.4 s, against 8.2 and 5.6 before, on a debug build and a busy machine. A lone player can wait a second longer for a snapshot, and gets more of its events.

**What cannot be mended.** A node keeps 32 MiB of commits, hidden writes included, since other players see those. A player who was away for longer gets a snapshot and the mark, and so learns that about that much was written.
A history of bounded size must forget sooner when more is written. To hide that, it would have to forget as soon as the largest commits could have filled it, and then nobody could resume.
A second look found no way round that. A history for each table would still be filled by the hidden rows of a table that she reads. One for each player would have to route every commit for all who are away.
The log on disk is bounded too.
`a_snapshot_does_not_show_that_hidden_writes_have_filled_the_history` is expected to fail.

**Tests.** In `engine/views`: `the_mark_on_missed_events_does_not_show_how_many_were_hidden`, the test after it, and the random `hidden_writes_change_no_snapshot_nor_its_mark`.
In `engine/sessions`: `a_long_search_for_missed_events_ends_only_once_its_client_has_waited`.
