# A longer route passed for a queue

**Found by** a model that tested [the spacing of frames](../spacing-frames.md), which brought this bug.

**How it showed.** When a player's round trip grew by 70 ms, that player's changes came about twice as late as they needed to, for up to a minute.

**Cause.** A node took all of a round trip above the least of the last 30 to 60 s for a queue. A shared queue that spacing holds steady gives the same samples as a longer route.

**Fix.** The two differ in what happens when frames come closer together: only a queue grows. So a node excuses a steady excess bit by bit, and takes the excuse back as soon as the excess rises.

These are from the model in `crates/transport/tests/shared_links`, from the fifth second on, with three seeds that its tests do not use. Each cell has the typical wait and the p99 in ms, of the worst seed.

| Link | Before | First form | Now |
| --- | --- | --- | --- |
| 35 ms longer each way | 78, 125 | 43, 56 | 43, 56 |
| 95 ms longer | 235, 421 | 104, 130 | 104, 130 |
| 60 ms longer, with 30 of jitter | 139, 217 | 87, 201 | 96, 213 |
| Shared, 18 packets a second each | 111, 453 | 111, 401 | 105, 410 |
| Shared, short of bytes | 104, 154 | 153, 258 | 108, 171 |
| Shared, 30 packets behind a queue of 30 ms | 49, 470 | 32 to 42 of 100 dropped | 51, 499 |

**The first form** excused the delay in the rule for loss too, and a short queue that overflows never rises. It also tried again after half a second, then one, two and four, which kept a full link's queue long. Now loss goes by the whole excess, and a wrong excuse is followed by 20 s without one.

**Cost.** A really shared queue is probed every 20 s, which added up to 17 ms to the p99 on a link that lacks bytes.

**Left.** Jitter can pass for a rise, and that player is then spaced as before. The mend has not been timed on the real programs.

**Test.** `a_route_that_grows_longer_spaces_no_frames_for_long`.
