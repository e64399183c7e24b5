# A long silence during a clean stop kept two healthy voters down

The model that mended [the short pause](pause-during-clean-stop-keeps-world-down.md) left this open. C is silent for over 4 s while B gets SIGTERM, so C is put out. It returns, and cannot commit with A until B is back.

**Cause.** B's disk said that C was out. Had A let C in alone, an old copy of A's disk and B's disk could have gone on without their commits.

**Fix.** B now tells A that C is out, but leaves its own disk one stage earlier, and says so. It can then restart without C only on the word of a running A. So A may let C back in alone, until B asks for that word.

B still stores the last stage if C's process is known to have ended, or if A is stopping too.

**Cost.** If A restarts before either B or C is back, A and B need C or `go-on-without`. One of the two waits must stay: the disks that would let them go on are those of an A that was put back after committing with C.
This one needs a second voter to stop, while the old one stopped a running world.

**Tests.** `a_voter_that_was_silent_for_a_whole_clean_stop_goes_on_with_the_third`, the test after it, and a step and a flaw in the model.
