# A link that had grown longer stayed slow

Found by a model that recorded clients while nodes failed under load.

**How it showed.** Links between nodes were given a round trip of 12 ms and 0.5% loss after they had connected. Edges fell far behind during large publishes.
`ss` showed windows of mostly 20 to 60 packets on those connections, and of 160 to 700 on most that were made afterwards.

**Likely cause.** BBR is started afresh every 5 s, so it never measures the link again. A fresh BBR takes the kernel's least round trip of the last five minutes.

**The fix.** BBR is not restarted while the round trip is over twice that least one. A link with a standing queue may therefore meet BBR's pause of 200 ms again.
No other option was tried.

**Test.** `bbr_is_left_to_measure_a_link_that_has_grown_longer` in `server/net/src/links/congestion.rs` checks the choice, not the kernel.
