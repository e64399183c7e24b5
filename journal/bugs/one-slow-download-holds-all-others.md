# One slow download held all others

**Found by** a model that tested the [line for downloads](slow-players-evict-each-others-downloads.md). No release has it.

**How it showed.** On a node of 256 MiB, one player read 15 MB at 400 kbit/s. Another's login with 300 KB, and an administrator's query, had nothing after 40 s.

**Cause.** One download may pass the share. That kept the share full until its excess had trickled out, and nothing over 128 KiB began meanwhile.

**Fix.** While that download lasts, it counts on top of the share for any read that fits beside it. Such reads pass the line.

**Cost.** Downloads may hold the share and the longest one's whole size for longer. A second download that is itself too long for the share still waits for the first.

**Test.** `what_fits_beside_one_long_slow_download_does_not_wait_for_it` in `engine/sessions`.
