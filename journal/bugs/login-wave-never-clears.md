# A wave of costly logins never cleared

Found by a model that tested under stress, with `login-wave-never-clears`.

**How it showed.** A node could read 33 first snapshots a second, and 1,983 players came in 20 s. After 100 s only 872 were in, there had been 13,093
disconnections, and the world kept 14,898 streams.

**Cause.** Long reads go oldest first, and a node sent nothing before the Welcome. The SDK took that for a dead node, and the node itself closed a login after
10 s. So the oldest read was thrown away just before its end, and its player joined the line again. A login whose own rows take over 10 s could never end,
and nor could such a query over HTTP.

**The fix.** The 10 s now end when the login has committed. From then on the node sends a frame without items in place of each heartbeat, and the client keeps its place.
The SDKs of both releases take such a frame before the Welcome, where `Progress` would be an error. A drain sends those who wait elsewhere. A query over HTTP waits until it
ends, its session does, or its caller leaves.

With that, on a node that read 28 a second, all 1,695 were in after 60 s, with no disconnection and 1,798 streams.

Two other ways were thought through, and not built. Serving the newest first wastes no read, but the others still come back every few seconds, each with a
commit and a stream, and a login of over 10 s still never ends. Refusing logins when the line is long breaks the promise that they wait.

**Cost.** A client now waits at a busy node where it used to try the next after 3 s. One that has waited for over 90 s has sent nothing for that long, so its
SDK connects once more after the snapshot, and resumes. That is from reading the SDKs.

**Tests.** `a_login_that_waits_in_line_hears_from_its_node_and_keeps_its_place` and `a_drain_sends_away_the_logins_that_wait`, in the sessions' `endings.rs`.
