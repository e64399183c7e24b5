# A guess can still be timed

**Partly mended.** **Found by** a model that tested [searches that skip hidden rows](../searches-skip-hidden-rows.md), by reading how rows linger.
The random test of equal work has too few rows for any to linger. The tests are in the views' `timed_guesses.rs`.

When a ban hides 1,024 rows or more, they stay in the indexes for 10 seconds. That is safe only for values that were visible. Two kinds of later write were filed too,
and a right guess at one then took one more row of work than a wrong one.

| Cause | Mend |
| --- | --- |
| A written row lingered if its commit flipped any value of any hint. | It lingers only if that commit hid its own value. |
| The pass that refiles a flipped value's rows put back those that had been written since the flip. | A lingering value gets no pass until its time is up. That pass changed nothing else. |

## Open

Each of these has a test that is expected to fail.

| Case | Why it was left |
| --- | --- |
| A resume within 5 seconds of losing a permission | Each client that falls behind while it changes zone would scan the zone that it left. |
| A row that is written by the commit that opens or closes its key | The topic is shared with those who keep the key. |
| The same row lingers, if that commit hides 1,024 or more | A filter that lists a hint's values is read once more after that commit, and must find it. |
| A row that one hint hid begins to linger under another, once the first shows it | A reader from between two flips may need it, and refiling does not know which came first. |
| A join in a commit whose watchers hold over 16 keys | A look-up under each key costs as much as there are viewers. One player with 17 accounts can bring this about, so it is the worst. |
| Seed 1366 of `equal_work.rs`, where its test is | It differs by one row of work in a resume, and by its trace shows no value. |

These reasons were not measured.
