# The feed's advice kept a deleted row

**Found by** a model that tested the mends of import and the feed. It was a lead from reading, and no run confirmed it.

When a table's name passed on, the feed advised its new name. If that had been another table's, the next feed began with that table: it missed a deletion, or gave the first advice again (`feed-advice-goes-in-a-circle`). It now advises the feed of all tables there.

**Test.** None yet.
