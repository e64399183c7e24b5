# A node catches up slowly over a link that has grown longer

Found by a model that recorded clients while nodes failed under load. It is not mended. It costs time; no loss was seen.

**How it showed.** Some links between nodes got a round trip of 12 ms and 0.5% loss after they had connected. A standby and an edge then missed six publishes
of 28 MiB. In two runs of three, the standby and one or two edges did not serve 45 s after the faults ended. In the first, the standby got about 190 entries a second while the log grew by 380.

**Two likely causes, not told apart.** The machine was overloaded, and the test's delay line with it: round trips were 120 to 300 ms.
In the run that passed, `ss` also showed windows of mostly 20 to 60 packets on connections from before the delay, and 160 to 700 on most later ones.
`links/congestion.rs` restarts BBR every 5 s, as afed090d did. A fresh BBR probably takes the kernel's least round trip of the last five minutes, and so never measures the longer link.

**What was tried.** Not restarting BBR while the round trip is over twice the least one. Its one run missed the 45 s too, with round trips of 100 to 460 ms,
so it showed nothing and was left out: it is commit 0816a7e5, which d70c21fb removes. It needs a comparison on a quiet machine.
