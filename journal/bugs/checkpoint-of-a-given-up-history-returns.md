# The checkpoint of a history that was given up came back

A model that tested replication and storage ran `accept-loss` on a sole voter that could not read its newest checkpoint. At a later restart the file could be read, and the voter
served the old history without the calls since.

**Cause.** Pruning deleted only checkpoints with lower indexes. Start-up took the highest, and took one that the log does not hold for a peer's.

**Fix.** The first pruning deletes every checkpoint that the start passed over. Since files get put back, start-up also passes over one in whose place the log has committed other entries.

Comparing with the log's last entry would have been simpler, and wrong: a peer's checkpoint may rightly replace uncommitted entries of a later term.
The file is deleted just after the consent, not before. A crash between them can bring back the old history only while the new one has no commit on that disk.

**Cost.** None. No format changed.

**Test.** `a_checkpoint_that_was_given_up_is_deleted_and_never_loaded_if_it_is_put_back`.
