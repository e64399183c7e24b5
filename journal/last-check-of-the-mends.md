# The last check of the mends since 0.2.0

It ran on 807405b1. The only later change to the product makes a publish ask before a rename takes a dropped field's name.
Most of it ran side by side on 32 cores, at load averages of 40 to 130, so its failures of time settle little.

**No run showed a lost or repeated commit, or a wrong answer. Four recorded runs failed a check of time or service.**

## The clients' record

A model that had written none of the code used a later form of [the earlier rig](last-check.md#the-rig), with C# clients and rollbacks.
It played 29 runs, with about 3.3 million commits, 135 faults, six rollbacks and two restores. They included the spare, one voter, full disks and full worlds. 24 passed.

| Run | Played | Failure |
| --- | --- | --- |
| 214 | Ticks of 7,000 rows | 23 clients had a ranking or a count suspended, and calls waited up to 17 s. That is [an open bug](bugs/a-watcher-of-large-ticks-never-catches-up.md). |
| 7 | Large ticks | 105 calls were refused, which is not traced. The checker also flagged a cache, having confused two changes of queries at one offset. Only that model has judged this. |
| 822 | The action pace | 1,277 calls were refused over 4 s after the last fault. The clients' own processes stalled then, but it is not traced. Two other such runs passed. |
| 819 | Links of 12 ms with 0.5% loss | A failover took 4.4 s, the far voter lost its seat, and all nodes served only 41 s after a cut. Another model had seen 19 s on 9171e232. It is not traced. |
| 811 | A record spoiled on purpose | The real record was clean, but two of 44 spoilings changed nothing that is judged. |

On 79777afe, just before, three of six runs passed. One had late refusals, one a suspended query, and one a void spoiling.
The earlier check's options were not kept, so its seeds could only be imitated: 202 and 302 passed on the final program, and on the one before 201 and 302 passed, and 202 and 203 failed.

## The rest

| Check | Result |
| --- | --- |
| The 172 scripts of bugs that were open at 0.2.0 | 165 passed at once. Five clashed over an npm folder, and then passed. `moved-directory-comes-back` cannot be set up, and its copy passes. `moves-beside-ticks-stall-players` waited 3.5 s of the 2.5 allowed, at a load of 90. On a quieter machine it took under 0.4 s three times, as did 9171e232. |
| The 282 scripts of earlier bugs | 279 passed at once. One could not reach its node while setting up, and then passed. `edge-outlives-rollback` now needs `accept-loss`, and passes as a copy with it. `two-of-three-stay-down` fails, since two voters wait for consent by design. |
| 100,008 new simulator seeds | [Nine failed](bugs/rare-seeds-traced.md). Seven are stalls, and two an answer that the manual allows. |
| A running world of 0.2.0, upgraded by the changelog | Passed, also with crashes. Fixtures of all four releases open in the tests. |
| `./test install` in a fresh clone | Passed. |
| The 11 scripts in `tests/known-issues` | Ten show their bugs; the surge's did not. The control of `long-calls-on-a-narrow-feed-shut-out-calm-players` failed in four of eight runs, and in four of six on 0.2.0. So its calls of 8 KB can already cause the bug. It is unchanged. |

## What the mends cost

[Performance](../docs/performance.md#on-one-machine) has the peak and the action pace, three times each in turn with 0.2.0. Their host was busy. Over both workloads, it withheld 1,068, 205 and 207 core-seconds
from 0.2.0, and 133, 71 and 100 from the new code. So those runs show that the main job runs, but not what it costs.

A quieter comparison of `action.toml`, at 9c96b779, suggests a few milliseconds and 4% more CPU:

| | p99 in ms | Core-seconds withheld | Server cores |
| --- | --- | --- | --- |
| 0.2.0 | 35, 27, 21 | 26, 2, 1 | 14.4, 14.1, 13.6 |
| 9c96b779 | 39, 44, 27 | 21, 20, 2 | 14.8, 14.6, 14.3 |

Recovery beside ticks was not compared with afed090d's.
