# The feed refused the place that it had printed

Script: `feed-refuses-its-own-place`. Found by a model that tested the tools for data.

**How it showed.** After a hand-over in a quiet world, `changes` and `export` printed an offset and a term from which `changes` would not go on.
It said that the world had been restored or rolled back.

**Cause.** They print the latest term, which may have begun after the last commit. The check ran as soon as the replay had that commit, before the
record that begins the term.

**Fix.** The place is now refused only if it is still unproven at the next commit, or at the end of the history. No line, and no place to go on from, is
printed before it is proven. Printing the commit's own term was the other option, only reasoned about: places that are already stored would still be refused.
It costs nothing.

**Test.** `a_feed_goes_on_from_its_own_place_when_the_term_began_after_the_last_commit`, in `crates/cli/tests/all/changes.rs`.
