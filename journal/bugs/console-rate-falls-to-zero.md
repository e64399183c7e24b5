# The console's commit rate fell to 0 when a node came back

Found by a model that tested the browser game and the console, in Chromium, with no script.

**How it showed.** 167, 0, 149, in 2 of 4 restarts of node 1.

**Cause.** The rate was that of the node with the newest offset, and a node with no earlier sample gave 0. The test showed the opposite too:
a node that had just caught up gave 860 for a true 160.

**Fix.** The rate is the rise of the newest offset among the nodes with two samples. With none it is "unknown". A node's frames and cores
are blank, not 0, until its second sample.

**Test.** "the commit rate holds while a node restarts" in `console.test.ts`. It answers in the nodes' place, since a real restart shows the
fault only at times.
