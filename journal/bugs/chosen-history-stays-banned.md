# The chosen history stayed banned

A model that followed the operator's guide brought a true disk back to a world that had gone on from old copies. It then emptied the other two voters, as the guide says. The true disk never started again.

**Cause.** A disk of another history with the best log is banned, so that it cannot hold up the others' restarts. Nothing lifted the ban.

**Fix.** Such a disk listens at each start, and still answers nobody. If both other voters hold no world, or have a commit of its last term, it lifts the ban and follows the restart rule.
Waiting in place of the ban was rejected: a foreign disk that answers holds up healthy voters whenever they restart.

**Cost.** A banned voter stops about 3 s after its start, and not at once.

**Test.** `a_disk_that_was_kept_out_serves_once_its_history_is_chosen`.
