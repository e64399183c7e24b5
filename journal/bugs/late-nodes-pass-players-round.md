# Late nodes passed players round

**How it showed.** The model of slow nodes found it, once its nodes estimated their room as cautiously as real ones. Seven of 25 nodes were late only because they were full, and the others lacked room for all their players. It made 89,692 moves in ten minutes.

**Cause.** Those for whom there was no room went to the least late node. That was always the one that had just been emptied.

**The mend.** A node gains players under its limit only while it is not late, and not after that has made it late again. Those for whom there is no room otherwise stay where they are.

**Test.** `nodes_that_are_late_only_because_they_are_full_make_no_other_late`.
