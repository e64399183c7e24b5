# The test of level memory failed when the machine grew quicker

**How it showed.** `memory_and_disk_level_off_while_fifty_players_change_the_same_rows` failed once on a busy machine: a node went from 724 to 813 MB between two equal passes, where 67 MB are allowed.

**Cause.** The history now keeps four seconds of commits, up to 544 MiB, so its size follows the pace of the pass. In one run it peaked at 423, 485 and 570 MB, while the rest of the node took 226 and then 240.

**Fix.** The test was wrong, since that growth is bounded and meant. It now holds the history to its limit, and the rest of the node to the same 67 MB as before.
