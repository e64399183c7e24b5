# A restarted voter never caught up over a narrow link

Found twice: by a model that tested the voters (`restart-on-a-narrow-link`), and by one that checked a record of clients' requests
(`voter-never-catches-up`). Below about 25 Mbit/s the voter's log stood still, while its link stayed full.

**Cause.** The copy counted only whole answers as progress. It asked again every 200 ms, and each repeat drew another 512 KiB. After 2 s it took a
new nonce, which made all the queued answers stale. The download of a checkpoint had been mended for this, in its own copy of the logic. An
existing test had a slow link, but entries of 512 bytes, so an answer never took 200 ms.

**Fix.** Both now use `Transfer`. Any arriving bytes are progress, nothing is repeated meanwhile, and repeats get rarer in a long silence. A repeat is
answered with one entry.

**Result.** 30 MB at 10 Mbit/s take 24 s, which is the link's own time, and 31 MB are sent. 20 MB at 12 Mbit/s take 14 s.

**Cost.** After several lost requests in a row, the next comes up to 2 s later.

**Tests.** `a_log_crosses_a_narrow_link_about_once` and `a_voter_catches_up_over_a_narrow_link_while_the_log_grows_and_is_pruned`, both with the
default sizes of entries.
