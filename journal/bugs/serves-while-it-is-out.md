# A voter that was out said that it served

Found by a model that tested the voters, with `serves-while-it-is-out`.

**How it showed.** After a pause of over 30 s a voter said that it served, at entry 45 of 614, while both others refused it. An operator who then stopped another voter stopped the world.

**Cause.** A node counts at most 100 ms of its own pause, so that it does not blame its peers. Its last heartbeat therefore still looked recent, and so did those that waited in its sockets.

**Options.** Going back to the restart rule would need both other voters, where a pause needs one. Counting every pause in full would send all clients away
whenever a host stalls for 3 s. A limit on a single pause would miss two shorter ones behind a cut link.

**Fix.** A voter keeps, by the machine's own clock, when it last heard a working primary. After 15 s, half of what it takes to be put out, it stops serving, steps down if it
leads, and draws new challenges, so that only a heartbeat sent from then on counts. A request for the status can be the first thing that the replica's thread sees
after the pause, so it brings the time along.

**Cost.** If all voters are paused for 15 s, there is an election, and their clients reconnect.

**Test.** `a_voter_that_was_paused_until_it_was_out_serves_only_once_it_can_stand_in`, for a primary, a standby and two pauses. It failed before.
