# A running voter asked for one that was set aside

**Found by** a model that played `a_disk_of_the_erased_history_is_kept_out_though_it_took_a_checkpoint_across_the_fork` with more seeds. Seeds 4, 7 and 18 of 24 failed.

**How it showed.** Voter 2 was running, voter 1 restarted, and voter 3 came back with a disk of an erased history. Nobody served, which is right. But voter 2 told its operator to start voter 3, which was running.

**Cause.** There are two endings. If the erased disk knows of a later run in seat 2, voter 2 goes back to the restart rule, and all three find the fork. The fixed seeds all ended so.
Otherwise voter 2 keeps its seat, and its answer shows voter 3 that its disk is foreign. Voter 3 is then set aside and answers nothing, so voter 2 took it for silent.

**Fix.** A voter that waits for one whose disk is set aside says so, in the same words as the others. It costs nothing.

**Test.** That test now has eight seeds. In the second ending it requires that all three name voter 3, and that none serves.
