# A rolling restart stopped the world while the voters compiled

Found by a model that tested the operator's tools. Release bb8e745 has it too.

**How it showed.** With a module of 12 MiB, `rolling-restart` reported success after 1.8 s, and then no node committed a call for 33 s. With 6 MiB it was 9.6 s. `status` said `serving` throughout. Nothing was lost.

The same test killed each restarted voter's compiler. The command took the last good voter too and reported success, and all calls were refused until another restart.

**Cause.** A voter compiles the module anew at each start, and serves clients meanwhile, since a standby needs no logic for that. The command asked only whether it served. So the last turn handed the lead to a voter that still compiled, as did the other two.

| Option | Result |
| --- | --- |
| Do not serve until the module is compiled | Only reasoned about. Clients would be kept off a node that can serve them, and off one that fails to compile for good. |
| Wait until all voters have compiled | Only reasoned about. A restart with more memory is how one mends voters that cannot compile, and it would never begin. |
| Wait for the voter that was just restarted | Chosen. The same restart takes 48 s, and the longest gap in commits is 0.1 s. |

The status compares the digest that the writer can run with that of the committed world. Asking whether a compilation is under way would miss a writer that is still loading its own copy of the world.

**Cost.** A rolling restart takes three compilations longer, and ends unfinished after 5 minutes at a voter that cannot compile. A hand-over by itself, as at a stop, can still choose a standby that compiles; that one passes the lead on after 20 s.

**Test.** `a_rolling_restart_waits_until_each_voter_has_compiled_the_module`, in `crates/cli/tests/all/host_limits.rs`. Without the wait, two voters still compile when the command ends.
