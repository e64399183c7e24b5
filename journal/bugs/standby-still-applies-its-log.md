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

## Seed 8006448

It fails at e994ddbc, and passes since other changes have moved its timing. A model that was comparing histories found it, and another read its trace. It draws the same sizes, and has the same cause.
One voter was cut off for good, and a second came back with a disk that ended at entry 27 of 2,836.

| Time | That voter |
| --- | --- |
| 23.1 to 35.7 s | copies about 225 entries a second, as fast as its source reads them, 128 bytes at a time |
| 35.7 to 47.7 s | reads them back and applies about 270 a second, while the world commits again |
| 47.9 s | has served for 0.16 s when the time is up, one commit short of what the check asks |

Applying entries while they are copied would halve the time. I did not build that: it would release entries from a log that has not passed the restart rule, to gain speed that matters only at sizes which no
setting can give a real node. `a_voter_whose_reads_are_slow_applies_a_long_log_within_20_s` has these sizes and about this pace.

## Mended

One more of 28,389 new seeds failed so. Reads of an eighth of a window were tried first, and were not enough: two of the next 100,000 seeds had a window of 256 bytes, and failed in the same way.
One was a promoted copy that replayed 2,074 entries twice, and the other a voter that copied 1,668 entries from a source with such reads.

A read now takes at least an eighth of a window and at least 4 KiB, since a disk reads no less than a page. With the default sizes that is 1 MiB, where it was half of that. The test above passes.

Reading at least 4 KiB at a time changes nothing at real settings. The simulator and the cluster's tests now cross far fewer boundaries between reads than they did with 128 bytes.
