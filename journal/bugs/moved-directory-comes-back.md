# A directory that was moved aside came back

A model that tested replication and storage moved a spare's directory aside and restarted it five seconds later, as its status said. It waited as before.

**Cause.** The running process took the move for damage, and wrote the unwanted history into a new checkpoint.

**Fix.** A node that waits for an operator to choose a history neither inspects nor repairs its files. The status and the guide also say to stop it first.

**Test.** `three_old_disks_wait_for_consent_beside_the_spare_which_keeps_its_commits` now also removes the files while the spare runs.
