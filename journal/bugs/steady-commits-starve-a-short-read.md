# Steady commits starved a short read, which was then refused

**Found by** the simulator's fixed seed 4000000017, in CI.

**How it showed.** Three small queries were suspended: "the query takes longer than the node keeps its history".

**Cause.** A read that outlasts the history begins again, and did so at the same pace. This seed has 1,000 commits a second and a history of about three. So hundreds of tries of a snapshot were overtaken, each within 200 rows,
until their sum passed for a long query. The fault was old. A new message before a look-up's answer had only moved the seed's timing.

**Fix.** The slices of a snapshot, a change of queries or a one-off query grow with the work that its tries have lost: to a sixteenth of that, and at most 100,000 rows. The seed and its checks are unchanged. It had briefly been marked as expected to fail, which was no mend.

**Cost.** Commits may wait 5 ms for a slice of such a read, in place of 0.125 ms. Reads that the history has not overtaken are as before.
Under nonstop commits of 1.8 MB, which no long read outran before or after, a model that tested it saw another player's median call go from 8 or 9 ms to between 14 and 20,
and commits fall by 18 to 40% (three pairs of runs, on a shared machine).

**What remains.** Catching up after the snapshot is no faster. With so short a history, a client may get many snapshots before it is live again.

**Tests.** The seed, and the three `steady_commits_starve_no_short_...` tests in `engine/views`. All fail without the fix. It was not shown on real nodes, which keep 32 MiB.
