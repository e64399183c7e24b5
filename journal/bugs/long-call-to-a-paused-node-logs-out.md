# A long call to a paused node logged its player out

Found by a model that tested the mends of the SDKs, with `long-call-to-a-paused-node-logs-out`.

**How it showed.** On a wide link a player sent one call of 60 KB, and its node was paused 10 ms later. The client waited 16 s, where it had waited 2.1 s before.
The grace period is 10 s, so the disconnect and connect hooks ran.

**Cause.** The mend for [narrow uplinks](long-call-on-a-narrow-uplink-disconnects.md) added up to 16 s of patience, on top of up to 6 s for a long link. Small calls never show that a link is wide.

**Fix.** In all three SDKs an upload adds at most 4.5 s, and only the larger of the two additions counts. So the longest wait is again the 7.5 s of a very long link.
The script's client now leaves after 6.1 s, and stays logged in.

Undoing the mend would have brought back all its disconnections. The 16 s were the time of the whole upload, but most silences within it are much shorter.
One call of 60 KB by the Rust client, with the kernel's shaping, three runs each:

| Uplink | Queue in packets | Disconnections | Seconds |
| --- | --- | --- | --- |
| 64 kbit/s | 20 or 60 | none | 8 to 9 |
| 32 kbit/s | 10 | none | 16 |
| 32 kbit/s | 20 | 6, 6, 6 | 17 to 35 |
| 32 kbit/s | 30 | 6, 5, 0 | 17 to 37 |
| 32 kbit/s | 40 | 7, 7, 7, and 0 in a fourth | 18 to 40 |
| 32 kbit/s | 60 | 0, 8, 0 | 19 to 21 |

**Cost.** The last four rows. Each call finished. A model that tested this mend also saw disconnections, and no logouts, at 40 to 64 kbit/s with several long calls and a queue of 40 to 200.
A client cannot tell such a silence from a paused node, so no one limit serves both. The script in `known-issues/links` shows it.

**Tests.** `long_calls_get_the_time_that_a_narrow_uplink_needs_up_to_a_limit` and its likes in TypeScript and C# have the new limit.
`a_long_link_and_a_long_call_together_stay_within_the_grace_period` is in Rust and TypeScript. The C# tests have no clock of their own for it.
