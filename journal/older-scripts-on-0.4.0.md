# The scripts of earlier bugs, run on 0.4.0

Each script showed a bug on the real programs of an earlier release. Most had not run since the large changes of 0.4.0. A model that wrote none of the code ran them again.
It also upgraded running worlds, and tried to break four pieces that only their authors had tested.

**No run showed a loss, a wrong answer or a node's death.** Two figures of memory were worse than stated. They are under [what was found](#what-was-found).

## The scripts

Of the 462 scripts that give a verdict, 390 ran on 75d2ea14, and the other 72, most of them heavy, on c82fdc5f. All used the SDKs of 75d2ea14. Four ran at a time beside other work, at load averages of 34 to 310.
443 passed at the first attempt. This is what became of the other 19.

| Scripts | Why they failed | Then |
| --- | --- | --- |
| Five | The scripts shared one folder of builds, and removed each other's `game.wasm`. | They passed once each had its own folder for results. |
| `edges-never-catch-up` | The runner was not beside the program. | It passed with the runner. |
| `two-empty-disks-pass-for-a-founding`, `stranded-entry-undoes-every-copy` | Their URLs lacked `held=false` or `dry_run=false`, which the changelog now asks for. | They passed with those. |
| `metrics-miss-refused-calls` | The missing refusals have a counter of their own. | With it, the metrics counted all 11,655 refusals. |
| `snapshot-has-events-of-a-suspended-query` | Renaming a column no longer suspends a query. | It passed with a dropped column. |
| `feed-deletes-rows-that-are-still-there`, `rollback-empties-a-nested-field`, `second-rotation-ignores-was` | Their set-up gives a former name to something new, which is now refused. | With the set-up on 0.3.0 and the last step after an upgrade, each passed by a refusal. |
| `conversion-ignores-a-variants-was` | It also reuses a name. | Without the reuse it passed by a refusal, as its verdict allows. |
| `edge-outlives-rollback` | It needs `accept-loss`, as it did on 0.3.0. | It passed with that. |
| `moved-directory-comes-back` | The voters now take the spare's commits, so the spare has no other history. | It passed with the spare paused while the voters' disks go back. |
| `two-of-three-stay-down` | Two voters wait for consent by design. | It still fails. |
| `small-records-large-release` | An edge keeps [more history](#what-was-found) than the script allows. | It still fails. With `memory_mib = 512` on the edge it passes. |
| `moves-beside-ticks-stall-players` | A call waited 2.64 s of the 2.5 allowed, at a load average of 100. | It was compared with 0.3.0, below. |

| The longest wait, in seconds | 0.3.0 | c82fdc5f |
| --- | --- | --- |
| In turn, at load averages of 38 to 48 | 0.29, 0.99, 0.40 | 0.75, 0.45, 0.26 |
| Side by side on three busy CPUs | 16.6, no verdict, 11.8 | 10.1, 17.8, 21.7 |

So both releases pass with room, and both fail when they are starved. The load of the failed run itself could not be repeated.

Three more scripts were changed. `bevy-forgets-unread-outcome` got `call.take()` before it ran. `module-that-cannot-be-compiled-kills-voters`, one of the five, got `dry_run=false`.
`found-on-an-old-answer` had passed only because its request lacked `held=false`, and passes with it too. Other passes may be as empty, since most outputs were not read, and no script's control was run.

After the [mend of small voters](bugs/small-voter-dies-in-what-it-missed.md), 79 scripts about memory, disks and voters ran again on f2bc2890, and 78 passed. `limit-zero-first` published before `worldkeep cluster` had said that it serves,
and so before it had written the nodes' addresses. It passed once it waited for that line.

Of the 16 scripts without a verdict, 14 printed nothing amiss on c82fdc5f. The audit of a world of a million rows found all 137,896 confirmed calls. `big-migration` was not run, for want of disk and CPU time,
and nor were the workloads on bad links. The last check counted 172 scripts of bugs that were open at 0.2.0, where this one found 171.

## The data of earlier releases

On 75d2ea14, the release program opened the fixtures' disks of all five releases, went on after `kill -9`, and restored their backups. The three ways gave the same rows, apart from tables that timers write.
For the three fixtures that record what their release answered, the restored rows equalled that record.

## Upgrades and publishes

Clients of the Rust, C# and TypeScript SDKs made calls, and recorded each update, event and outcome. They watched whole tables, a join, a ranking, a table with a rule, and rows in a box or `NEAR` their avatar.
A checker replayed the followed backup, and compared a client's cache with it at each snapshot, at the next three updates, and at one in a hundred others. It also required every event in order unless the gap was marked,
one outcome for each call, and each committed call exactly once in the world.

The publishes added, widened and dropped columns, changed a rule, added and resized grids, and added, dropped and renamed tables. Each ran a hook that wrote to the unaltered tables too.
During most of them a node was killed, frozen or drained, the primary changed, or all clients were paused.

| Run | Program | Publishes | Calls | Result |
| --- | --- | --- | --- | --- |
| Upgrade, stopped by SIGTERM | 75d2ea14 | 7 | 7,780 | Passed, once the checker knew that renaming a table suspends the queries by its former name |
| Upgrade, stopped by SIGKILL | 75d2ea14 | 10 | 8,438 | Passed |
| Upgrade, stopped by SIGTERM | c82fdc5f | 12 | 8,786 | Passed |
| The same, and the way back | c82fdc5f | 12 | 7,772 | Passed |
| The same, stopped by SIGKILL | 408b4770 | 11 | 6,801 | Passed |
| Publishes | 75d2ea14 | 50 | 23,613 | Passed |
| Publishes | 75d2ea14 | 46 | 19,609 | Passed |
| Publishes, with 1,322 connections cut inside a schema or a snapshot | eb725dfd | 44 | 22,168 | Passed |
| The same, with 1,220 cuts | c82fdc5f | 43 | 19,438 | Passed |
| The same, with 958 cuts | 408b4770 | 35 | 14,820 | Passed |

Each upgrade began with three voters and 15 clients of 0.3.0, which were never restarted. Another 15 of its clients and six new ones joined after the first grid. The last two runs took the changelog's steps in their exact order,
where the first three stopped the followed backup after the nodes. In those two, the new `rolling-restart` refused the old nodes, and the old program refused the new disks without harming them, and restored the backup.

The runs of publishes had 24 new clients and six of 0.3.0, and compared 65,821 caches. The Rust clients' byte counts showed that [tables were kept](tables-kept-through-a-publish.md) in 71 to 139 snapshots of each run.

## The import

Two runs, on 75d2ea14 and eb725dfd, passed.

- Each had 28 bad files, in CSV, JSON Lines and JSON. A bad value, a repeated key or a repeated unique name lay on either side of the borders between the parser's parts and blocks, with further faults after it.
  Others ended in an open quote, bad UTF-8, half a row or a second header. The command always named the first bad row, and imported nothing.
- Four imports of 300,000 to 900,000 rows were interrupted 13 times. The command was killed, alone or after the primary or all voters had been killed or the primary frozen. Each went on from its last printed line.
  A call changed the newest imported row in between, so that a repeated batch would show. Every row was right in the end.

## Damaged archives

Four archives were written through six kills of the command and two failovers each, and one was long enough to merge its files. Their exports equalled a followed backup at four offsets.
In the first run, the comparison of all changes failed because the checker misread the archive's first offset. It was mended for the other three.

One file at a time was then deleted, emptied, cut, flipped, zeroed, lengthened or swapped with another, which made 210 damaged archives. Each of 1,680 exports and searches either gave the whole answer,
or failed having printed only true lines. Whenever one failed, so did `restore --check`. Ten real restores either failed and founded nothing, or gave the whole world.
The command went on after damage to an image or a log, and in the last run, on c82fdc5f, also after damage to [the manifest](bugs/a-damaged-manifest-ends-an-archive.md).

## A voter that comes back too small

A voter missed a rule's indexes, a new primary key, a grid, a module of 12 MB, a million events, 300,000 timers or 200,000 deletions. It then came back with 100 MiB, and with more each time until it served.
In twelve such runs on c82fdc5f, with a matching `ulimit -d`, it never died or passed its setting. Five more, on f2bc2890, had the setting alone and began at 96 MiB. No cgroup was tried.
After 98e5ff62 had changed the measure again, eight runs on 3702dcb7 passed, with the hard limit and from 96 MiB upward.

## What was found

Neither was mended.

- **A voter with `memory_mib = 96` and no hard limit can pass that setting a little.** It took 104 MiB before it gave up a new key on 500,000 rows, and 99 MiB with the module of 12 MB. All 17 starts with 125 MiB or more kept to their setting.
- **The four seconds of history take more than they count when rows are large.** An edge that caught up on 20,480 changes to a row of 60 kB peaked at 768 to 872 MiB in eight runs, where 0.3.0 took 134 to 146 in three.
  The manual allows 512 MiB for that history, so about 200 are unexplained. The allocator's waste is the likely cause, but it was not traced.
  The growth is bounded, at 909 MiB with three times the calls, and it follows the edge's memory: 237, 362 and 569 MiB with settings of 512, 2,048 and 4,096, and 86 MiB under a limit on data of 600 MB.
