# Ordered hand-overs made voters decline the lead for minutes

**How it showed.** A model that stressed release 0.4.0 saw it in the code. After an operator had passed the lead round some times, a sick primary found no successor for up to 640 s.

**Cause.** A voter that hands over declines the lead for a while, and for twice as long each time. That is meant for slowness that follows the lead, but it counted every hand-over.
So it also counted moves that were right, as when a host's load wanders from one voter to the next.

**Mend.** The rest doubles only after a move that the voter chose, and only if it is not still the slower machine 3 s later.

`ordered_hand_overs_do_not_make_the_voters_decline_the_lead_for_longer` and `the_lead_keeps_leaving_starvation_that_wanders` show it.
