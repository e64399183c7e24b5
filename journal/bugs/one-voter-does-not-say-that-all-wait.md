# One voter did not say that all waited for consent

**Found by** an older test, when other mends shifted its timing.

**How it showed.** All voters had old disks, and the spare had more. Two asked for consent, and the third said only that it waited for a primary.

**Cause.** A voter records such a loss once both others have answered that they lack the commit. These two had copied the spare's log first.

**Fix.** A voter that lacks a commit goes back to the restart rule if both others hold it and are themselves waiting with a loss. It could elect nobody meanwhile, so that costs nothing.

**Test.** `the_voters_copy_the_commits_that_only_the_spare_has_and_then_wait_for_consent`.
