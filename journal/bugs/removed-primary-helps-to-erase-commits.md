# A removed primary helped to erase commits

A model that tried the admitted and suspected bugs on the real programs repeated [the replaced voter's case](replaced-voter-helps-to-erase-commits.md) with `remove-voter` in place of `go-on-without`.
The removed voter served again, without the confirmed calls.

The cause, the fix and the cost are the same. The removal was only on the lost disk and the newcomer's, and the newcomer's answer now brings it.

**Test.** `the_voter_that_left_does_not_make_up_for_a_lost_disk` runs both commands.
