# A search of a time that the archive lacks finds nothing, and succeeds

**Found by** a model that tested the archive.

**How it showed.** `--since` and `--until` lay after the end of an archive whose command had died. `--until 14:30:00` was read as fourteen and a half hours ago,
which was before the archive's start. Both searches printed nothing, with status 0.

**Cause.** The end was only noted, and `--until` was never compared with the start. The parser of spans takes the form of a clock.

**Fix.** A time that lies outside the history fails the search. A span may have no colon.

**Cost.** `--until` with the present time fails on a running archive, after it has printed all that it has.

**Tests.** `a_search_that_means_nothing_or_may_miss_something_fails`, and the random test of [filtered reads](../filtered-reads.md).
