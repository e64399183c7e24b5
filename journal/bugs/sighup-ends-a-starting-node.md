# SIGHUP ended a node that was starting

**Found by** a model that tested the operator's tools.

**How it showed.** A voter that was still checking its files died of the signal that renewal tools send.

**Cause.** The handler was set only once the storage was open.

**Fix.** `worldkeep node` ignores the signal first thing. Unlike a handler, that also holds across the `exec` of a restart.

**Test.** `a_node_that_is_still_starting_ignores_sighup` in `crates/cli`.
