# A player read a hidden value by whether it resumed

**Found by** a model that tested the mends of views. It padded a followed search with visible rows until a reconnect only just got a replay. One
sealed bid, passed 200 times, then tipped it into a snapshot. 29 reconnects gave a 16-bit value, with no clock.

**Cause.** When [hidden work came to cost only time](../hidden-work-costs-time.md), replays kept exact limits on their real work: on binding, on the
commits, and on the last binding at the latest offset. Real work also drew on the budget of all resumes. The test of two histories saw it, and
was told to excuse 1% of its seeds.

**First fix**, since [replaced by slices](../replays-in-slices.md), which also ended the open mistake below. Queries that read a table with a rule are replayed apart from the others, with no limit on real work. `forecast.rs` admits each binding
before it searches, by its worst case: the query's own keys and tests, and each table's rough size and rough number of writes in the gap.
The others keep their limit, and are no longer shown a commit's changes to tables that are not public.

| Option | Outcome |
| --- | --- |
| No limit at all | Reasoned only. 200 `OR`s over 3 million rows would hold the thread for half a minute. |
| Replay in slices | Reasoned only. A search at an old offset would need a cursor that survives later commits. |
| Count only the gap's commits, which are public | Reasoned only. It bounds nothing, since one commit can write 100,000 hidden rows. |
| A forecast that pays for each binding as it comes | Built first. The strict test of two histories failed in 19 of 24 batches of 100 seeds, because changes to a rule's private rows bind a query again. |
| Paying beforehand for 64 such bindings, or one for each commit if hidden partners can cause them | Kept. Resumes differ in 2 of some 6,000 seeds. |

Those two are seeds 2338 and 3287. They were [traced later](two-histories-differ.md). Both have a rule that can open over four ranges, which a player is known to be able to tell.
Seeds 3787, 4061 and 5387 differ in a live commit, by that refusal or by a bill of one row.

A small query on its player's own keys does not pay beforehand. Emberfall's offers could not: no index has both `seller` and `buyer`, so their worst case is the table.

**What still shows.** Roughly how often a table was written in the gap, and how often a rule's own rows changed. No condition of a query bears on either.

**The same mistake, left open then.** A move in a live commit has an exact limit on its real work, and a client that passes it gets a snapshot. A test shows that
one hidden row tips it, and is expected to fail. A forecast there would give every move of an ordinary view a snapshot, once its table is large.
It needs moves that go in slices.

**Cost.** Queries whose worst case is long get a snapshot where their replay would have been short, also when a commit has left them behind.
A replay that is admitted may take 80 ms rather than 10, for which its player waits. A rule's own joins, a row's width, and a player's own row that is
written very often are not fully in the forecast. In the benchmark of a game, as many of 13,000 clients resume as before:
13,000 after a gap of 1 s, 12,999 after 2 s and 12,997 after 4 s. Side by side, in debug builds on a busy machine, one took 315 µs against 342 after 1 s, and 307 against 246 after 100 ms.

It first took 3 ms. I had dropped the check that a history block's chain is complete, and skipping the entries that it has seen takes a step for each.

**Tests.** In the views' `hidden.rs`: `a_query_that_is_padded_to_the_limit_of_a_resume_learns_nothing`,
`a_hidden_row_that_was_written_very_often_does_not_decide_whether_a_client_resumes`, `a_replay_goes_in_short_slices_however_many_hidden_rows_fit` and
`queries_on_a_players_own_keys_resume_in_a_large_and_busy_world`. The test of two histories excuses no seed, and those of two worlds now compare resumes too.
