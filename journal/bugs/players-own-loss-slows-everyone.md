# Loss on players' own links slows everyone

**Mended, but for the first two seconds.** A model that tested [the answer to short queues](../full-networks.md#short-queues) found it by reading, and showed it in the tests' model of a network.

**How it shows.** A node whose network has room holds every frame for up to 35 ms, and stops the copies that lossy clients need.

| From the fifth second of a minute | Frames were held for | Now |
| --- | --- | --- |
| A tenth of the clients lose everything | as long as if all lost 10% | not at all |
| All lose 8%, with 77 frames a second each | 43 s | 2.1 s |
| All lose 9 to 20% | 20 s | 2.0 to 2.1 s |
| All lose 8 to 20%, with 17 or 33 frames a second | 39 to 41 s | 2.0 to 2.1 s |

**Causes.**

- A thread added up all missed packets, and divided by the frames of a window, which may be only a few hundred. So one client could pass 8%, by a lie or after an outage.
  Packets that were only late counted too.
- Loss was taken for the clients' own after 2 s of steps without a break. One window under the limit began that time anew. So did a window that the hold itself had left with too few frames to be judged.
- After that verdict the useless hold took 18 s to fade.

**Mend.** Each answer to a timed packet now brings the share that its client has lost, and counts for the time since its last, up to a second. A step also needs many clients to have lost something.
The 2 s run from the first step, whatever follows. If over half of the rise in loss is then left, the hold goes back to what it was. In the model, networks with short queues drop 1.1% of frames at most, against 1.0% before.

Our first form capped the loss by the share of clients that had any. But a longer hold leaves fewer packets in each report, so it seemed to cure the loss, and stayed for 35 s. That share is now only a condition.

**On the real programs.** These are single runs of 14 s, side by side on a shared machine, with 400 players 20 ms from one edge. Every audit was clean.

| Lost each way | | b06eb46d | e3962299 | Mended |
| --- | --- | --- | --- | --- |
| 10%, from the fifth second | p99 (ms) | 44 | 274 | 107 |
| | In each of its first three seconds | 59 to 74 | 140 to 176 | 119 to 168 |
| | In each of its last five | 40 to 51 | 139 to 317 | 42 to 52 |
| 60%, likewise, for an eighth of the players | p50 of others' changes | 22.9 | 34.0 | 22.9 |
| 9% throughout | p99 | afed090d: 49 | | 44 |

**Left.** Heavy loss that begins for most clients at once looks like a full network until holding has been tried, so those seconds are worse than under b06eb46d. The limit of 8% is soft, since a window has few packets: at 17 frames a second, 5% passed it once.

**Tests.** `a_minority_of_very_bad_links_causes_no_hold`, `a_hold_that_did_not_cure_a_sudden_loss_is_taken_back` and `packets_that_are_only_late_are_not_counted_as_lost`.

**Not settled.** With 1,000 clients 20 ms away and 2% loss, on a busy machine, p99 was 56, 66 and 70 ms against b06eb46d's 43, 76 and 64. Others' changes came 3 to 5 ms later at p50 in all three pairs.
Loss together with a stall may pass `LOSS_WITH_QUEUE`. It needs a comparison on a quiet machine.
