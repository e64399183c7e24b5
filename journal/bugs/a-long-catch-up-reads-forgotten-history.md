# A client that stayed behind for long could crash its node

Found by the simulator, in one seed of about 30,000: "offset 102 is forgotten".

**Cause.** A catch-up remembers up to which commit it has checked its player's permissions, and goes on from there at its next search under that rule. If it made no such search
for longer than the history reaches, as while a bag was closed, it asked for commits that were gone, and the node panicked. The simulator's history is tiny, but a client
with heavy queries can trail for as long as it is connected.

**The mend.** If what it has checked ends before the offset at which it reads, it reads the permissions again there. Doing so only when the history has forgotten would be cheaper,
but would make the work depend on the size of hidden writes.

**Test.** `a_client_that_stays_behind_for_longer_than_the_history_can_read_under_a_rule_again`. My first version passed without the mend, since a query that is always open keeps the check up to date.
