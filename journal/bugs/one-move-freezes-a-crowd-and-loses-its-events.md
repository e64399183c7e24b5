# One move froze a crowd for ten seconds and lost its events

**Found by** a model that tested [replays in slices](../replays-in-slices.md). 200 players on a ship shared a top 10 without an index, over 100,000 rows. The ship moved once.
160 of them lost about 10 s of shouts, and their calls took 10.3 s at the median. Before slices nobody lost any, and calls took 0.4 s.

**Cause.** Each replay has an audience of its own, so each sorted the table again, several times over. Most were given up after 5 s.
The replays of their events then [could not gain on the world](short-reconnect-takes-ten-seconds-and-loses-events.md).

**Fix.** The history keeps the rows that long searches found, by search and offset, up to 16 MiB. A search ends as soon as another has its rows. Work that counts toward a resume's limit shares nothing,
since that limit would then show what others watch. In the script nobody loses a shout or gets a snapshot, and calls take 0.6 s at the median.

| Option | Outcome |
| --- | --- |
| Bind no query whose tables were not written in the gap | Reasoned only. It would pass the script, but a game writes its scores all the time. |
| Go to the snapshot sooner when many are behind | Reasoned only. A limit on real work would show hidden rows again. |

**Cost.** That memory. Replays from different offsets share nothing, so a large crowd that is left behind by many different commits can still wait 5 s for its snapshots.

**Tests.** `a_crowd_that_is_left_behind_sorts_a_shared_table_once`, in the views' `resumes.rs`: 40 replays counted 24.7 million rows, and now under 7 million.
All 100 followers of the sessions' `a_storm_of_long_replays_ends_in_time_and_keeps_no_other_read_waiting` now caught up, so it no longer met the deadline that it is there for. Each has a query of its own now, and its assertions are the same.
