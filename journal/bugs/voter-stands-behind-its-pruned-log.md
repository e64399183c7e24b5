# A voter crashed when it stood for election behind its pruned log

Found by simulator seed 7301873, one of 5,000 new ones that a model ran for another mend. It has no script.

**How it showed.** A voter panicked in raft-rs: "unexpected error getting unapplied entries [292, 292): Store(Compacted)". It had applied entries up to 302 before it joined Raft, with a checkpoint at 291. It then saved one at 302, pruned its log, and stood.

**Cause.** A voter that waits for consent to a loss applies the commits that it knows of, so that its status shows them. If the loss was then mended, it started the library with only its checkpoint as committed.
Pruning goes by what was applied, so it could pass the library's commit before any primary had raised that. By reading, a running voter that went back to the restart rule had the same gap. A restart would have cured the crash, and no data was at risk.

**Fix.** The library starts with at least what the voter has released.

**What failed.** My first test ended the wait with `accept-loss`, and passed without the fix: that voter joined Raft in the same turn, while its commits still counted. In the second, `purge` never ended,
since the log had an entry past the commit. The third puts a disk back with the same log, and prunes on a voter that was empty.

**Cost.** None. **Test.** `a_voter_that_has_waited_for_consent_can_stand_after_it_has_pruned_its_log`, which panicked in the same place before.
