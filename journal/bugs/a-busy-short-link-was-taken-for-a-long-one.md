# A short link with busy ends was taken for a long one

**How it showed.** At five times the peak on separate machines, traced calls spent 23 to 33 ms on three links whose least round trip was 2 ms.
`ss` showed BBR on a standby's links to its edges, with smoothed round trips of 15 to 23 ms. Every packet that they had repeated had arrived twice.

**Cause.** A link got BBR once its smoothed round trip reached 10 ms, or once it repeated a packet while bytes waited. A machine that is short of CPU causes both.
BBR then sizes its window by the least round trip, and so holds bytes back just when answers come late.

**The mend.** A link is long by its least round trip. One that has only grown slow gets BBR at its first loss, and a repeat that proves needless is no loss.
A link that [grows longer](a-longer-link-slows-catching-up.md) and loses nothing stays with Reno, which fills it.

| Mean ms on links, with an MTU of 1,500 | Before | After |
| --- | --- | --- |
| `action.toml` with 20,000 players | 53 | 31 |
| The peak's steady phase | 8.3 | 6.0 |

Each is one pair of runs, in turn on the same machines. The second row shows nothing: a third run with Reno alone met stalls of the network, and had 11.
The test checks the choice, not the kernel.
