# A short reconnect took ten seconds and lost its events

**Found by** a model that tested [replays in slices](../replays-in-slices.md). One player watched its own whispers and was away for 60 ticks, each of which wrote 4,000 rows
of a private table. The reconnect took 10.2 s, and 10 of 269 whispers came. Before slices it took 28 ms.

**Cause.** There were two. Following a commit counted 12 for each of its rows, whether or not a query read their table, so a tick seemed to take 2.4 ms. After 100 ms of that
the replay was slow, and went at its player's 5% and, for steps over 2 ms, at its reserve's 0.2%. The world was faster. It was given up after 5 s, and so was the replay of the events alone.

**Fix.**

- A commit is followed with only the changes to the tables that the queries read. Passing over the others counts a 32nd each. A change counts 2, besides what the live code counts for trying it.
  The test's 20 commits counted 962,827, and now under 80,000.
- The node pays for a slow replay, out of an allowance of half its time, and a replay's slice may take 5 ms without the reserve, which is what following one commit is held to.

The script's reconnect takes 14 ms.

| Option | Outcome |
| --- | --- |
| Only the right price | Reasoned only. A replay that really needs over 5% would still never end, on an idle node. |
| Charge the player afterwards for a replay at full speed | Reasoned only. One second of replay would stop its reads for 20 s. |
| The node's allowance alone | Built first. One client that can never keep up then takes half of the thread for good. |
| Also an allowance of that time for each player: 2 s, then 5% | Kept. |

**Cost.** A player can take 10% of the thread in the long run where it could take 5%, and can hold it for 5 ms at a time where it could for 2 ms. A replay that cannot end still waits 5 s.
A replay's step of over 5 ms still draws on the reserve, and its deadline is looked at only when its next slice is due.

**Tests.** `a_replay_pays_little_for_the_other_rows_of_a_large_commit` in the views' `resumes.rs`, and `a_replay_that_needs_more_than_its_players_share_catches_up_on_an_idle_node` in the sessions' `long_reads.rs`.
