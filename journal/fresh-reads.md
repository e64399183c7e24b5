# Reads from a node that is behind

An edge that had been frozen for 7 s answered HTTP queries as soon as it woke, with rows from before the freeze.

A node cannot tell from its feed that it is behind: the heartbeats that it is reading may be as old as the records. Comparing
their time with its own clock would rest on two clocks agreeing. So a node proves it instead. It commits a cancelled request of
its own, as `/ready` does, and once that has come back it has every commit from before it was sent. Only its own monotonic
clock is used.

Doing this for every read would make reads linearizable, at the price of a commit's time for each. A proof is therefore good
for 250 ms, and readers share it: a node that is being read adds about four records a second, and an idle one adds none. The
figure was chosen to be well above a far edge's round trip, and was not tuned. A read whose `min_offset` is not met asks for a
proof that is newer than itself. If the offset is still not there, the world does not have it, and that is an error at once
rather than a wait.

Only reads with a `min_offset` [still use an older proof](bugs/http-read-misses-a-confirmed-call.md).

The SDKs need no such field. Their outcomes and their one-off queries come from one node's committed state, and a Welcome on
another node is itself a commit.
