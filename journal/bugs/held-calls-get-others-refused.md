# One player's held calls got the others' refused

Script: `held-calls-get-others-refused`. Found by a model that tested the latest mends. It came from the mend of
[call-overtakes-the-subscription-before-it](call-overtakes-the-subscription-before-it.md).

**How it showed.** One identity made 100 slow subscriptions and then 150 calls of 65 KB on each of 8 connections. For 20 s, 655 of 852 calls of four others
were `Overloaded`, in an idle world.

**Cause.** Calls that waited for a subscription counted in the 32 MiB that a session thread has for everybody's arguments.

**Fix.** Calls now wait [only behind queries on events](turning-a-page-freezes-the-players-calls.md), which leaves the script nothing to hold. But one such query at the end
would bring the harm back. So until they are passed on, held calls count as their connection's own memory, as its waiting queries do. That has a bound already,
past which those furthest behind, and then the largest holders, are closed.

Neither of two other ways was built. A second shared room could be filled in the same way, and a small room for each connection would refuse an upload that
follows a subscription.

**Cost.** A few additions for each call. It was not timed.

**Test.** `calls_that_wait_for_a_query_take_nobody_elses_room`.
