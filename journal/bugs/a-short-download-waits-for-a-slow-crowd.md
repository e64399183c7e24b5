# A short download waited for a slow crowd

**Found by** a model that tested the memory budget before its release.

**How it showed.** 400 players at 400 kbit/s asked a node of 1 GiB for 900 KB each. A fast player's login of 300 KB then took 42 s.

**Cause.** [The line for downloads](slow-players-evict-each-others-downloads.md) was first come, first served.

**Fix.** The line has a lane for each doubling of length, from 256 KiB to 16 MiB, and the lanes get equal bytes of the room that comes free. Each lane keeps its order, so nobody starves.
Nobody knows a read's length before it is built. So it joins the lane for what it has gathered, and moves to a later one if it outgrows that in its turn. That takes no room, so a crowd of longer reads soon clears the earlier lanes.
The same login took 2.3, 2.3 and 4.7 s in three runs, and nobody was closed. These were debug builds on a very busy machine.

| Option, reasoned about and not measured | Why not |
| --- | --- |
| Keep a part of the room for reads under one length | A crowd just under that length fills it, and it is idle otherwise. |
| Shortest first, with ageing | It needs the lengths too. Once a crowd has aged, it is ahead of every newcomer again. |
| Serve the newest and the oldest in turn | It helps only a player who comes after the whole crowd. |
| Keep room for those who drain quickly | A link's speed shows only after its download has begun, and then that may not be closed. |

**Cost.** A read that waits begins again in each lane, which can make its work a few times as much. Nothing changes while the share has room.

**What is left.** A fast player whose download is about as long as the crowd's, or longer, still waits for the crowd, since it must pass through their lane.
`a_download_as_long_as_a_slow_crowds_does_not_wait_for_them` is expected to fail. A mend needs downloads that are built piece by piece as they leave.

**Tests.** `a_shorter_download_does_not_wait_for_a_crowd_of_slow_ones` and `long_downloads_do_not_starve_while_shorter_ones_keep_coming`, in `engine/sessions/tests/all/downloads.rs`.
