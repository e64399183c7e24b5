# What the mends of 0.5.0 cost at the peak

**The question.** The store now keeps long rows and tree nodes in [its own heaps](packed-heaps.md), and frames, inputs and batches [count against one budget](memory-budget.md). Both lie on the path of every call. Their instruction counts had risen by 0 to 12% for short rows, so we timed whole runs.

`./run workloads/steady.toml` has 40,000 players and 60,000 calls a second. It ran on one machine of 32 cores, in turn with 0cc837cd, three times each. The new side had the mends of memory, the views and the log's index, but not yet the one admission, the voters' mends or the lanes of the download line.

| | 0.4.0 | With the mends |
| --- | --- | --- |
| p99 from action to screen, in ms | 43, 63, 40 | 69, 48, 35 |
| CPU time that the host withheld, in s | 31, 126, 9 | 153, 30, 2 |
| The servers' cores | 14.2, 13.6, 14.3 | 13.4, 14.2, 14.4 |
| The servers' memory, in MiB | 2,861, 2,866, 2,846 | 2,851, 2,879, 2,846 |

All audits were clean, and nobody was dropped or refused. The p99 follows the withheld time on both sides, so these runs show no cost, and could not show one of a few milliseconds.
In the second new run, 3.8% of the players once waited over 250 ms, which no other run showed. That was not traced.

## The second set of mends

These count connections and summaries in the budget, and give each node's time an era. The same load ran with TLS for 15 s, in turn with 94d63680, which has the first set and the work on speed.

| | 94d63680 | 5af1efd8 |
| --- | --- | --- |
| p99 from action to screen, in ms | 35, 53, 58 | 55, 88, 32 |
| CPU time that the host withheld, in s | 0.6, 54, 64 | 3.5, 84, 0.4 |
| The servers' cores | 14.2, 13.8, 13.7 | 14.1, 13.4, 14.2 |

The use of CPU time is the same. The 55 ms came on a nearly quiet host, and was not traced.

## The final code

The whole peak ran in turn with 0.4.0, with each of its four phases cut to 12 s and without TLS. The new side was 0bf5d216. After it only the number of places past `clients.connections_max` changed, which these runs do not set.

| | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| p99 of the worst phase, in ms | 133, 42, 43 | 109, 69, 42 |
| p99 of the best phase | 54, 37, 34 | 64, 46, 33 |
| CPU time that the host withheld in the whole run, in s | 230, 10, 17 | 184, 109, 13 |
| The servers' cores in the last phase | 13.0, 14.5, 14.5 | 14.2, 14.1, 14.6 |
| The servers' memory in the last phase, in MiB | 2,908, 2,917, 2,910 | 2,962, 2,918, 2,917 |

Only one new run had a quiet host, and it equals the two quiet runs of 0.4.0. So the mends show no cost in time, cores or memory at the peak, and no gain either.

The steady phase ran for 12 s with TLS, in turn with the first version that could play the game. The new side was 2962df1b.

| | f74b369 | 0.5.0 |
| --- | --- | --- |
| p99, in ms | 184, 142, 153 | 39, 39, 50 |
| CPU time that the host withheld, in s | 43, 10, 3 | 6, 4, 28 |
| CPU time of servers and bots in the whole run, in s | 767, 730, 724 | 500, 470, 476 |

In all twelve runs the audit was clean, and nobody was dropped or refused. Each side used its own bots.
In turn with 0.4.0, f74b369 had taken 179, 151 and 144 ms.
