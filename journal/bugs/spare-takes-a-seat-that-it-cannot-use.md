# The spare took a seat that it could not use

**Found by** a model that tested promotion and growth on the real programs.

**How it showed.** The spare could not reach one voter. For its better zone it got a healthy voter's seat, never passed the restart rule, lost the seat after 30 s, and got it again 30 s later. Half of the time, the world could not lose a machine.

**Cause.** The spare called itself ready by its link to the primary alone, and the primary forgot that a swap had failed.

**Fix.** A seat goes to the spare only while it [names both voters that stay](status-promises-survival-in-vain.md) as partners. Each swap for a zone that has to be undone doubles the wait for the next.

**Cost.** The spare pings each voter twice a second. A new primary does not know of earlier failures.

**Tests.** `the_spare_takes_a_working_voters_seat_only_once_it_hears_both_that_stay` and `a_swap_for_a_better_zone_that_had_to_be_undone_is_tried_ever_less_often`.
