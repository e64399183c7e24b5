# The test of level memory failed when the machine grew quicker

**How it showed.** `memory_and_disk_level_off_while_fifty_players_change_the_same_rows` failed once on a busy machine: a node went from 724 to 813 MB between two equal passes, where 67 MB are allowed.

**Cause.** The history now keeps four seconds of commits, up to 544 MiB, so its size follows the pace of the pass. In one run it peaked at 423, 485 and 570 MB, while the rest of the node took 226 and then 240.

**Fix.** The test was wrong, since that growth is bounded and meant. It now holds the history to its limit, and the rest of the node to the same 67 MB as before.

**A weak first fix.** That subtracted the peak of the history from the peak of the node. The two need not come together, so a leak could hide in what a shrinking history had freed.
The test now subtracts them in each sample.

That alone would fail on a busy machine. With a pause of 5 s put into the last pass, the history fell from 543 to 31 MiB, the node stayed at 792, and the rest seemed to have grown from 275 to 799 MB.
The allocator keeps freed pages, and the history then grew back into them with no rise. Returning pages at once [was measured and turned down](../server-cpu.md) for real nodes, so only this test's nodes do it.
With the same pause, a node then fell from 631 to 153 MiB, and the rest took 146 and then 128 MB.

A second reader found that still weaker than the first form, since it allowed the history 552 MiB and hid what the allocator keeps. So that form is back as it was, with the usual allocator, on nodes of 256 MiB, whose history can grow by less than its limit.
The form that subtracts the history is a second test, for large nodes.
