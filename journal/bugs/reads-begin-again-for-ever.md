# Commits could keep any long read from ending

Found by the model that mended [the busy summary](busy-summary-never-ends.md), which looked for the same mistake elsewhere and wrote a general test.

**How it showed.** In that test a load goes on for ever, and three things never ended.

1. A query, a subscription or a login whose view moved over many rows in every commit. Each move made its read begin again, and nothing counted that.
2. A read of a client that every commit left behind, even of one row. It waited for the catch-up, then for its turn, and by then the client was behind again.
3. A brief catch-up was done at once whatever its player's account said, so the debt could grow faster than the share paid it. This is from reading the
   code after the test of 2 had failed, and both were mended together.

**The fix.** A request counts its setbacks: reads that came to nothing, and times that its client was behind. After two it is overdue. It then runs straight
after its client's catch-up, and its read is *hurried*: the slices follow each other with no commit between them. A player's limit bounds that, and all of
it comes out of the reserve. An administrator's read may be ten times as long, so it is hurried only as far as a player's, and refused after eight setbacks.
A catch-up waits for the share like any other work.

**Options that were not built.**

- Refusing at the third setback. [Hidden rows](../hidden-work-costs-time.md) decide how long a read lasts, and so how many it meets. It would also
  refuse queries that take a few milliseconds.
- Doing the last try by the path of brief reads, which is quicker. That path charges a little less than slices do, so near the limit hidden rows would choose
  between an answer and a refusal.

**What was left then.** Two cases, both of a player's read that passes over 400,000 rows which may be hidden, and that commits disturb on every try.
If they change what it must search for 12 times, it is refused, as before. If they void it in another way, it goes on trying at its player's pace.
Such a read can end in three ways: by holding the thread for as long as the hidden rows take, by a refusal that those rows decide, or by reading at a fixed
offset while commits go on. The first lets a player stop a node, and the history reaches back too little for the third. Removing the refusal would turn it into
a wait without end, which tells the same. So it stayed, and no other was added.

**Cost.** A hurried read holds the thread for up to about 100 ms, by the count of its rows, where the longest hold was 20 ms. The reserve then takes 50 s
to fill. A player who is over its share and is left behind now waits for it.

**Tests.** `every_kind_of_read_is_answered_under_every_kind_of_load`, `a_client_that_every_commit_leaves_behind_gets_its_answers` and
`an_administrators_read_that_is_too_long_to_hurry_is_refused`, in the sessions' `endings.rs`. The second passed at first, because its catch-ups were too cheap to use up the share.

## One-off queries are read in the past

[Replays in slices](../replays-in-slices.md) brought searches at an offset that has passed. A player's one-off query now goes that way once hurrying has not ended it, or in place of the
refusal after 12 changes. Its answer names the offset at which it switched, which is after it was asked. The history is kept for it as for a replay, up to 128 MiB.

- Reading every long query in that way would be simpler. But under a heavy load the history may last for less time than a slow read, which the old way would finish. For the same reason,
  a query whose history is gone tries the old way next.
- At first it stopped while its client was behind. A client that every commit left behind then gave it one hurried stretch in 5 s, and the test got no answer in 30 s.
  It now also takes a slice with each slice of the catch-up. Those that wait hold about 64 MiB together.
- The limit on a request counts the same binding, rows and bytes in both ways, and a test finds the same row at which a query is refused. A search of a *public* table is the exception.
  At an old offset its work grows with the time that has passed, so only the rows that it is sure to pass are counted. A query that would be refused for such a search can thus be answered in the past.

**Tests.** In the sessions' `endings.rs`, `a_players_read_over_too_many_hidden_rows_to_hurry_ends_while_commits_void_it`, which was expected to fail until then, and
`such_a_read_ends_whatever_it_searches_for_and_though_its_client_is_left_behind`. To be quick they have 20,000 hidden rows and a limit of 10,000 in place of 400,000.
The last four in the views' `long_reads.rs` check the rows, the limit, the 12 changes and a history that is gone.

The switch between the two ways [told a hidden row's value](padded-read-tells-a-hidden-rows-value.md), so every such query is now read in the past.

## Subscriptions are refused

A snapshot or a change of queries must end at the latest offset. On the real program, with 800,000 hidden rows and a followed row that every commit changed, neither a new
subscription nor a small query beside a standing one had ended after 120 s.

A player's read that has been lost four times, and that hurrying does not end, is now refused as an administrator's is. In a snapshot that suspends the query, and it comes back
once commits let it. The same two reads now end after 18 s and 28 s.

A wait without end had told a player as much as a refusal does, and both turned on exact limits. Three of those count hidden rows: how far a read is hurried, how much one commit may
move it, and how long its binding may search at once. Each try now raises them by a secret part of up to a half. A read that has to search anew 12 times is lost like any other,
so that refusal is gone. This is noise, not a proof: enough tries still tell one row. But a refusal takes several hurried reads, each paid from a reserve that fills at 0.2%, and a clock tells the same sooner.

**Not built: a snapshot at an old offset, and then a replay.** It would answer a view that can keep up afterwards. These views cannot: each commit costs them the whole read again, so the replay would never
reach the latest offset. The client would stay behind for good, and changes of queries would have to be made at its old offset. This was reasoned, not run.

**Cost.** A hurried read over hidden rows may hold the thread half as long again, about 150 ms. A subscription over 400,000 such rows that would have found a quiet moment after its fourth loss is refused.

**Tests.** The last three in the sessions' `endings.rs`, two of which were expected to fail until then, and the last two in the views' `long_reads.rs`.

One test also left reads unanswered 15 s after the load had stopped. That was not traced. One hurried read can owe the reserve for that long.

## Every read is in the past

With [one way to read](../one-way-to-read.md), no move makes a read begin again. Hurrying, its secret draws and its refusal are gone, and so is the row that enough refusals could tell.
A read is refused only if it outlasts the history, and hidden rows add nothing to its work.
