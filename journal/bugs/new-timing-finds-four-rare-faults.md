# New timing found four rare faults of the voters

The cluster crate's tests have fixed seeds, and [a shorter commit path](../commit-path.md) gave each of them another course. That brought out four old faults.
Each of the named tests failed before its mend, and none of them was changed.

| Test | What happened | Mend |
| --- | --- | --- |
| `consent_does_not_cover_what_the_others_committed_while_a_voter_was_cut_off` | Two old disks were elected 20 ms after a cut ended, in silence. An edge knew of the lost commits. The two restarted voters heard it, but could not tell its history, and the third had not heard it yet | A voter that cannot tell passes the edge's word on |
| `no_consent_is_needed_once_an_erased_disk_that_is_far_ahead_has_gone` | A voter had word of an erased commit at second hand. Its holder stopped before it could be asked, and later all three wanted consent to a loss | A voter that has found the fork takes its word back |
| `equally_slow_disks_keep_their_primary_and_commit_every_call` | With syncs of 5 to 15 s, one of 13.7 s passed for a hang beside two of 5.5 and 6.2. The role moved three times | The primary allows for a third sync |
| `no_durable_batch_is_lost_and_progress_resumes`, seed 122 | A command was refused as busy. An earlier hand-over still waited for a successor that had lost the election | The hand-over ends once any voter leads a later term |

**Wrong guess.** For the second, we first had voters tell each other which term they had found foreign. It changed nothing, since the voter with the word had never had the proof.

Two tests were themselves at fault. `an_edge_can_start_from_the_oldest_checkpoint` allows one download, but began it while the voter was writing a checkpoint that then
replaced the oldest. It now lets that finish first. `a_disk_of_the_erased_history_is_kept_out_while_there_is_no_primary` wants a running voter to stop serving within
1 ms of the erased disk's start. That took 5 ms with one seed, under a design that was not kept. The test is unchanged, and another change of timing may trip it again.
