# A second replacement took the old voter's word for the newcomer's

Script: `second-replacement-counts-the-old-voter`. Found by a model that tested the voters.

**How it showed.** `replace-voter 3 4` and `replace-voter 2 5` within 400 ms, in a quiet world, shut out both standbys though voter 4 had never
run. One disk held the world, and it stopped.

**Cause.** The primary keeps progress and health by seat, and kept them when the seat changed hands. `hand-over` and `status` read them too.

**Fix.** The primary forgets both when a seat's holder changes. The [other changes to replacements](primary-lost-in-a-replacement.md) would each
have stopped this script too, since the leaver no longer gets the roster and a witness must acknowledge a new entry. They would not have mended
`hand-over --to` or the status. It costs nothing.

**Test.** `a_second_replacement_waits_for_the_first_newcomer`, which failed before.
