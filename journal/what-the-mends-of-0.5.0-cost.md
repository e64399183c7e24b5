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
