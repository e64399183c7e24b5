# One login ended each primary in turn, with a module of 0.1.2

**Found by** a model that tested the core at its limits.

**How it showed.** The module's `connect` hook looked up `None` in a unique index. A player's second session overflowed the writer's stack, and the next primary got the same login.

**Cause.** Such a hook starts again once, so that the host can tell a `find` from a `filter`. The check of a second session runs `disconnect` first, and the end of that entry cleared what the host had learnt. So `connect` started again for ever. The note that a call has already had a new instance was cleared in the same way.

**Fix.** All that is kept while a call starts again is now cleared in one place, when a whole try ends without that. The two hooks of a check are one try.

**Test.** `entries_that_run_apart_do_not_make_each_other_start_again` in `engine/logic`.
