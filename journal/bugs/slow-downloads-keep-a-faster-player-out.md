# Slow downloads kept a faster player out

**Found by** a model that tested the mends of sessions. Release a7d56ffb does not have it.

**How it showed.** On a voter of 1 GiB, eight players read 15 MB each at 40 KB/s. Another who read as much at 400 KB/s was closed as `Lagging` again and again.

**Cause.** The [loans for large readers](one-download-freezes-other-players.md) went to those who came first, and were never recalled.

**Fix.** Each loan notes when its download will end at its present pace. A download that would be closed takes the loan that will last longest, and is on trial for 3 s.
Nothing is recalled while a loan that is large enough is on trial, or will end within 10 s. So slow newcomers take only from each other, and the other downloads end.

**Not chosen.** Recalling the oldest loan would let no slow reader finish. A line for loans would make the faster player wait six minutes. Sparing a reader in each thread
for its trial would add up to more than a small node has.

**What it costs.** While all is lent, the slowest download begins again. There is one trial at a time, so a player may need several tries if many slow ones keep coming back.

**Tests.** `the_slowest_download_gives_its_loan_to_a_newcomer` and the one after it went with the recalls, when [a line replaced those](slow-players-evict-each-others-downloads.md).
