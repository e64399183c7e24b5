# Planted bugs

Tests that never fail prove little, so we planted bugs in a scratch copy of 9559875, one at a time, and ran the simulator's
500 fixed seeds. With no bug, all 500 pass. The last column is from the same bugs on a slightly earlier commit, with the
tests of the log, cluster, state, writer, views, sessions, test kit and client crates. `./run --faults` was not part of this.

| Bug | How it was planted | Seeds that fail (first) | What they say | Other tests that fail |
| --- | --- | --- | --- | --- |
| Confirming before the standby's sync | acknowledgements leave without waiting for the disk | 483 (0) | released before a standby had synced it | 38 in `cluster`, such as `nothing_is_durable_without_the_primary_and_a_standby` |
| Confirming before the primary's sync | raft-rs's commit groups off | 344 (2) | released before the primary had synced it | 33 in `cluster`, that one too |
| Releasing a rejection early | the writer hands it straight to sessions, in turn, and the durable copy is suppressed | 288 (0) | reported as rejected, but the log has nothing | **none** |
| Skipping the restart rule | a voter with a checkpoint starts Raft at once | 84 (7) | serves behind what was durable (73), a durable entry replaced (9), two primaries in a term (2) | 6 in `cluster`, such as `an_old_or_empty_disk_cannot_elect_a_voter_that_lacks_a_commit` |
| Forgetting request IDs in a failover | a new primary runs a re-sent request again, and replay accepts that | 106 (3) | request settled twice | `writer`: `every_request_runs_exactly_once` |
| The same, in the client | pending calls get new numbers at each Welcome | 219 (7) | a call ran again under another ID | 2 in `client` |
| Resuming one offset late | the replay starts one commit after the client's offset | 148 (0) | a transaction was skipped | 4 in `views`, `sessions` and the test kit |
| Pruning ahead of the checkpoint | the voter asks to prune all that is synced, and the log obeys | 124 (0) | an entry cannot be read (82), a healthy disk lost data (41) | 11 in `cluster`, 4 in `log` |
| Only the voter's half of that | | 50 (12) | an entry cannot be read | 2 in `cluster` |
| Only the log's half | | 0: nobody asks for it | | 4 in `log`, such as `nothing_is_pruned_ahead_of_a_saved_checkpoint` |

## Watching the disks matters

The first two bugs are caught by comparing each release with what the disks have synced. With that check switched off,
**no** seed of the 500 noticed either: to lose the commit, the one machine that has it must lose its disk within a few
milliseconds. Judging only by what clients see would have missed both.

## Narrower clauses of the restart rule

| Clause removed | Simulator | Directed test in `cluster` that fails |
| --- | --- | --- |
| Answers must echo the nonce | 27 of 500 | `answers_given_to_an_earlier_run_do_not_count` |
| The vote of the highest term is spent | 1 of 15,000 | `a_restarted_voter_does_not_vote_in_a_term_that_had_begun` |
| Word of the primary's sync must echo a challenge | 1 of 15,000 | `late_word_of_a_sync_on_a_disk_that_was_lost_since_commits_nothing` |
| Votes must echo the candidate's nonce | **0 of 15,000** | `votes_given_to_another_run_do_not_count` |

The first was caught by at most 1 seed in 500 until the simulator learned to replay old messages at a restarted voter and
to strike just after a vote. The other three need so exact an order of events that random faults are a poor guard, and the
directed tests are what holds them.

## In the datagram path

These were planted in 0d3f473, and met the same 500 seeds. One seed failed there without a bug, for another cause, and is left out.

| Bug | Seeds that fail (first) | What they say |
| --- | --- | --- |
| Falling back to the WebSocket does not repeat what datagrams may have lost | 18 (8) | a piece leaves a gap |
| Early bytes are not moved up when a gap closes | over 55 (1) | the node broke the protocol |
| A route that has just opened does not send what is kept | **0** | |

The simulator misses the third, since it does not judge how long a client waits.
