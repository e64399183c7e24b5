# A drain kept the logins that waited

**Found by** a model that tested the system under stress at a7d56ffb.

**How it showed.** 20 s into a drain, over 1,200 of 1,500 waiting logins were still there.

**Cause.** The drain spared those that could move, but only live clients are asked to. The earlier test had a client that could not.

**Fix.** It closes every waiting login that is not itself an accepted move.

**Test.** `a_drain_sends_away_the_logins_that_wait_though_they_could_move` in `engine/sessions`.
