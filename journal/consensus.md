# Three voters on raft-rs

## The problem

Raft assumes that a disk never forgets, and that any majority may commit. Our promises allow an old or empty disk, and
require the primary's own sync. The library also draws its own random timeouts, which a replayable simulator cannot have.

## Choices

The alternatives here were reasoned about from the library's source, not built.

- **`Raft`, not `RawNode`.** `RawNode` holds every message of a standby until its disk has synced, heartbeat answers
  included, so a slow disk would depose the primary. It also wants committed entries at once, and ours may be on disk.
- **Fixed seats, not changes of members.** A change of members must commit, and the case that needs one most is a log that
  is stuck. A replacement is the same as a restart with an empty disk, which the restart rule covers already, provided that
  both other voters shut the old machine out before they answer. That takes one small value that only moves forward.
- **A standby that is far behind does not repeat the restart rule.** That would have shared more code, but it would then
  need the third voter, and stay out when it is needed most.
- **Images come only from checkpoints on disk.** A live image would save a new edge some replay, but needs a copy-on-write
  session for each receiver. With checkpoints the sender keeps no state.

## Election timing

The standbys take turns (200 to 250 ms, and 300 to 350 ms), so they seldom split the vote, and a broken link starts the
turn at once. Time to the next commit, in 1,000 simulated failovers each:

| The primary is | p50 | p99 | Worst |
| --- | --- | --- | --- |
| killed | 17 ms | 18 ms | 21 ms |
| cut off | 230 ms | 254 ms | 256 ms |
| heard, but deaf | 606 ms | 649 ms | 654 ms |

## Do the tests catch bugs?

Each was planted in a scratch copy. "Seeds" is how many of the 150 random fault runs failed.

| Planted bug | Seeds | A scenario that fails |
| --- | --- | --- |
| Two standbys may commit without the primary | 150 | `nothing_is_durable_without_the_primary_and_a_standby` |
| A standby acknowledges before its sync | 150 | the same |
| The writer leads before earlier terms are released | 150 | `all_three_recover_from_a_power_cut` |
| No restart rule | 69 | `an_old_or_empty_disk_cannot_elect_a_voter_that_lacks_a_commit` |
| One answer is enough | 25 | the same |
| The better log is not copied | 64 | `a_wiped_founder_does_not_found_again` |
| A roster forgets a replacement | 7 | `every_voter_can_be_replaced_and_the_old_machines_stay_out` |
| A proposal of an earlier term is accepted | 2 | `a_proposal_from_an_ended_lead_is_dropped` |
| A pause counts against the peers | 0 | `pausing_the_whole_machine_causes_no_election` |
| The vote is not spent at a restart | 0 | `a_restarted_voter_does_not_vote_in_a_term_that_had_begun` |
| Votes need not echo the nonce | 0 | `votes_given_to_another_run_do_not_count` |
| Answers need not echo the nonce | 0 | `answers_given_to_an_earlier_run_do_not_count` |
| An answer leaves out unsynced entries | 0 | `an_old_disk_gets_back_what_it_acknowledged_…` |

The last four passed every test at first; their scenarios were written because of that. Random faults are no evidence for
the narrow clauses of the restart rule.

## What went wrong

- We took "has applied the primary's commit index" to be enough for serving. The whole-system simulator delivered a
  heartbeat from before a restart, and the voter served an old state. It now also waits for the log that it checked.
- The harness's own check was wrong at first. It counted an entry as synced only when the voter was told so, and missed
  those that outlived a power cut in mid-sync and were synced when the disk was opened.
- A standby that was far behind was asked whether it held the primary's newest checkpoint. When checkpoints came quickly
  it never did, and fetched one after another (one random run in 5,000). It is now asked about the start of the
  primary's log, and the log behind a checkpoint is kept while that is being fetched.
- Hearing the primary was taken as being of use. A standby whose disk hung, or whose own messages were lost, kept its
  clients frozen. The simulator found both once it left one fault in place for good.
