# One frozen node kept the game's page from loading

Found by a model that tested the browser game and the console, in Chromium, with no script.

**How it showed.** With the primary paused, a reload had not finished after 15 s, and the node was called "starting".

**Cause.** The host's one thread asked every node for its status at each request for the list, and waited 3 s for the frozen one. A page
asks again after 0.4 s, so each of its files queued behind such a wait. Admitting a visitor had the same mistake: without a majority it held
that thread, which also starts killed nodes, for up to 60 s.

**Fix.** The serving thread never waits for a node. Each is asked on another thread, and the list gives the last answers. Visitors are
admitted on a thread of their own. A node that has served is "silent" if it gives no answer, and "waiting" if it answers but does not serve.

**Cost.** The list is about 0.3 s old, and a frozen node keeps its role there for 3 s. A shorter timeout would call healthy nodes silent on
a busy machine.

**Tests.** The last two in `page.test.ts`.
