# A standby removed a working primary

Script: `standby-removes-a-working-primary`. Found by a model that tested the voters.

**How it showed.** With the link between the primary and one standby cut, `remove-voter` on that standby shut the primary out for good, though the
third voter heard it all the while.

**Cause.** The voter that was asked went by what it had heard itself. One that had just started had heard nobody, and so took anyone for silent.

**Fix.** After the command it asks the other voter that stays, with a fresh nonce, and that one objects if it has heard the voter in the last 2 s.
Each of the two must have listened for 2 s. The messages by which voters put a third out could not be used: they pass only between voters that
have finished starting, and this command is for those that cannot. So there are two new messages, which
[founding](found-on-an-old-answer.md) uses too.

**Cost.** One round trip, and up to 2 s just after a start. A voter of the last release does not answer, so the command is refused until both
that stay are upgraded.

**Tests.** `a_voter_that_either_other_one_hears_is_not_removed` and `voters_that_have_just_started_do_not_take_the_third_for_silent`. Both failed before.
