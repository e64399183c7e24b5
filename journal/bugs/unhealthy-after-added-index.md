# `/health` failed on a voter that was replaying its log

Found by a model that tested as an operator. A voter restarted after a publish that added indexes, and built them again as it replayed.
`/health` hung for 6.3 and 9.5 s with 3 million rows, and answered 503 with 80 million. A liveness probe would kill such a voter at every start.

**Cause.** `/health` waited for a turn of each thread. By reading, a turn's replay is bounded in bytes, and a step of an index is a tiny record with much work.

Until a node has first served, its writer and its committed state now count as alive if they answer or use the CPU. Only a thread that stands
fails the check. With 3 million rows, `/health` then took 0.2 s at most, at two restarts in a row.

Bounding replay by time would keep `status` answering too, which this does not, but it changes how the writer takes
batches, and was not tried.

At first the excuse had no end, so a thread that looped before the node had served looked healthy for good. A model that tested the mend
found that by reading. It now ends once one turn has lasted 10 minutes, which is what the watchdog first allows a migration.

**Test.** `a_silent_thread_is_alive_only_if_it_works`, in `server/node/src/http/health.rs`.
