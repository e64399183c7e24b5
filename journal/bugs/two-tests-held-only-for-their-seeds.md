# Two tests of replication held only for their own seeds

Found by a model that ran them with other seeds. Neither lost anything. My first mend of each rested on reading, and failed on as many seeds as before.

**`a_standby_that_pauses_is_not_felt_and_no_call_runs_twice`** allows a call 12 ms, and got 12.2 to 12.4. The system was at fault, and the test is unchanged. An edge's second source
waited for one index at a time. When a report settled that one, it began to wait for the latest, and so forgave the entries between them a whole report interval.

| The second source | Seeds over 12 ms |
| --- | --- |
| As it was | 10 of 46 |
| Bears an edge's silence for 6 ms, in place of 8 | 18 of 60 |
| Keeps a time for each index | 19 of 120 |
| Both, as now | none of 120; most take 8 ms |

**`a_disk_of_the_erased_history_is_kept_out_while_there_is_no_primary`** had a wrong set-up. I first took the failure for a message that came a millisecond late. But a message of the erased history had outlived the rollback, as none
can on real links, and had told the new runs of the erased ones. The erased disk then brought no news that would send the running voter back to the restart rule, so that one served the current history until it missed its primary.
The set-up now lets the links drain. With its first assertions, the test passes 312 seeds.
