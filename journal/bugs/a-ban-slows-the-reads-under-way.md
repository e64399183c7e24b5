# A ban, or its end, slows the reads under way

Found by a model that tested rules under a stream of bans.

**How it shows.** A rule says `author NOT IN (SELECT who FROM banned)`, and one author has 200,000 rows. Three players had 42 connections between them, while authors were banned and let back for 30 s.
A call then took up to 38 s to be answered, and 32 s in a second run. All 484 caches and answers that were checked were right. afed090d took 25 ms, though it had held all calls for up to 2.6 s during the bans.
That was a release build, against a debug build on a busy machine.

**Cause.** The indexes that a rule adds hold only the rows that it shows now. A search finds any others by passing all their author's rows, in `Scan::add_unfiled`. Those are:

- the rows of an author who was let back, until the last of them is refiled;
- the rows of one who was banned after the read's offset. From 1,024 rows on they linger in the indexes, but only for 10 s.

A `Cursor` passes them once, in slices. But a join makes a new `Scan` for each row whose partners it seeks (`link_holds`), and each passes them all in one go.
So `SELECT * FROM zone WHERE id IN (SELECT zone FROM post WHERE score < 2000)` costs 1,000 zones times 200,000 rows. On real nodes, in one run each:

| That query, asked once | It took | Another player's read | A call |
| --- | --- | --- | --- |
| With nothing going on | 13 to 24 ms | | |
| Overtaken by a ban of 667 rows | 132 ms | 143 ms | 8 ms |
| Overtaken by a ban of 200,000 rows, which linger | 33 ms | 77 ms | 4 ms |
| Just after that ban is lifted | 5.9 s | 5.4 s | 54 ms |

In the test, a ban of 10,000 rows slows a read from 58 to 630 ms. With `add_unfiled` cut out, which is no mend since rows go missing, the two take 21 and 37 ms.

Three things spread the delay. They are read from the code, and fit the times at which each client got its snapshots.

1. A player's long reads go one at a time, snapshots included, and an outcome waits for its client's snapshot. The 5 s only decide when a snapshot is asked for.
   One came 22 s after the bans had ended, at an offset from their first half. Four more of that player's on that node came 5 s later, within 0.3 s.
2. A line gets a slice in each turn, however far its last one ran over. So long steps take nearly all the time from other players' reads, and from the refiling that would end them.
3. A slow read outlasts the lingering, and then gets slower still. Its snapshot is so old that its client fails to catch up, and needs a second one.

**Wrong guesses.** That 14 ordinary snapshots in a row add up to it: most take under 30 ms. That a wake-up was lost until a suspended query's retry after 30 s: the nodes were busy throughout.
That any large ban would show it: those rows linger, so the test bans 20 authors of 500 rows.

**Not explained.** After the second run, with no more writes, that query took 28 s under the rule `:viewer IN (SELECT who FROM me WHERE master) OR author NOT IN (...)`, and its player's next took 18 s.
On a fresh world it takes 16 to 40 ms, master or not. Refiling may still have been behind, since it does each flip in turn, but nobody looked.

**Mend.** The kind is a search for one row's partners that is long, for whatever reason. So the mend does not look at bans (`search/src/partners.rs`).

- In a read that goes in slices, such a search stops after 1,024 rows of work and goes on in slices itself. No step is long, so lines and refiling get their turns.
- Once a link's searches have cost as much as one pass over all its partners, that pass lists their values, and the rest of the read looks there.
- A read that starts from the partners gives that up once its keys have passed more unfiled rows than one scan would.
- A value is refiled only for its last flip.

Lingering for longer would not help a ban that is lifted. Letting small bans linger would widen what a clock can show. Sending outcomes early would put them before their changes.

**Left.** Each key in a query's own list still passes the unfiled rows once. A player's long reads still go one at a time. The run on real nodes was not repeated.

**Test.** `a_read_that_a_ban_overtakes_ends_in_good_time`, in the sessions' `stalls.rs`.

A model that tested this on real nodes set and lifted a ban of 200,000 rows for 25 s, beside 18 watchers with nine kinds of query. At one change a second, no watcher's call took over 0.9 s.
At four a second, on a busier machine, they waited up to 7 s, and each had its query suspended. Other players' calls took 60 ms at most in both runs.

Each lifting had refiled all the rows, though they still lingered in the indexes, and the next ban could not linger until that was done. Now it refiles only those that were written during the ban,
if they are at most 256. In simulated time, 18 watchers waited over 5 s without that, and under 0.25 s with it: see `stalls.rs`. The run on real nodes was not repeated.

Refiling more than 256 written rows in steps was thought through, and not built. Each read that began before they are filed would need their keys, so a flip would have to keep them for as long as it is kept itself.
