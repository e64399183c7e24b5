# A view with long moves stalls its client's calls

**Mended** by [one way to read](../one-way-to-read.md), after a first mend was undone. Catching up now gets all the spare time, counts no rows at its end, and sends each outcome as it is found.

**Found by** a model that tested reads and moves. A view follows an avatar over 150,000 rows without an index, so each move is too long for a commit and is replayed. Outcomes wait for that, and its client's calls take seconds
for as long as the avatar moves. Nobody else waits, and with an index they take 4 ms. It was blamed on [not billing such moves](a-move-in-vain-is-billed.md), but release bb8e745 does the same.

**Causes.**

- Nothing counts the moves that a replay makes. They can come faster than the player's 5% pays for them, and each replay then ends in a snapshot after 5 s.
- A replay ends by counting the view's rows in one go. That draws on the reserve, for which the next replay waits 2.7 s. One step a second is enough.
- A burst of moves leaves a debt on the player's share, which the next replay waits for.

## The mend that was undone

A replay weighed each move that no commit could have made, and a player whose moves overdrew an account for them was suspended. The count of rows was cut off after 1 ms.
So that hidden rows could not decide a suspension, a query with a rule was weighed by the rough size of each table that no index narrows. Calls took this long, at the median and at most, in one run of 20 s each.

| Query over 150,000 rows | Steps a second | Before | After |
| --- | --- | --- | --- |
| No index | 10 | 3,142 and 7,587 ms | 3 and 194 ms, suspended |
| A wide range | 10 | 2,879 and 7,615 ms | 3 and 159 ms, suspended |
| No index, with a rule | 10 | 1,464 and 5,350 ms | 3 and 190 ms, suspended |
| A `LIMIT` without an index | 10 | 4,451 and 9,123 ms | 3 and 1,234 ms, suspended |
| No index | 1 | 1,201 and 2,744 ms | 32 and 137 ms, served |

| Account | Outcome |
| --- | --- |
| 64 ms at once and then 4%, at the player's own cost | The check of clients' records failed 22 times. Its busiest player changes guild 19 times a second in a surge, at 5 ms each. |
| 1 s at once, with the node paying | With moves of 35 ms, replays were given up before they had counted that much. Nothing was suspended, and calls took up to 10 s. |
| The same at 8%, with a move counted by the square of its length | This one gave the table above. |
| Suspend once a client has been behind for a second | Not built. Hidden rows would decide that. |

A model that tested this change found three harms to ordinary games, each worse than the bug.

| Harm | Cause |
| --- | --- |
| A view that reads 20 rows by an index was suspended after 6 of 8 steps, under `owner = :viewer OR :viewer IN (SELECT who FROM master)` | A branch that is closed to the viewer counted as a pass over all 600,000 rows. |
| A view over 1.1 million rows that moved once in 10 s was suspended for 44 s, though each replay took 116 ms at most | The square counted a move as 2.2 s. |
| A view moved onto 350,000 rows, past the limit for a client | The count that was cut off left them unchecked. |

To spare a closed branch, the weighing would have to show whether it is closed, which hidden rows can decide.

**Not built: taking the count from the replay,** which has just read those rows in slices. It would mend the second cause alone. But a replay has every count only if it compared a commit,
and hidden rows can decide that. They would then decide whether the limit on a client's rows is checked, which would be a new leak. This was reasoned, not run.

**Tests.** The three whose names begin with `calls_are_answered_in_good_time`, in the sessions' `long_reads.rs`. Two were expected to fail until then.
