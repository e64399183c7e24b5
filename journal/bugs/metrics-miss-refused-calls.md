# Metrics counted only some of the refused calls

**The problem.** Under overload a node limits its clients' calls, and their SDKs refuse the rest without sending them. A script with 800 players counted their refusals, and found far more than `worldkeep_call_errors_total`.

| Option | Trouble |
| --- | --- |
| Send the refused calls | The limit exists because refusals alone can fill the feed |
| Estimate them from each connection's usual rate | It would be a guess, and wrong in the very surges that matter |
| Have clients report their number | Chosen |

A client sends `Refused` ahead of its next request, or once the limit is lifted, so an overloaded node gets no further packet. The count has a metric of its own, because it rests on the clients' word and must not set off an alert.
A client that stops before it reports, and any client of 0.3.0 or earlier, is still not counted.

**Tests.** `calls.rs` in the Rust client and `requests.rs` in the sessions. Every tenth of the SDKs' compared traces now sets and lifts limits.
