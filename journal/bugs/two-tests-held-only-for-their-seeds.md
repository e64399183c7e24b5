# Two tests of replication held only for their own seeds

Found by a model that ran them with other seeds. Neither lost anything.

**`a_standby_that_pauses_is_not_felt_and_no_call_runs_twice`** failed in 10 seeds of 46, always with a call of 12.2 to 12.4 ms, where 12 are allowed. The system was at fault, by a little.
The second source gives the main one 3 ms, and then bore an edge's silence for two report intervals, 8 ms. With the commit, that passes 12 ms if the pause begins just after a report.
An edge keeps a report for one interval at most, so the source now bears one and a half. The test is unchanged.

**`a_disk_of_the_erased_history_is_kept_out_while_there_is_no_primary`** was wrong. It required that nobody serves from 1 ms after the erased disk starts. But the voter that never stopped
may serve the current history for 3 s without a primary, and stops early only because the erased disk's first message sends it back to the restart rule. That took over 1 ms in a few seeds.
The test now gives that message 5 ms, during which no restarted voter may serve.
