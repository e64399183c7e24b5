# The console hid a frozen node

**Found by** a model that tested the console and the example's page in a browser.

**How it showed.** "Every node serves." stayed for 21 s after a voter froze, and for good while the text was selected. An edge's outage never reached
the timeline.

**Cause.** Each round waited 15 s for the history. Selected text is never redrawn. No node tells of an edge.

**Fix.** A round waits 2.5 s for the history. A change of health ends a selection that covers it. The page notes when an edge stops answering.

**Test.** `examples/emberfall/web/test/console.test.ts`.
