# One way to read

## The problem

The views had four ways to read a row: at once, as a move, as a *shadow* that commits kept exact, and at an old offset. Three meters, prepaid prices, accounts, crowds' discounts and
secret draws kept hidden rows out of the limits that refused. They [still leaked](bugs/a-padded-move-tells-a-hidden-value.md), and they harmed honest players. A node's only player
waited 7 s for the third page of a search, and [long moves stalled their client's calls](bugs/long-moves-stall-their-clients-calls.md).

The bills had to be exact because they led to refusals. So the rule changed: **work decides when a client gets something, and only what it may see decides what it gets.**

## Options

| Option | Outcome |
| --- | --- |
| Several threads for the views | A model that reviewed the design measured 2 times on four threads, since each routes every row. It removes no accounting. |
| Pages that are copied on write | Not built. It needs a new store under the writer. |
| A reader thread with its own copy of the world | Not built. It needs no slices, but a voter would take half as much memory again. |
| **One thread; a fixed offset, slices, and then catching up** | Chosen. |

## The design

A viewer is either live or has a `Follower`, an audience of one at an offset of its own. A snapshot, a change of queries and a commit that is too long are one operation there:
bind what differs, gather the rows of the topics that differ, and go through both sides in the order of their keys. The live audience then *adopts* the follower's topics and
rankings, and reads no row for that. A request is still tried at once for a millisecond first, by the code of a move, since gathering a row costs about ten times what copying it does.

First tries go by each player's recent time on an injected stopwatch, and the thread never idles. Longer work waits in lines, [by the time that it has had](bugs/a-read-waits-for-far-longer-ones.md). Letting all of it go on side by side
would hold every read's rows at once, and make each outlast the history.

Commits count work rather than time. Reading a clock would cost as much as a try, and a thread that the kernel took away would blame a bystander. A player past 5% is *heavy*
for 10 s, during which its follower trails the commits.

## What went wrong on the way

| First version | What showed | Now |
| --- | --- | --- |
| Shared work was divided by the square of its holders' number, up to 16 | One ban that hid 20,000 rows made both watchers heavy. By the same arithmetic, 30,000 would have done so to a whole crowd, and each would have read the table again. | The node bears shared work first: 200 ms, and then half of the time. |
| A viewer that a commit left behind compared that commit at once | 199 followers of a move over 2,000 rows missed their test's half second. Most had only been short of the commit's time. | It tries the live code first. |
| A read kept its place in line while it caught up afterwards | A player whose view never caught up waited 11 s for a one-off query. | The place is given up with the rows. |
| A read that outlasted the history was refused | The simulator, with 512 bytes of history, had good queries refused in over 20 of its fixed seeds. A burst of commits could do that to a real node. | It begins again until it has had a second of work. |

## Costs

- A long change of queries holds back its own client's updates and outcomes while it is read. Before, they went on.
- A one-off query no longer waits for a client that is behind, so its answer may be newer than the cache.
- A player that keeps asking now gets all the spare time, where it got 5%. Others wait for its slice or its first try more often.
- Rows are counted when they are read, and a resume reads none. So the limit of 300,000 rows does not count a resumed client's topics, unless another viewer has had them counted.
  A player at that very limit could tell in that way that somebody watches a public topic, as its clock can. The test of two audiences showed this at seed 306 with a limit under 20 rows.
- A view that outruns the whole thread is suspended when it fails to catch up twice in a minute. Before, it got a snapshot every 5 s for good.

These steps still cannot be sliced: planning and binding one query, opening a ranking with a very large `LIMIT` once its rows are found, copying a finished result, and an
administrator's `EXPLAIN` and queries on the engine's tables.

## Events that a connected client can lose

A snapshot brings the events of the transactions that it stands for, by a follower with only the queries on events. It lacks some, and says so, in three cases. The client has been behind for
longer than the history. The events pass 8 MiB or a second of work. Or a publish altered their tables while the client was behind. In each the client lags too far, for which the promises allow even a disconnect,
followed by a fresh snapshot. Keeping the connection loses no more than that would. Keeping every event would take unbounded memory, or sending rows in a shape that is gone.

A client that was away across a publish now gets the events from before it too, if their tables stayed as they were.

## Timed in turn with afed090d

Three runs of each commit, on a machine of 32 cores with a noisy host. These compare whole versions, so they include the new search and protocol 2.

In the abuse benchmark the machine waited 60, 327 and 148 s for its host under afed090d, and 2, 201 and 44 s under d636eef2. These are other players' calls, p99 in ms.

| Kind, and connections | afed090d | d636eef2 |
| --- | --- | --- |
| None | 4.9, 2.6, 14.2 | 2.2, 7.5, 4.1 |
| `followers`, 1 | 110, 590, 67 | 4.0, 14.6, 4.8 |
| `followers`, 1,000 | 161, 1,003, 113 | 4.5, 20.9, 5.5 |
| `rankings`, 1,000 | 34, 1,311, 18 | 4.9, 8.4, 8.6 |
| `scans`, 1 | 2.7, 3.0, 7.1 | 2.6, 7.6, 11.2 |
| `scans`, 1,000 | 5.6, 3.4, 8.5 | 4.0, 12.4, 11.9 |
| `large-queries`, 1,000 | 8.7, 6.0, 12.1 | 10.8, 12.7, 12.0 |

The last three may be worse, though the ranges overlap. Six other kinds were within the noise. The whole run's median CPU time rose by 29%.
The kinds with a slow bystander, churn, logins, reconnects, calls and a client that does not read were not run.

When all 40,000 players reconnect, p99 with nobody left out fell from 17 to 19 s to 11.5 to 13.4 s, at 34542aed. More of them got a snapshot in place of a resume:
14,527, 16,594 and 15,469, against 14,482, 14,031 and 13,061. Neither that nor the remaining wait was traced.

### Again, at 6681ad61

One run of each kind for each commit, in turn, three at a time on ten cores each. These are other players' calls, p99 in ms, beside 1 connection and beside 1,000. Alone they took 2.5 to 4.3 ms.

| Kind | afed090d | 6681ad61 |
| --- | --- | --- |
| `followers` | 97, 102 | 3.7, 4.0 |
| `rankings` | 2.8, 10.4 | 3.2, 7.7 |
| `large-queries` | 12.3, 7.3 | 6.7, 9.3 |
| `sorts` | 4.1, 5.9 | 3.4, 7.9 |
| `churn-of-keys` | 4.2, 5.4 | 3.7, 7.3 |
| `wide-joins` | 3.0, 3.9 | 4.0, 7.3 |
| `churn-of-texts` | 3.2, 3.2 | 6.0, 8.5 |

So the last two are worse, and three more may be. Seven other kinds were within 1.3 ms. The host was noisy for `logins`, `reconnects`, `not-reading` and `slow-calls`, and the kinds with a slow view gave no figures.

### The whole benchmark, at e6a34d70

It found [a crash](bugs/a-backlog-told-a-heavy-player-a-later-offset.md) and [a slow leaderboard](bugs/a-busy-leaderboard-fell-behind.md). `joins` made 96,000 calls a second against 155,000, and `rules` 46,000 against 111,000.
Their profiles were flat. These parts were mended together, so each has only its share of the samples beforehand, of about 500 for `joins` and 800 for `rules`.

| Waste | Samples |
| --- | --- |
| A topic that was found through a partner searched for that partner again | 66 |
| Counting a unique key's one row opened its index | 29 |
| Joining two keys collected and sorted their values | 29 |
| Setting topics apart, for a commit that wrote none of their tables | 49 |
| An ordered index that the rule had added won a tie with the declared hash index | 30 |

On a busy machine, the quietest run of each went from 124,000 to 199,000 for `joins`, from 82,000 to 121,000 for `rules`, and from 2,200 to 185,000 for `top-100`. Other runs of both versions made a third of that.

Beside 1,000 connections, bystanders' p99 was 7 to 16 ms in four kinds of `abuse`, against 4 to 6. Profiles showed three things.

- A turn could hold a long first try and then a long step of each queue. It now ends after a millisecond, and the other queues have the next.
- In `sorts`, 58% of the time went into first tries that were sure to run out. Such a sort is no longer begun. Most of it was `memcmp`, probably with the empty key of no start, which is now left out.
- In `churn-of-keys`, [many keys never caught up](bugs/many-keys-never-caught-up.md).

An abuser still gets all spare time, so a bystander still waits for one step, and binding or adopting 2,500 ranges is one step. afed090d made a player sit out after each long step.
That was not brought back: by a clock, a thread that the kernel took away would make a bystander sit out.
