# Emberfall reported that caches were never live after a blackout

**How it showed.** With a load of 280 on 32 cores, `a_cluster_killed_whole_under_load_restarts_with_every_confirmed_call` failed on "caches live in never ms".
The audit was clean, and each of the 4,880 calls had its outcome. Commits had resumed only after the run's last phase.

**Likely cause.** It was found by reading, and was not reproduced. The bots stopped once their calls were answered and they had reached the offset at which play ended.
That offset was from before the blackout. A cache counts as live only at the newest offset, which a bot with nothing in view learns from its node's next heartbeat.

**What was done.** The bots also wait until every victim of the fault has been seen live, within the same 30 s. The test is unchanged.
