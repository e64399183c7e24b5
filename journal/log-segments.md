# The log: groups over zeros

## The problem

Every commit waits for two syncs, so their latency is a floor under all others. A voter must also tell a write that the
power cut short from damage to something it had confirmed.

## Sync latency

`sync_latency` writes 4,000 groups of 8 KiB, 0.5 ms apart (32-core VM, ext4, shared with other builds, dev profile). Its
third case writes 200 MiB checkpoints without a break on the other lane. Each cell holds two runs, in ms.

| Large files are synced every | Zeros ahead, p50 | One growing file, p50 | During checkpoints, p99 | and max |
| --- | --- | --- | --- | --- |
| 1 MiB | 0.20, 0.20 | 0.34, 0.43 | 3.3, 2.5 | 13, 15 |
| 256 KiB | 0.22, 0.20 | 0.42, 0.39 | 2.8, 2.6 | 4, 12 |
| 64 KiB | 0.18, 0.20 | 0.42, 0.39 | 1.3, 0.9 | 4, 4 |

Zeros ahead halve the median, and cost writing every byte twice. One earlier run on a busier machine had a worse p99 with
them (4.0 ms against 0.8 ms), which ten later runs did not repeat (0.4 to 0.7 ms against 0.6 to 0.8 ms).

We chose 256 KiB. 64 KiB looked better, but a second pair of runs at that setting (with 4 KiB zero writes) had a p99 of
2.2 and 2.6 ms, so the gain may be noise, and it takes four times the operations on a disk that rations them.

A wrong guess: that zeros written 1 MiB at a time would leave large pages in the cache and make each later sync larger.
The median was 0.21 ms against 0.20 ms.

## Reading a checkpoint back

At 15 million rows and 300,000 calls a second, with three voters on one disk, every sync took 8 to 15 ms for a quarter of a
second in each checkpoint. The writes were innocent: the slow syncs began when the verification did. The device's read-ahead
was 8 MiB, and a sync waited behind each such read. With read-ahead off for that file, a checkpoint had 3 or 4 syncs over 8 ms
on each voter instead of 12 to 17 (one run each). Those seem to come when the old files are deleted, on a disk mounted with `discard`.

## Only reasoned about

- **Reusing pruned segments** would save the zeros. But old groups would follow the end of the log, and "all zeros from
  here" is what makes a clean stop, a torn tail and an unused segment easy to tell apart.
- **A checksum per entry, without groups.** A torn write may keep its second entry and lose its first, which then looks
  like damage. With groups, a good header after a bad group proves that the bad one had been synced.
- **Overwriting replaced entries in place** would let a power cut mix two histories. With an end-at record instead, every
  prefix of the files is a state that the voter really had, so damage is no more than an old disk, which the restart rule
  already handles.
- **Waiting for the next segment** when the second lane is busy verifying a checkpoint would stall commits. Growing the
  current file costs the 0.2 ms above.
