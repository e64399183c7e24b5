# A guess can still be timed

**Found by** a model that tested [searches that skip hidden rows](../searches-skip-hidden-rows.md), by reading how rows linger.
The random test of equal work has too few rows for any to linger. The tests are in the views' `timed_guesses.rs`.

When a ban hides 1,024 rows or more, they stay in the indexes for 10 seconds. That is safe only for values that were visible. Two kinds of later write were filed too,
and a right guess at one then took one more row of work than a wrong one.

| Cause | Mend |
| --- | --- |
| A written row lingered if its commit flipped any value of any hint. | It lingers only if that commit hid its own value. |
| The pass that refiles a flipped value's rows put back those that had been written since the flip. | A lingering value gets no pass until its time is up. That pass changed nothing else. |

## Six more cases

These were left at first, each for a reason of cost that had not been measured.

| Case | Mend | What it costs |
| --- | --- | --- |
| A resume within 5 s of losing a permission | The binding had decided whether a permission had lapsed, so a loss *during* any long read was missed too. Now each search in the past asks the reader's `Lapses`, and a reading begins again when the answer changes. Gains and hints do not count. | A read across a loss passes all the rows under that table's keys, even those that were kept. |
| A row that is written by the commit that opens or closes its key | The topics that come or go with the key are unlisted for that commit, and each is read at the one offset at which it is held (`subscriber_set/permission_changes.rs`). Followed rows under a rule are tried after the rule's own. | One read at the offset before. |
| That row lingers, or one that another hint stops hiding | No hidden row is ever filed. A value lingers only if all its rows are filed already. | A ban that follows a lifted one closely does not linger. |
| A join whose watchers hold over 16 keys | It always looks under permits. Each small permit lists its rows' joined values, so 500 watchers take under 1,000 rows of work, and not a look-up each (`topics/permits.rs`). | Up to a million listed values. Under a remainder without keys, each watcher is searched until the column is revealed. |
| Seed 1366: a kept order fetched its rows by primary key, and counted their later hidden writes | In the past it fetches them under the rule. | |

Three ways were reasoned about and dropped. Padding the work had failed five times. Dropping a hit after the look-up leaves the R-tree's time, which thousands of ranges can multiply.
Leaving behind each viewer whose permission changes would do so at every tick of a game whose server moves the players.

The test of equal work no longer waits 6 s before a resume, and writes rows in the commits that change permissions. That found four more cases.

| Seed | Cause | Wrong guess |
| --- | --- | --- |
| 84 | A follower read a topic that it had just lost at the offset of the loss, where nothing more lapses, and so met later writes. | That it was 1366 again. |
| 1039 | One commit closed a key and lifted a ban under it. It wrote none of those rows, but nobody had seen them. | That a player who gains a key can try rows which linger under it. That was another real case. Under a branch that can be gained, nothing lingers now, searches do not steer until hidden rows are out, and an index on the keys and the hint serves older readers. |
| 710555 | Where that index is the primary key, a row that a ban had just hidden cost one row of work, and a missing one nothing. Now both cost nothing. | |
| 712234 | A joined table's filter lists the bans of its binding. A follower looked ahead with it past a later ban, and visited each commit whose hidden value matched the player's guess. It now tries the bans of that commit first. | That it was the count of writes to one row, which is no secret. |

What is left: under a branch that is open to all, lingering rows can be tried for 10 s, with the values that anybody could have read.

## A longer hunt

Six more causes showed in about 56,000 seeds, by at most 300 rows of work. Each is now a test. At that rate, others are likely to be left.

| Seed | Cause | Mend |
| --- | --- | --- |
| 2000530 | A joined table's filter also reaches one commit back. Bound just after a ban, it passed the banned rows, though it listed that ban itself. | A value that the filter's own rule excludes is not looked up. |
| 1003004498 | The same filter followed the later changes to those rows. The first mend had looked only at the indexes. | The same, for the history's chains. |
| 1002001858 | A read in slices counted a banned row that it found by its primary key, if that had been written since. | It costs nothing, like a missing one. |
| 1003007469 | A commit lifted a ban, and left a viewer behind while binding it. Its new topics had no holder, so they counted as going, and were tried on the old values. | They are set apart. |
| 2011870 | Under a remainder, rows from the history were tried in the order of their bytes, which decided where a budget ended. | They go by their primary keys. |
| 2013870 | A write to a banned row counted as one under its key, and so set a moving topic apart. | The ban is tried too. |

Seed 3014209 differed by one row of work. Under a remainder, a search took the rule's keys from an ordered index that went on with a hidden column. It passed the same rows
in either world, but in another order, and so ended its slices elsewhere. Such a rule now gets a copy of the index that ends before that column, and a search prefers it.
The declared one still serves while the copy is built. We expected a join to show far more, by stopping at its first visible partner, but a search that meets hidden rows never stops early.

Seed 3003004 was the test's own fault: it compared visible events as a set. It now compares them in order, and also those that the player gets.

## A flag under a lost permission

A resume from before the loss of a permission passed the later writes, and visited their commits, only if they passed the rule's flag. So its time showed how many did. That failed 11 of 1,200 seeds, by 2 to 60 rows of work.

**Mended for a branch without keys**, such as `:viewer NOT IN (SELECT ...) AND b > 2`. After a loss, its searches pass the whole table and all its writes. Ignoring the flag in the indexes and the history alone mended no seed: the visits had to follow.

**Open for a branch with keys**, such as `a IN (SELECT ...) AND b > 2`, in 8 of those seeds. One is kept as an expected failure. Rows of the past are read from today's index and the later writes, so a reader meets whatever was written since under the conditions that it narrows by. There are only four choices.

| It narrows by | Result |
| --- | --- |
| The keys and the flag | As now. Its time shows how many writes it would have seen, had it kept the key. |
| The keys | Built, and all 1,200 seeds passed. But its time then counts the rows that the flag has always hidden under each key, such as the cloaked units in a cell. The test gives both worlds as many of those, so it cannot see that. Undone. |
| The flag | Only reasoned about. It shows the same count for all keys together. |
| Nothing | Only reasoned about. It shows nothing, but a player whose view moves would scan the table for each missed step, and never catch up. |

A snapshot in place of such a resume would not help, since a player can also have itself left behind, or make a long read. A mend needs indexes that keep their past.

**A fifth choice** was built in 3474158a, and removed in 85a646f3. The index and the history need not be narrowed alike: it kept the keys and the flag for the index, and passed all of the table's later writes. All 1,200 seeds passed.
These are rows of work for a player with nine cells, who moved four times during 100,000 writes:

| Resume | As now | The fifth choice |
| --- | --- | --- |
| The first of a plain query | 119,914 | 1,848,470 |
| The next, which finds the history filed | 10,056 | 1,445,940 |
| The first of a join to that table | 262,583 | 112,903,193 |

The last is over five seconds. Nor did it close the leak, for which the random worlds are too small: 1,000 rows that were inserted under the lost key took 63,996 if they passed the flag, and 62,934 if not, since today's index has them.

A sixth choice was only reasoned about: the keys and the flag for the index, and the keys alone for the history. Today's index would still have the inserted rows, and the history would newly count the writes to rows that the flag hides under each key.

## Five more seeds

A sweep from `ORACLE_SEEDS=4100000` found these. Each gives the same numbers at 39af10a5. A test stops at its first failure, so there may be more.

| Seed | Test | What differs |
| --- | --- | --- |
| 254101363, 1254100023 | Equal work under `<> :viewer` | A commit, by 32 and 48 rows of work. The first is kept as an expected failure. |
| 254101172 | The same | A resume, by 3 |
| 1004102272 | Equal work | A resume, by 10 |
| 4100339 | Two histories | A commit leaves the player behind in one world only |

They were traced by printing each piece of work with its place in the code, and comparing the two worlds' lists.

| Seed | Cause | Mend |
| --- | --- | --- |
| 254101363, 1254100023 | A write under an exclusion sets its viewer's topics aside while it looks for the others. It did so once if no tested column had changed, and otherwise twice. So it showed which hidden columns had changed. | It does so once, if both values exclude the same viewer. |
| 254101172 | A scan in the past skipped for nothing a stored row whose bytes were in the history. A hidden row that had come back to an earlier value was such a row. | It costs as any hidden row. |
| 1004102272 | After a lost permission, a search passes the keys' rows by an ordered index that goes on with a hidden column. Its budget ran out at a visible row, before or after a hidden one. It is seed 3014209 again, without a remainder. | **None.** The same copy of the index would mend it. But rules' indexes count toward a world's size, so a full world could then not replay its own log. |
| 4100339 | The rule opened more values in one world, and binding took 13,043 rows of work in one and over the limit of 25,000 in the other. | None is needed. Only a clock shows being left behind, and the guide lets timing tell which values a rule opens. |
