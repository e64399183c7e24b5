# An archive that is run once gets a gap

**Found by** a model that tested the archive.

**How it showed.** An archive was kept by `archive --once`. After 10 s away and 300 MiB of log, it lacked 840 commits.

**Cause.** The hold was sent before any link was up, and again after 200 ms. A short run had ended by then, and nothing waited for an answer.

**Fix.** The hold is sent when a link comes up, and the command ends only once a majority has confirmed it. [The design](../archive-holds.md) has the options.

**Cost.** A run takes one more round trip, or half a second while a voter is down. `--once` fails if no majority answers in 30 s.

**Tests.** `a_short_run_holds_the_log_whatever_a_copy_of_its_archive_does`, and `engine/cluster/tests/all/log_holds.rs`.
