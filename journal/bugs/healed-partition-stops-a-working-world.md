# A healed partition stopped a working world

A model that tested replication and storage split the network during `replace-voter 3 4`, and let 2 and 4 go on without 1. When it healed, 1 was elected without their commits, and all waited for an operator.

**Cause.** On its side, 1 had won an election with the vote of 3, which its own log unseats. It could commit nothing, but its log then ended in the highest term.

**Fix.** A candidate does not count the vote of a voter that its log unseats. It needs the other voter that stays in order to commit anyway, so this costs nothing.
Refusing votes to a log that lacks one's commits was rejected, since the next restart would still take that log for the best.

**Test.** `the_voter_that_left_elects_nobody_who_would_stop_the_world_later`.
