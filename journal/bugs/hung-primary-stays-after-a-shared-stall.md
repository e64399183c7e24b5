# A hung primary stayed for as long again as a stall that all disks had shared

Script: `hung-primary-stays-after-a-shared-stall`. Found by a model that tried to break the mend for equally slow disks, which had brought it.

**How it showed.** All three disks stalled for 20 s, and only the standbys' came back. Nothing committed for another 22 s, or 47 s after a stall of 45.
Before that mend it was 0.1 s.

**Cause.** A primary gave its own disk twice the time of the standby's last sync. That one sync was the stall, and a stuck primary sends nothing that
would bring a newer figure.

| Option | Result |
| --- | --- |
| Cap the allowance | Only reasoned about. Disks that are all slower than the cap would depose each other again. |
| Allow the sum of the standby's last two syncs, counting one that is under way | Chosen. For steadily slow disks it is the same figure. |

**Cost.** After a shared stall the hand-over takes 2 s, as for any hung disk.

**Test.** `crates/cluster/tests/all/stalls.rs`.
