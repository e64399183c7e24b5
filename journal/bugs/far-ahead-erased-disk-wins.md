# An erased disk won by being far ahead

The manual admitted it, and a model that tested the known bugs showed it with `far-ahead-erased-disk-wins`.

**How it showed.** A disk of the erased history, 40 elections ahead, returned beside an empty one. The third held the new history whole, and gave it up.

**Cause.** A log that was too far ahead to be compared held the voters up only if both other disks were whole.

**Fix.** It now does so unless its voter is running, or another log shares a recent position with it. An empty disk, or one that holds only
the founding, speaks for nobody. Keeping more than 32 terms was not tried: it only moves the limit, and the list goes with every vote and answer.

**Cost.** If all three restart, one has been away for over 32 terms and another has lost its disk, they ask an operator without need.

**Tests.** `an_erased_disk_that_is_far_ahead_does_not_win_beside_an_empty_one`, and
`a_disk_that_is_far_behind_needs_no_operator_beside_two_whole_ones` for the other side.
