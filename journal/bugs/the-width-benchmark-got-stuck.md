# The benchmark of width got stuck

**Symptom.** On a busy machine `./bench width` twice ended with "the cluster is stuck", the second time with 15,055 inputs under way. Five runs of afed090d did not.
So we suspected the [helper that delivers a busy thread's mail](../wake-ups.md), which was new.

**That guess was wrong.** A model that tested the writer read the helper and found no way to lose or reorder mail. Whoever delivers holds one lock from taking the tray
to the last send, and the helper looks once more after it has stopped watching. Then each node was paused for 0.6 s during a run. The new build stuck with
15,029 inputs under way, and **afed090d with 15,222**. Pauses of 0.2 s in the benchmark's own process stuck neither.

**Cause.** The benchmark sends inputs as an edge does, but never sent one again. An election or a change of source may lose inputs, and a node's sessions then repeat theirs.
Without that, each later call of those players lies behind a gap. The two first runs kept no logs, so what changed their route is not known.

A first mend had sent signs of life while the watchers logged in. They never left, since a follower uses its links only in `Follower::next`.

**Mend.** `Follower::take_route_change` tells the benchmark, which sends again what has no answer, and says so. It also follows while the watchers log in.
Under the same pauses it met five changes of route in three terms, and finished.
