# A client that was reading was closed at every resume

Found by the simulator, in seed 4892 of commit 5e06522, which a model ran while it mended the clients.

**How it showed.** After the faults had ended, one player was closed as `Lagging` within milliseconds of each Welcome, for 20 s.

**Cause.** The player had over 20 outcomes to hear again, most of them reports of publishes. They came to 6 or 7 KB, and that seed bounds all outboxes together
at 4 KiB. The thread spares an outbox that waits for its turn. But the first frame filled the socket's 32 bytes, and from then on it was not spared, though it was the
only holder and under 20 ms behind. It came back for nearly the same bytes. Before [outboxes were counted at once](one-commit-kills-all-voters.md), the next count
was up to 125 ms away, by when such a client had usually read them.

**Fix.** The bound stretches to fit the largest holder that is not behind, as it does for the spared outboxes. So one reader always gets through. It is still closed once
its socket takes nothing for half a second.

**What failed.** That alone left the seed failing, with 6,396 bytes against 6,325. The stretched bound left an eighth for all else, and had swallowed the
allowance for waiting queries. That allowance now comes on top, and the seed passes on that commit.

**Options not built.** Sparing all who are not behind would leave a wave of logins without a bound. Counting less often would bring back the bug that counting at once mended.

**Cost.** A thread may pass its bound by what one client has to read, and reads no transaction meanwhile. A real node's bound is 128 MiB, which one client's snapshot, outcomes
and burst do not reach, so this was seen only with the simulator's.

**Test.** `a_reader_that_alone_passes_the_bound_catches_up_unless_it_stalls`.
