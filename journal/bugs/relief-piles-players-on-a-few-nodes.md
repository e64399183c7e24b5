# Relief piled the players on a few nodes

**How it showed.** The first form of [the new relief](../players-on-slow-nodes.md) made 59,000 moves in 100 s on separate machines, and 2,427 healthy clients were dropped. Some edges had 4,976 players, while sound ones had 2,070 or none.

**Cause.** Emptied nodes still counted for the middle delay, and pulled the bound down to 40 ms. Each receiver passed that as it filled, fell to an even share for a minute, and left its players to the rest.
Room was also taken to grow in proportion as frames wait less. One edge said that it could serve 7,218 players when it had 2,071, and 3,123 when it had 3,073.

**The mend.** The middle is that of the nodes with players. A node that is behind gives up only what it was asked to. Room goes by the root of the wait, and a receiver stops at about one and a half shares.

**Tests.** `the_first_limit_is_found_as_if_frames_were_held_for_as_long_as_they_may_be` has the estimate. No test shows the pile itself, since the model's nodes wait in proportion to their players. A later run on separate machines had 20,500 moves and no drop.
