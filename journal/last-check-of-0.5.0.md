# The last check of 0.5.0

**No run showed a lost or repeated call, or a wrong cache.** Several showed calls that ran after their expiry, and several missed limits on time. The runs shared one machine of 32 cores at load averages of 100 to 160, so the check was not made on free cores.
Some were still under way when this page was written, and it says which.

## Records of clients under faults

A model that wrote none of the product listed 56 promises afresh, and recorded about 350 clients in Rust, TypeScript, C# and HTTP on seven nodes. Its checker noticed all 68 ways in which a record was spoiled.
[A second reader](second-reading-of-0.5.0.md) found it too lax in two places, both about expiries. On 5af1efd8 it judged 16 runs, with a million commits and 113 faults. They showed early refusals after a glitch of the clocks, which is a known issue, and waits of up to 60 s at loads of 83 to 240.

These runs are of 2962df1b. After it, only [one mend of late calls](bugs/late-calls-in-7500-seeds.md) changed the product.

| Set | Commits | Faults | Result |
| --- | --- | --- | --- |
| An upgrade from the real 0.4.0, back, forward and finished | 123,268 | Only its steps | Passed, with no failed call. |
| The same with faults in each step | 198,067 | 18 | Passed. |
| A loss, a restore and a promotion among both releases | 49,556 | 10 | Passed. |
| Full, slow and damaged disks | 25,373 | 10 | Passed. |
| Surges with failovers | 36,233 | 4 | Passed. |
| Faults of all kinds | 109,925 | 9 | **Failed on service.** A draining edge disconnected 27 clients. |
| A full world on nodes of 256 MiB | 62,634 | 12 | **Failed on time.** A call waited 25 s after all nodes were killed. |
| Growth and promotion | 29,114 | 6 | **Failed on time or service,** once. |
| Clocks | 40,041 | 6 | **Failed.** Nine calls of one client ran at least 158 ms after their expiry, where 100 are promised, and 78 were refused early. |

None of the four failures was traced, and the machine's load was not ruled out. The sets for the spare, a voter that is out, rewinds and publishes had not ended.
No set covers browsers, C, C++, Bevy, logic in TypeScript, S3, TLS to clients, or leaks by timing. Other testers covered the SDKs, that logic and S3 on 5af1efd8, and tried the later mends.

## Stored data

The real programs of all six earlier releases each wrote a world with publishes, timers, checkpoints and backups, and 0.4.0 also wrote archives. 2962df1b opened, upgraded and restored each, and all rows matched the tester's own record.

## The simulator

Of the first 38,000 new seeds, eight failed, at 756c270c. Five had [late or early expiries](bugs/late-calls-in-7500-seeds.md), of which two are mended. [The other three](bugs/seeds-of-the-last-check-of-0.5.0.md) were an edge that stops needlessly, a documented wait, and a mistake of the check.
The aim was 100,000, and the rest had not ended.

## The scripts of earlier bugs

Of about 570 scripts, 421 had ended, on 2962df1b, and 411 of those passed. Thirteen were given `calls: []`, which a TypeScript client with a save now needs.
Four fail by known issues: the two on full disks, the small voter's setting, and the HTTP worker's stream. One fails by an edge's larger history, as on 0.4.0, and one by a frame's time. One no longer compiles, since a look-up now returns more than its outcome. Three could not be set up.

## Speed

[The peak](what-the-mends-of-0.5.0-cost.md#the-final-code) is as fast as on 0.4.0.
