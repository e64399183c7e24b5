# A second reading of the changed tests and promises of 0.5.0

A model that wrote none of the product did this reading. It built and ran nothing, so each verdict comes from the code, the history and the journal. It passed on its objections as it went, and the tables say what had become of them at commit 3740b969.

## Tests that were replaced or changed

| Test | Verdict |
| --- | --- |
| The seeds with lost time | **They were still narrowed at 273c1b67,** which only raised their number from 80 to 200 of each kind. 062da021 had left out faults of single clocks after a late call, and excused all calls of a restarted client. fd150abe put the faults back, and found two more bugs. One easing stays: a saved call is excused in any run with a clock's jump, whether or not its node restarted. |
| The same seeds' check of early expiries | It allows 500 ms where 150 are promised, and any jump of a clock turns it off for the rest of the run. It now does so in more runs than at 5af1efd8, and b1f16557 added a sole voter's wrong clock after five seeds had failed. The early refusals are known issues. |
| Seed 2034000977 | The conclusion is plausible, but not independently shown. Its 0.975 s of waiting come from the writer's own account, and are 25 ms under the limit. The new test shows that rule, and does not replay the seed. |
| The simulator's check of timers' order | It is unchanged, at 1.5 s for one-shot timers. That is stricter than [the guide](../docs/guide/timers.md#late-timers) under much work, and laxer for waits of 1 to 1.5 s, which the writer's `true_time.rs` covers. The page of promises does not state this order. |
| An edge after a rollback (7ea21ff8) | **It was weaker,** since the split dropped the bound of 100 ms on the edge's lag. With 98265415 it is stricter than in 0.4.0. |
| Calm players beside long calls (d6a51abc) | It is stricter, with 9 good phases of 24 in place of 3. But 17 are good today, so that could nearly halve unnoticed. |
| `travels.rs` (304dfcbc) | It is wider, with five new excuses that [are now explained](reading-results-across-releases.md#what-the-general-test-excuses). Nothing confines them to the new cases. Since 5f7e10d4, one excuse trusts the SDK's own word that a call floated. |
| The small voter's script with a log of 0.3.0 | It was deleted with its mend, and no test replays such a log under a tight limit now. |
| `floating.rs`, `hidden-state.test.ts`, `log_holds.rs`, `time.rs`, `small_voters.rs`, `promotion.rs`, `large_ticks.rs`, `new_indexes.rs`, `hard_limits` | Each is as strict as at 5af1efd8, or stricter. |
| The checker of clients' records, which is not in this repository | Its changes for a search at a gap, for the last look at the clock, and for `Overloaded` in an upgrade are as strict as the promises. **Its excuse for an early expiry is laxer:** it allows a round trip, and the guide only the way back. It also only counts calls that are up to 600 ms late after a step forward. |

## Promises

Rows 3, 5, 8, 10, 14 and 18 of [the contradictions](contradictions-of-0.4.0.md) each say only what another page of 0.4.0 said. So does row 9, which that page had not named.
Rows 9 and 18 are faults that the product could mend, and neither was a known issue. These promises had also become weaker than in 0.4.0 without such an entry.

| Weaker promise | Since the reading |
| --- | --- |
| A player may stay online in a full world, and key files are not private on Windows. | Listed. |
| Until an upgrade is finished, an archive can get a gap though only two voters restarted. | Listed. |
| Older SDKs' sign-ins and saved results, former secrets, a dropped table's conversions, and two cases of promotion are new limits. | Named among the cases that cannot be mended. |
| A node under 256 MiB keeps fewer than 32 MiB of commits. | It is the cost of a mend, and the changelog says so. |
| Calls may overtake timers that lack memory, and a timer for a past time may count its wait from when it was set. | Both are costs of mends, and the guide states them. |
| An expiry is missed after a small jump of a node's steady clock, or on a node that started while the clocks were set back. | Listed. |
| Until an upgrade is finished, a call still runs late after clocks were set back. This is no weaker, but is only half mended. | Only the changelog said so when the reading ended. |

## The 20 cases that were eased between 0.3.0 and 0.4.0

| | Case | Verdict |
| --- | --- | --- |
| 1 | Seed 35004575 | Still eased in part. It passes because its timing moved, and was never traced. A known issue with a direct test has the same end state. |
| 2 | Two seeds with cramped memory | Restored. Both were traced, and have direct tests. |
| 3 | Three checksums on 60 nodes | Still eased. It is listed, and was repeated only with seven nodes. |
| 4 | Failures marked as expected | Restored for the device, the second consent and the small voter. The returning voter, the disk's plan and the surge are still marked, and seed 851 is not traced. |
| 5 | Players whom a publish leaves behind | Restored. |
| 6 | Rollbacks beside copies | Restored. Runs with a spare or an upgrade still leave that fault out. |
| 7 | The stall at 5% loss | Published, and now listed. It has no trace and no test. |
| 8 | Expiries after clocks are set back | The guide now points to its exceptions. The test still allows 250 ms, and an older SDK's call that crosses a `Pong` still has no test. |
| 9 | Long calls | Restored to 9 phases. |
| 10 | Runs that were left out | Restored. |
| 11 | An empty voter on a full disk | Mended, with a test. |
| 12 | A default node's size | Still eased in part. The new bound of 928 MiB lies above the 872 that were never explained. Those are now listed. |
| 13 | Three deleted expected failures | Listed as asked. |
| 14 | Refills | As strict by other means. The new test found a delay, which is a known issue. |
| 15 | Short reads of the log | As strict by other means, except while recovery is timed. |
| 16 | Two tests whose draws shifted | Still eased. They [cannot be replayed](eased-tests-of-the-voters.md), and other shifts were tried in their place. |
| 17 | A search for `melt` | As strict by other means. It is drawn again, and may fail only in a history that ends before its publish. |
| 18 | Leaving a node that has been slow | Still eased. The test is still expected to fail. |
| 19 | The search for missed events | Restored, as a bound on its work. |
| 20 | Three small bounds | The rewrites and the history's excess are restored. The range in `kept_bytes.rs` is still wider. |
