# Slow downloads disconnected the readers of a large tick

**Found by** a model that tested the memory budget before its release.

**How it showed.** Two players kept up with ticks of 5 MB on a node of 256 MiB. Once 40 others began slow downloads, both were disconnected.

**Cause.** Readers of a large transaction could borrow from the share for downloads only while half of it was free. A line of downloads keeps it full.

**Fix.** Loans are counted apart, and may come to half of the share whatever the downloads hold. They count in the share too, so the next downloads wait until it has room again.
That alone still lost one of the two, even with no downloads, since half of the share held only one loan of 5 MB. So a reader now borrows what is left, which may be enough with its thread's own room.
Keeping that half free for loans would have halved the downloads of every node, though few worlds have such ticks.

**Cost.** Loans can take a full share past its limit by half, which is an eighth of what the session threads and downloads have together. Readers who need more than the loans and their threads' room are still closed.

**Test.** `readers_of_large_ticks_stay_while_downloads_fill_the_share`, in `engine/sessions/tests/all/downloads.rs`.
