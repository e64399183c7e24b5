# One call's scratch memory filled the world

Found by a model that tested [the bound on a module's memory](failover-leaves-no-room-for-derived-data.md), which caused it.

**How it showed.** A report took over 200 MiB and freed it. From then on no table could grow, in a world that was under half full.

**Cause.** A module's memory never shrinks, and one with statics or derived data kept its instance. The host could not tell freed memory from data.
A second such report was refused too, for the copy that would undo it.

**Fix.** When memory is short, the host asks the module's own allocator for a large block, and undoes that. If the block fits, the instance is started anew,
and a call that lacked memory runs again in it. Stored modules answer too. An instance that keeps growing back is given up ever more rarely, since
each new one builds its derived data again.

The refusal of a large transaction or module also called an empty world "nearly full". It now says what had no room.

**Tests.** `memory_that_a_call_has_freed_is_given_back_and_none_that_is_in_use`, `a_call_whose_scratch_memory_fitted_once_runs_again`,
`a_large_transaction_in_an_empty_world_is_told_that_it_is_too_large`.
