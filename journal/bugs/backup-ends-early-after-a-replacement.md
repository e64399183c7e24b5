# A backup ended early after a replacement

A model that tried the admitted and suspected bugs on the real programs cut a voter off until it lost its seat, and hung another's disk. A backup that heard those two first exited with 0, and lacked half of the confirmed calls.

**Cause.** Any two answers about the log's extent passed for a majority, even that of a voter without a seat.

**Fix.** An answer names its roster. The backup learns from it, counts only answers under the newest roster, and starts over when that changes.
A voter does not answer while its log holds a roster that is not in force, since it and the voter that leaves would agree on the old one.

**Cost.** One more field, which earlier releases skip and do not send. A backup cannot end while a change of seats is stuck.

**Test.** `a_voter_that_has_lost_its_seat_does_not_help_to_tell_an_edge_that_it_has_caught_up`.
