# An added column was counted twice

**Found by** a model that tested the limits of memory.

**How it showed.** A column needed 140 MiB where 190 were left. Its dry run passed, and its publish was refused with "0 MiB" left.

**Cause.** The growth was taken off the room, the largest allowed size was made from what remained, and the grown world was then held against that. Rows that were rewritten in one go were counted twice in the same way.

**Fix.** The largest size is the world and its whole room. A column that does not fit is refused with its amount. It costs nothing.

**Test.** `what_is_accepted_fits_and_what_is_refused_does_not`, with the release `noted`.
