# Rankings of long rows killed a voter

**Found by** a model that tested what players read.

**How it showed.** Three players had 24,576 rankings of `LIMIT 1` over rows of 60 KB. A voter of 2 GiB died.

**Cause.** A ranking keeps a copy of its last row, which nothing counted.

**Fix.** That copy counts toward the subscriptions' share, and toward its holders' weights. Once such copies take half of the share, a commit that has added to them moves no more rankings, and leaves their holders behind.
Keeping only the sorted columns would not do, since those can be as long.

**Cost.** Rankings of long rows now use up the share.

**Test.** `the_long_rows_at_which_rankings_end_are_counted_and_no_commit_makes_too_many` in `engine/views`.
