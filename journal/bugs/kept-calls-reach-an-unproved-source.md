# Kept calls can reach a source that has not shown its history

**Mended.** A model that tested the commit path found it by reading. It was shown only in the simulated cluster, and no release had it.

An edge drops its calls while its source has yet to show that it has the same history, so that none runs in a world that was rolled back. Calls that had gone straight to the primary
wait up to 4 ms for the main way, in a list of their own, and that list was not dropped. An edge that took no turn between the break of a link and its return would have sent them.

They are now dropped with the others, and the sessions send them again on the new route. `an_edges_call_in_the_erased_history_does_not_run_in_the_new_one` fails without that.
Its first form failed with the mend too, since it let a paused edge reach the voters' next run without hearing that its links had broken. No real link does that.
