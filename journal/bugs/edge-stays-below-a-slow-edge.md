# An edge stayed below a slow relay

A model that tested narrow links gave a relay a link that carried less than the log. The healthy edge below it sent its players away, and was still out after a minute.

**Cause.** A source was found late only beside a second one, which an edge below a relay lacks.

**Fix.** Such an edge goes back to the voters once its relay has owed it an entry for a second, unless it is busy itself. For two minutes it declines to be sent to that relay again.

**Cost.** An edge whose own link is the narrow one also moves to a voter.

**Test.** `an_edge_leaves_a_relay_whose_link_carries_less_than_the_log`.
