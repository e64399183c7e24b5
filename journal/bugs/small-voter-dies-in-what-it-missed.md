# A small voter died in a publish that it had missed

**Found by** a model that tried the mend of [the edges' deaths](accepted-publish-kills-all-edges.md) on real voters.

**How it showed.** A voter came back with less memory than the world had been sized for. It ran out while it applied the log, and again at each start. With `memory_mib` alone, it served far above that setting.

**Causes.** There were five, all in the measure by which a node gives up a world.

- A voter applies each record to two copies of the world at once. Each copy took all the room that was left for itself.
- The pieces of a migration were not counted on a voter, nor was the note of each changed row, which is several times as large as a small row.
- Only committed state looked at its size, and only after a batch. The writer's copy never did, and a few hundred bytes of records can build a whole index.
- Only a publish was measured while it was applied. A call that changed one number in 20,000 rows of 1 kB killed the voter too.
- A voter went by the memory that it really had, and never by its setting.

**Fix.** `engine/state/src/capacity.rs` has the one measure. Both copies use it after each batch, after each record of a publish, within a step of an index, and within any record of over 8 KiB.
The rows in an image of a world with a limit now begin with the counters, so a node that loads one knows early which limit the world was sized for. The voter then waits as before, which the others see as a pause, and frees both copies.

The measure is strict only on a node that has had *no say*: one whose limit is more than 1/16 below the one that the world records.

| | The world keeps to its limit | It has had no say |
| --- | --- | --- |
| A voter gives up at | Its real memory, less half of the reserve | Its limit and an eighth of the reserve, and with a record's work half of the reserve, but never more than in the other case |
| What a record takes while it is applied | Not counted, since the writer has made room | Counted |

| Option that lost | Why |
| --- | --- |
| One strict measure for all voters | If it ever counted more than the writer does, one accepted commit would stop all three. A call of the usual size is not counted by the writer at all. A world whose setting was lowered under 0.3.0 would stop at the upgrade. |
| Give up at the limit itself | A spare of 64 MiB gave up 14 MiB of rows that it holds well, and `a_spare_that_the_world_has_outgrown_does_not_make_it_full` failed. |
| Keep the old bound, and only count more | At 4 GiB it leaves 6% for the allocator's waste. A voter of 2 GiB peaked 13% above the size that was counted. |
| Give up when the process really nears its limit | Not built. A buffer that doubles gives no warning, and the estimate was enough in every trial. |

| A node of 96 MiB with a matching `ulimit -d` has missed | Before | Now |
| --- | --- | --- |
| A hook that inserts a million rows, as a voter or a copy | It died. | It waits. |
| Three indexes on 500,000 rows | It took 133 MiB. With 64 MiB it died. | It waits. |
| A conversion of 300,000 rows | It took 108 MiB. | It waits. |
| The large call | It died. | It waits. |
| A wider column, or a checkpoint with the indexes | It waited. | It waits. |
| The hook, with `memory_mib = 160` alone | It served, and took 281 MiB. | It waits. |

With three indexes on 8 million rows, voters of 1,024, 2,048, 3,072, 4,096 and 5,000 MiB waited, with peaks of 570, 1,740, 2,665, 3,743 and 3,944 MiB. One of 5,400 served. That trial was before the eighth of the reserve was lent.

**The first mend could stop all voters.** A model that read it found two ways, and tests on real voters confirmed both.

| How | Mend |
| --- | --- |
| A voter asked the world for the limit of its setting, but judged its say by its real memory. Voters whose setting overstated that never had a say, and all gave up on one accepted call. | Both use the stated limit. |
| Voters replay a large hook under the limit of its day. After a move to machines of 512 MiB, all three gave up, since they needed over 590 by the measure and about 200 in truth. | A record's work may take half of the reserve, so they pass. |
| The same at an upgrade, for voters that 0.3.0 had let go on with less memory. | The writer now sets the counter `binding` with the limits, and a node is strict only from there on. |

The format level could not mark that place, since an upgraded world has level 5 from its start. Nor could the voter go easy on the log that it already holds, since it holds the fatal record at its second start.
In a trial, 0.3.0 ran the hook on voters of 4 GiB, and then went on with `memory_mib = 128`. The upgrade stopped all three before this mend, and none after it.

**What is left.** The measure is cautious: the hook's million rows make a world of 102 MiB, and count as about 290 while they are applied. A log that an earlier release wrote is not measured strictly, so a large call in it can still kill a small voter.
A second reader found that going by one number has a price: a voter whose setting overstates its memory is not strict, and dies in a large call that it missed. Both [now wait](voter-runs-out-at-each-start.md).
A voter that could hold the world as it is now may thus wait for the sake of one old record, since it never skips to a later checkpoint.
The log that is on its way takes about 30 MiB whatever the setting, so a very small voter may pass its setting a little. With the setting alone, two of five starts at 96 MiB peaked at 99 and 104, and 17 from 125 MiB on kept to it.

**Huge pages.** With no limit on data the allocator takes huge pages, and each thread begins several. A voter with `memory_mib = 160` alone then peaked at 125 to 153 MiB in seven runs, and one of 64 at 85. I first took that for a small constant.
A node with less than 512 MiB now turns them off. In six runs a voter of 96 MiB peaked at 60 to 79, and one of 170 at 108 to 121. What that costs such a node in speed was not measured.

**Tests.** `crates/cli/tests/all/small_voters.rs` starts each such node with a third more memory each time, until it serves and agrees with the others. The first eight tests fail on 75d2ea14, two of them only for the new words in `status`. That of a large module came later.
In `engine/writer/tests/all/missed_publishes.rs`, `a_node_that_missed_a_publish_sees_its_size_coming` had looked at the size after each record, which no node did. It now hands over the whole publish as one batch, to edges and voters, and allows
an eighth and one piece over the limit, where it allowed as much again. Without the measure after each record it fails with 13.2 MB of 6.7. The other test there shows that a voter whose limit is known gives up nothing that was accepted.
