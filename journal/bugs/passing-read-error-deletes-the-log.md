# A passing read error made a voter delete its log

A model that tested replication and storage made reads of the log fail while a world's only voter started. The voter said that it waited for an operator, and deleted the intact
segment within a second. Three voters did the same if they had the error together.

**Cause.** Repair takes the world in memory for a good copy, and prunes. Entries that the start could not read are not in memory.
The log also pruned without being asked: a limit of 0 let it delete every segment before one that began with an empty log.

**Fix.** `VoterStore::prune` holds deletions back while the log once went further than it does, until the restart rule finds no loss,
the spare's primary has its commits, or an operator accepts the loss. The log deletes nothing before its first `Job::Prune`.
Pruning nothing at all until the log is whole was rejected: a damaged voter with a full disk must make room for a peer's checkpoint.

**Cost.** A voter that waits keeps its damaged files. The second start still asks for `accept-loss`, though it has every entry again, because the first recorded a loss of unknown extent.

**Test.** `no_record_is_lost_whichever_files_cannot_be_read_for_one_start` tries every subset of the files, with one voter and with three. Earlier tests had only lasting damage.
