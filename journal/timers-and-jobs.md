# Timers and jobs as rows

**Problem.** A job was a chain of timers, each with the place hidden in its arguments as bytes. Scripts against 0256ab2 showed
that a pass could not be cancelled, was handed stale rows, and misread its place after its key was retyped. Any change to a
call's signature cancelled its timers, errors had no trace, and after an outage calls ran before overdue timers.

**Choice: three tables, and an id in one of them at a time.** `$timers` keeps the row that 0256ab2 wrote, since images carry a
checksum over those bytes. A timer whose work is not done moves to `$runs`, and from there to `$failures`. A repeating job's
timer is away while its pass runs, so one id cancels both and passes cannot pile up. These were rejected by reasoning alone:

- A table for each call, with the parameters as columns. It would let a condition look inside the arguments, but the writer
  would have to merge many orders of due time, and stored worlds would need rewriting as they open.
- Copying all timers into typed rows for each query. That is a pass over 600,000 rows, on the thread that serves players, for
  a query with `LIMIT 10`. Now the query reads the stored table, and only its answer is given types.
- Halving a step that missed its deadline. It was written and taken out: the next step is whole again, and misses again.

**A pass's place** names its table and columns, so a publish converts it with the conversion of those columns. It is kept only
where that conversion keeps the order. A conversion that is the module's code may do anything, so it ends the pass, with consent.
Modules of 0256ab2 name no index. They go on as chains of timers, and the first publish of a rebuilt module turns each chain into
a pass over the index that the new job names. That was checked on a world written by the released program, killed in the middle
of a pass over a million rows, and then published with its key retyped from `u32` to `i64`: each row was visited once.

**Pacing.** The writer's own time says too little, since every node applies a step, and may keep rankings of its rows. So
each serving node reports how long it took to apply the batches that held a step, and the writer rests three times as long
as the dearest recent report. A window of unacknowledged steps was rejected by reasoning: it lets one far edge set the pace by its
distance, and still admits a burst of dear steps. Resetting a million ranked scores, with 300 players watching the top 100 and
making 3,000 calls a second, all on four cores of a machine that was busy with other work; one run each:

| | p99 before, ms | p99 in each 2 s of the pass, ms | The pass |
| --- | --- | --- | --- |
| 0256ab2, release build | 10 | 103 to 183 | about 10 s |
| Now, debug build | 8 | 4 to 25 | not over after 20 s |

**The backlog** is a list of the ids that were due, taken once. Following the index instead would need a way past the ticks of
timers that are catching up, which come back ahead of the rest. The same list, without holding calls, gives other timers their
turn when one falls ever further behind. At first only a takeover and a full disk began a backlog; a pause of the process does
the same harm, so any gap of more than a second does now.

**Speed.** The writer's benchmark, with 10,000 players, in debug builds of the commits before and after, run in turn three times
on the busy machine: 396,000 to 452,000 calls a second in WebAssembly before, and 365,000 to 506,000 after. That shows no change
beyond the noise.

**Jobs in modules of 0.1.0** kept their stale rows, since the loop is in their WebAssembly. The host serves that loop's scan, so it
now gives it one row, and sets the next step's timer itself. Entering the module once for each row of a whole step would be quicker,
but each entry has its own deadline, and would draw the same random numbers. That was only reasoned about.
