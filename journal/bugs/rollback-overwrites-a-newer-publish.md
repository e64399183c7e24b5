# A rollback overwrote a publish that overtook it

Script: `rollback-overwrites-a-newer-publish`. Found by a model that tested the tools for data.

**How it showed.** Version 3 was published while a rollback from version 2 was uploading. The world ended on version 1, with status 0, which neither order of the two allows.

**Cause.** The command chose its module from the log, and then published it with no condition.

| Option | Result |
| --- | --- |
| Look again just before sending | Only reasoned about. The upload itself is the window. |
| Name the running module's digest | Only reasoned about. That module may have been published again, after a different one. |
| Name the last publish, by the number that the world already keeps, and have the writer compare | Chosen. Only one publish is under way at a time, so the check at admission holds until it commits. |

The number goes in the URL's path, since a proxy may drop its query. Of two rollbacks at once, the second is now refused too, where it published the same module again.

**Cost.** `rollback` needs its node to be of this release. The number first went to the primary in a new action, which
[hung in an upgrade](rollback-in-an-upgrade-hangs-and-fires-later.md).

**Test.** `a_rollback_is_refused_if_another_publish_overtakes_it`, in `crates/cli/tests/all/previous_module.rs`.
