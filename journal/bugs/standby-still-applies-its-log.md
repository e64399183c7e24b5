# Seed 3881606: a standby was still applying its log

The simulator failed this seed of bb8e745, since one standby did not serve 20 s after the faults had ended. Its trace shows slow recovery, and no hang.

The seed draws entries of 64 bytes, a tail of 1 KiB, and no checkpoints. So the log is read from disk 128 bytes at a time, one read after another, and
these reads took about 9 ms each. The standby had to fetch about 3,700 entries, and then to read them all back.

| Time | The standby |
| --- | --- |
| 16.5 to 27.5 s | appends about 300 entries a second, from 384 to 3,693 |
| 27.6 to 37.5 s | applies about 290 a second, in 1,138 reads, with no second under 80 reads between the first and the last |
| 37.5 s | is at entry 2,868 of 3,849 when the time is up; at that pace it needed 3.4 s more |

Nothing was repeated or thrown away. Real nodes read 512 KiB at a time and take checkpoints, so nothing in the product was changed for this, and nor was
the simulator's limit. A rare seed with these sizes can still miss it.
