# An import went on into a restored world

A model that tested the operator's tools found it with `import-goes-on-into-a-restored-world`. The nodes were stopped and restored within the import's 60 s of
patience. It ended with 0 and "imported 200000 rows", and the world had about 191,000: the file without its head.

**Cause.** A worker learns of an erased history when it sends its stream's next ID. But after a batch that did not run, the import takes a new stream, so that a
stream's IDs go on standing for consecutive batches. It never sent the old ID again, and did not compare the world's id.

**Fix.** Once it has the new stream, it compares the world's id and cancels the ID that it gave up. A world can do that only if it has all earlier requests of that
stream. Otherwise the import stops with 3, says that imported rows may be gone, and offers no row to go on from. The order matters: an outage may come between a check
and a new stream, but one after the stream's birth takes the stream with it.

**Options that I did not try.** The world's id alone, or a header that carries it, would miss disks that go back and `accept-loss`, which keep the id. Keeping the old
stream would break the count that `--request-id` relies on, since some refusals use an ID up. Cancelling the last batch that was made would use its ID up if just that batch was lost.

**The other commands that take several requests**, by reading:

| Command | Across a restore |
| --- | --- |
| `rolling-restart` | waited through the outage, and went on in the new world. It now stops. |
| `found`, `restore` | took any world that the voter came to serve for their own. They now compare the id. |
| `call`, `edit` | use one ID, which a world without its stream refuses |
| `purge`, `drain` | notice that the node has restarted |
| `accept-loss` | asks for 15 s, and only a voter that waits for consent takes it |

**Cost.** One more request at the start, and two for each retry.

**Tests.** `an_import_goes_on_after_an_outage_only_if_the_world_has_kept_its_batches` has a restore, a rollback and a plain restart, each after a refusal and after a lost answer.
`a_rolling_restart_does_not_go_on_into_another_world` and `a_world_that_was_founded_since_does_not_pass_for_this_one` cover the other two. All three failed before.
