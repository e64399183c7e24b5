# The players of a crashed edge lost their events

**Found by** a model that recorded clients while nodes failed, at a7d56ffb.

**How it showed.** 800 players came back within 3 s. Most got a marked snapshot with only some of 4,000 small events, though the node had them all.

**Cause.** A returning client's events had 10 ms of work, or 1 ms in a crowd, and each event took some of it.

**Fix.** Each event that is found pays for the work of finding it. So only a fruitless search counts, and the limits are those on bytes and the deadline of 5 s.

**Test.** `each_of_a_crowd_that_comes_back_gets_all_its_events` in `engine/views`.
