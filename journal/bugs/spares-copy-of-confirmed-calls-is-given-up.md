# The spare's copy of confirmed calls was given up

A model that tried what the documents admit emptied two voters while the third lacked ten calls. The running spare had all ten, and nothing could get them out of it.

**Cause.** The restart rule copied only from voters.

**Fix.** Voters that wait for consent to a loss copy the spare's log, if it has all of their commits and goes further. Three empty voters also take the world from it.
The spare may lack the last commits, so first two of them record that their loss has no known end. Otherwise the copy would have ended the wait for consent.

**Cost.** An operator who puts all disks back on purpose must stop the spare, as the guide already said. Otherwise its commits come back.

**Test.** `the_voters_copy_the_commits_that_only_the_spare_has_and_then_wait_for_consent`.
