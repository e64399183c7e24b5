# A writer with a queue

**Problem.** On separate machines, with 200,000 players and 300,000 calls a second, 0.1.0 committed 297,000 a second. Commit fac48bb
committed 105,000 and refused 68%, from the first second to the last, with the writer's thread 96% busy. The writer's benchmark
showed nothing, since it ran each millisecond's calls to their end before the next came.

**Cause.** Once a call had waited 50 ms, every call went through the [lines](shares.md). With tens of thousands of senders waiting,
that took two B-trees, two hash tables and two allocations for each, mostly out of the cache. Its rows were fetched when it was
read, and were gone again when it ran. So a queue made the writer slower than its load, and the queue stayed. Refusals went the same way,
and took up nearly all of the time. I did not find out what made the first queue on those machines.

**Measured** with `emberfall-writer-bench queued --players 200000`, which delivers calls whether or not the writer keeps up. Loads
and speeds are shares of the rate without a queue, and a speed counts only the calls that ran. The machine's load average was 60 to 100,
and the same build's rate without a queue varied from 273,000 to 452,000, so only large differences mean anything.

| Design | Speed and refused share: 90% load after a backlog of 120 ms | 120% load | 200% load |
| --- | --- | --- | --- |
| All calls in lines, two runs | 6%, 90%; 6%, 90% | 6%, 89%; 5%, 91% | 4%, 92%; 4%, 92% |
| Cheaper lines, fetched for in groups of 32 | 9%, 90% | 6%, 94% | 5%, 95% |
| Order of arrival, each call judged as it is read (70ea889) | 85%, 9% | 68%, 39% | 20%, 88% |
| Order of arrival, sifted in bulk (dc2beb9, kept), worst and best of three | 94%, 6%; 110%, 0 | 84%, 29%; 121%, 0 | 66%, 65%; 84%, 55% |

**Cheaper lines** were my first guess: lines in a slab, one table of accounts, and the streams and rows of the next 32 lines fetched
together. A call that was set aside and refused still cost as much as one that ran with no queue, and the profile was flat but for
15% in searching the B-trees. Any crowded way that is slower than the usual one leaves loads at which a backlog never clears, so I gave
it up without committing it. Only the table of accounts stayed.

**Choice.** Cheap calls are never put in order. The order only has to decide who is refused, and a threshold does that. A call's rank
is the place that it would have had in line, and a comparison with the last 64 ranks says what share of callers is heavier. The share to refuse
follows the wait, so no rate has to be estimated. Whoever is 3 ms ahead still waits in line. Costly calls keep the lines, since there
they cost little beside the call, and let light callers skip the wait. The bound of 30 µs is a guess at ten times a stay in line.

Judging each call as it was read left a refusal at about half the cost of a call, since its rows had been fetched by then. Sifting 512 inputs
first brought that to between a fifth and a third, going by the runs at 200%. It reads the others twice, so it refuses a quarter or nothing. A backlog that is
not overload is charged in pieces, as when there is room.

In `crates/sessions/tests/surges`, a writer at 90% whose work is counted, not timed, now clears a standstill with no refusal. With all
calls in lines it does not. That rig's lines are otherwise free, and there sifting is a little less exact: with 10,000 players it
refused 0.4 to 1.5% of calm calls where lines refused 0.1 to 0.5%, and p99 was 224 to 363 ms against 202 to 328.

**Wrong guesses.** I began to read ahead past acknowledgements, which stop the scan, before I saw that an idle client sends one in 15 s.
The runs in the table include each stream's first call, which takes nearly twice as long as later ones. So their start was an overload even at
90%. The benchmark now plays two fifths of its calls beforehand. Four runs of that gave speeds of 64 to 115% with the backlog, of which
the worst refused 29% and the others nothing. At 120% they gave 78 to 146%, and at 200%, 44 to 118%. By the three worse of those, a refusal
costs a quarter to two fifths of a call.

A cheap call at first still had to have used less than all who waited in line. Reading it again, I saw that one old line could so draw every
call into lines. Now only an overdrawn sender waits. Whether that was behind the run that refused 29%, or the machine was, I do not know.

**Not solved.**

- Under overload of cheap calls, light callers wait 100 to 300 ms like all others.
- Requests that a node has turned into refusals are no calls, so they stop the reading ahead, and are not sifted.
- Without a queue, the writer is still slower than 0.1.0's. Three pairs of runs in turn gave 0.92, 0.89 and 0.91 of its rate.
- The lines are as slow as they were. A crowd whose calls cost a little over 30 µs still loses some speed to them.
