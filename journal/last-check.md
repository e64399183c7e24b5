# The last check of 0.2.0's promises

A model that had written none of the code listed what the design and the docs promise, recorded clients while nodes failed under load, and held the record against each promise.
It then wrote [one mend](bugs/a-watcher-of-large-ticks-never-catches-up.md), which nobody else has checked.

**No run showed a lost or repeated commit, a wrong cache or a wrong answer. Six of the seven runs with large ticks failed a check of time or of service, and so did two others.**

## The rig

Three voters, four edges and sometimes a spare ran in network namespaces on one machine. Each voter had a file system of its own, so that a power cut dropped unsynced writes.
351 clients used the Rust and TypeScript SDKs, HTTP and the command. Some reloaded from saves, some were twins, and six seldom acknowledged, so that they had to discard outcomes.

At the *action pace*, 300 players made 15 calls a second each. A tick wrote 2,500 rows ten times a second, and one in a hundred wrote 25,000.
The machine's 32 cores were shared with builds and tests, at load averages of 40 to 210 in all but the last run.

| Promise | What the record had to show |
| --- | --- |
| Durable | Every confirmed call is in the final history. Every tag, result and rejection quotes that history's hash chain |
| Atomic | No gold is made, no ID is skipped, and a failed call leaves no row, timer, event or request |
| Ordered | Each client got exactly the transactions and events that its queries owed it, and each outcome after its changes |
| In sync | Caches, lists, counts and one-off answers equal the history at their offsets, which never go back |
| Once | No call ran twice. Repeats, look-ups and saves agree on its outcome |
| Only time is lost | Commits go on without one voter, and all nodes serve 45 s after a fault. No call waits 8 s beyond a fault, and none is refused as overloaded 4 s after the last. No sound query is suspended |
| Private | No client got a row or an event that a rule hid. Timing was not checked |
| Never silent | Two voters wait for `go-on-without`. The loss of two disks was not played |
| Moves | A drain, a stop or a rolling restart disconnects nobody |
| Expiry | A call runs at most 100 ms late, and is refused at most 150 ms early, or 210 ms where a reply took that long |
| Timers, jobs and hooks | None is early, skipped, repeated or out of turn |
| Publishes, backups, `changes` and outgoing HTTP | Each agrees with the history, and so does a restored world |

The checker noticed all 41 ways in which a record was spoiled on purpose. The C# and C clients were not recorded.

## The runs

| Code | Seed | Played | Commits | Faults | Result |
| --- | --- | --- | --- | --- | --- |
| **3c58e953, the final code** | 401 | Mixed faults and moves | 411,405 | 14 | Passed |
| 64cc24aa, before the last fix | 301 | Mixed faults and moves | 214,328 | 12 | Passed |
| 64cc24aa | 302 | Action pace with an index, the spare, moves | 239,090 | 4 | One client's queries were suspended. Calls waited 16 and 17 s |
| ff6e7663, before the last changes to spreading | 201 | Mixed faults and moves | 440,462 | 22 | One call was refused 179 ms early |
| ff6e7663 | 202 | Action pace with an index, the spare, moves | 534,659 | 5 | One client's queries were suspended. 92 calls were refused after the last fault |
| ff6e7663 | 203 | Action pace without an index, moves | 307,128 | 6 | Four clients' queries were suspended |
| dc17b47e | 106 to 109 | Mixed faults; the spare; spoiling; long and lossy links | 909,144 | 33 | Passed |
| With the mend | 105 | Action pace with an index, the spare, moves | 314,033 | 9 | Passed |
| With the mend | 102 | Action pace without an index, moves | 201,783 | 6 | One client's queries were suspended. 611 calls were refused after the last fault |
| 13603d26 | 102, 103 | The same | 274,287 | 9 | Many queries were suspended, calls waited up to 23 s, and a drain disconnected seven clients |
| 13603d26 | 101 | Mixed faults and far players | 167,143 | 9 | One call was refused 169 ms early, just after replies had taken 200 ms. The docs allow that, and the check was corrected |

After [the last fix](bugs/a-node-that-was-late-while-empty-stayed-empty.md), another model that had written none of the code read it and played seed 401 once, with seed 301's checker and settings.
The load average was only 12 at its start and 29 at its end. The action pace was not played again, and that fix does not address its failures.
As in seed 301, the checker counted known bugs without failing the run: 724 calls of twins ended as unknown, and connected clients got 132 snapshots, 130 of them at a suspension.

## What failed

**Suspended queries** are [an open bug](bugs/a-watcher-of-large-ticks-never-catches-up.md). The index was added to the game after that was found, and both forms were played from then on.

**Refusals after the last fault** are blamed on the machine, without proof. The clients' own process stood still for up to 280 ms in those seconds. But both times a tick of 25,000 rows had also come within the last 4 s.

**The calls that waited 16 and 17 s** spanned a power cut of all four machines, which took 8 s to settle. The rig then reconnected both clients, and each waited 6 s more for a snapshot, which looks like the same open bug.

**The call that was refused 179 ms early** came from a client that had just logged in during a failover, and whose frames arrived up to 590 ms after their commits. The docs allow it if its `Pong`s were as slow, but the record does not hold those.

## Changes to the checker

Of [three earlier findings](bugs/three-findings-of-a-record-were-not-faults.md), two were the checker's own.

- A marked snapshot may now also lack one stretch of events that ends exactly at a publish. Accepting any stretches would have been weaker than needed.
- A restored world need not send a request if the very attempt whose answer the game got was made before the next commit.
- The check of refusals is not wrong, and stays.

The bounds on expiry were tightened from 500 ms late and 250 ms early. Two slips of the rig showed in seed 102's first run: the new clients stopped acknowledging at the end, and the checker
took a TypeScript client's answer for a restored query when both came at one offset.

## Other trials

- Three purchases, with 600 other calls after the first two and six reloads from new and old saves, each ran once and were reported, in Rust, TypeScript and C#.
- 3,000 clients of 100 players were all back 2.4 s after service returned from an outage of 10 s, and 2.2 s after a second one.

## Ten-minute runs

Both ran once on one machine of 32 cores, in five parts of two minutes. Other tests shared it during about the first three parts of each.

| | `soak.toml`, at 64cc24aa | `action.toml` with `--faults 41`, at 3c58e953 |
| --- | --- | --- |
| The audit | Clean, of 36,973,297 transactions | Clean, of 88,470,711 |
| The servers' memory, GB | 3.01, 3.05, 3.09, 3.16, 3.16 | 2.23, 2.22, 2.12, 2.03, 2.00 |
| p99, ms | 1,098, 107, 226, 37, 37 | Unbounded, but 5,276 in the fourth part |
| Calls refused | None | 952,424, 448,028, and then none |
| Healthy clients disconnected | 149, all in the first part | 50, 12, 0, 3, 0 |

After the 60 faults, commits resumed in 156 ms at the median, and 269 at worst. **But the median fault's last cache was live only after 8.7 s, and for 22 faults the report has no such time.**
Unhealthy clients were disconnected 276,000 times. It was not traced, and afed090d was not run alike. Slow catching up beside ticks of 2,500 rows is the first suspect.

## The simulator

At ff6e7663, 99,998 of the seeds `7200000..7300000` passed. In the other two, [a call overtook a late timer](bugs/slow-commits-let-calls-overtake-timers.md).
