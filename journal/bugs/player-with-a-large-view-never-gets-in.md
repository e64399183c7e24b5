# A player with a large view never got in

**Found by** a model that tested the core after the bound on session threads.

**How it showed.** On the same node, a lone player who read 15 MB at 400 KB/s was closed as `Lagging` about 40 times in 55 s.

**Cause.** That of [the frozen players](one-download-freezes-other-players.md). A reader was spared only while its socket took a frame every 500 ms.

**Fix.** The same loans.

**Test.** `downloads_past_a_groups_memory_borrow_the_nodes_and_hold_up_nobody` in `engine/sessions`.
