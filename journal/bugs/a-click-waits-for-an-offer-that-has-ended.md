# A browser test waited for an offer that had ended

**Found** by a run of CI, in which "a visitor sells to a bot and buys from one" failed. Its message was cut off, so the cause below is the one that we could make happen, and may not be the only one.

**Cause.** The test clicks the first open offer until one has been paid for. If the first click's result took a while, the test found the same button again, and the offer then ended.
An ended offer keeps its place, disabled, while the pointer is on the list. Playwright holds on to the element that it has found and waits for it to be enabled, which it never is. The page itself was right.

**Mend.** The click no longer waits for the button. It is still a real click at the button's place, so a disabled or covered button buys nothing, and the test then looks again.

**Test.** With the primary stopped for 0.3 to 1 s at the first click, and the browser at a third of its speed, the old click hung in 2 of 8 tries, and the new one in none of 8. In one of those it threw because the row had gone, which the test's loop tries again.
