# A right guess at a cloaked player's zone was slower

**Found by** a model that tested the promise of privacy at a7d56ffb.

**How it showed.** Eve looked a cloaked player up by key and a guessed zone, 1,000 times in one query. A right guess took twice as long.

**Cause.** The rule's keys, which the guess had narrowed, were compared first. Only a right guess went on to the flag, past a long column.

**Fix.** Hints, the flag and the remainder are tried before the keys, and all keys are read even if the first differs.

**What remains.** Timing can show how long a hidden row is.

**Test.** `a_hidden_row_is_read_as_far_for_every_guess` in `engine/views`.
