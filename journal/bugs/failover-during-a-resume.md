# A failover during a resume emptied a cache, or ended the node

Scripts: `failover-during-a-resume-empties-the-cache` and `failover-during-a-resume-crashes-the-node`.

**Found by** a model that tested [replays in slices](../replays-in-slices.md). A client of 0.1.0 reconnected, and the primary changed while its resume was in slices.
In one script it got an empty snapshot and stayed connected: 101 rows became 0. In the other the node panicked with "a read that is ready".

**Cause.** Each attempt at a Welcome asked afresh whether the client's offset is proved. Without a history mark the proof is that its stream is from the latest term,
which a new term ends. The next attempt then asked for a snapshot, and took the resume's unfinished work for its own: a read that only counts rows, or a replay that had been given up.

**Fix.** The first attempt's answer is kept with the work. The committed history only grows, so an offset that was in it stays in it.
The other way was to drop the resume's work when the answer changes. That was not built: it costs a snapshot and the events, and three kinds of unfinished work would each need dropping.

**Cost.** None.

**Test.** `a_resume_that_is_in_slices_goes_on_in_a_new_term`, in the sessions' `history.rs`.
