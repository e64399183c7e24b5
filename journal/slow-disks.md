# Slow and rationed disks

## Syncs of 5 ms

An entry waited for the primary's sync, and could then just miss a standby's, which made three syncs. In the harness, with syncs of 2.5 to
7.5 ms and one standby, the longest call took 19.9 ms.

| Option | Result |
| --- | --- |
| Hold each entry until a standby has acknowledged the last | Only reasoned about. Every turn would grow by a round trip. |
| Ship entries each millisecond during a slow sync (kept) | The longest call is under 17 ms, which is two syncs. |
| Overlap syncs | Not built. Start-up takes a bad group with a good one behind it for damage, so the format would have to change. It is the only way to much under two syncs. |

With real processes, shipping early moved the median only from 14.0 to 13.5 ms, against 2.7 on quick disks. The rest was at the edge. It keeps
calls until the feed next speaks, for up to 4 ms, and slow disks make the feed speak seldom. It now keeps them for one round of its source, and the
median is 11.6 to 12.0. [The table](long-links.md#the-table) has the p99.

## Rations

- **Entries are shipped during the gap too.** In the harness p99 went from 10.3 to 7.5 ms at 200 syncs a second, and from 7.6 to 5.7 through a
  checkpoint. It rose by 0.5 ms at 300 and 600.
- **Preparing a segment spent 128 syncs at once**, and reading a checkpoint back was not paced either. Both now go in steps. At 330 syncs a
  second, a run had stalls in three of its seconds before, and only in the first after.
- **Finding the ration took two stalls of 100 ms**, which is 1% of a run of 20 s and so set its p99, at 78 ms. The end of a quiet spell now counts as
  the first. One stall is still half of that 1%, so three runs gave 16 to 26 ms against 11.5.
- **Quick disks were taken for rationed.** On separate machines, single stalls of about 10 ms set gaps of 4 to 7 ms. With a gap in force, the
  next such stall counted the paced syncs and widened it. Stalls must now have cost twelve times the gap.
- A first gap of only 12 s, made against the same fault, brought a second stall 8 s into a run, and p99 was 67 ms. A long stall that takes half
  of the time now needs no such trial.
