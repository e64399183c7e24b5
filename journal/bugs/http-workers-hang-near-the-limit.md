# HTTP workers got no outcome from a world near its limit

Script: `http-workers-hang-near-the-limit`. Found by a model that tested the new bounds on memory.

**How it showed.** A world at 88% of its limit, and a service with one identity and 150 streams. All 450 calls, repeats and cancellations ended in `outcome_unknown`. bb8e745 answered them in 0.3 s.

**Cause.** The mend of `outcomes-pass-memory-limit` leaves a request unread while its stream keeps more than its part of 4,096 outcomes, until the caller acknowledges. An HTTP caller cannot,
and its node always kept 64. The wait also began at 7/8, where a world with one table that has stopped growing stays for good.

| Option | Result |
| --- | --- |
| Never wait with under 64 outcomes | Only reasoned about. One identity's 550 streams would hold 13 MB of a limit of 32 MiB, and the wait past the limit would still have no end. |
| Pass a request that acknowledges one outcome as it adds one | Only reasoned about. Streams with fewer than 64 still hang, and tiny outcomes can be swapped for ones six times as long. |
| The writer drops outcomes that have HTTP's mark | Only reasoned about. A mark is the client's to choose, and only a stream's owner knows what it has seen. |
| The node acknowledges for its caller, and the wait begins at 15/16 | Chosen. |

The rule is now in one place, `Ration`, which the writer and the HTTP session both ask. A session looks before its first request on a stream that keeps outcomes, before each while there is a ration,
and every 250 ms while a request waits. The script's calls take 0.4 s, and at 88% its streams keep all 64 outcomes.

**Cost.** One visit to the committed world for each such look. Under a ration an older ID is `gone` sooner. A request that was on its way when the ration began waits for its next copy, about a second.
A node of bb8e745 does not acknowledge so. A cancellation over HTTP on an SDK's stream still waits if the outcomes in its way are that SDK's.

**Test.** `workers_of_one_identity_get_their_outcomes_however_full_the_world_is` in `crates/cli/tests/all/memory.rs`, on a world that is past its limit.
