# A rollback hung in an upgrade, and took effect later

Script: `rollback-in-an-upgrade-hangs-and-fires-later`. Found by a model that tested the latest mends. It came with
[the mend of overtaken rollbacks](rollback-overwrites-a-newer-publish.md), and was never released.

**How it showed.** With upgraded standbys and a primary of bb8e745, `rollback` had not ended after 30 s. It committed once the primary was upgraded.

**Cause.** Its condition travelled in a new action. The old primary drops what it cannot decode, and the session repeats a request until it is answered.

| Option | Result |
| --- | --- |
| Ask each voter for its release first, and refuse | Only reasoned about. The command may know just one node, the primary may change afterwards, and an upgrade is a likely time to need a rollback. |
| Put the condition among the names of consent, as `after:NUMBER`, and remove the action | Chosen. Every primary can read the request, and bb8e745 ignores names that it does not need. The script's rollback ends in 0.2 s. |

A node of bb8e745 lacks the command's path, and said only "there is no such path". The command now says to give an upgraded node.

**Cost.** A primary of bb8e745 does not check the condition, so until it is upgraded a rollback can overwrite a publish that overtakes it, as in that release.

**Tests.** `a_rollbacks_condition_is_part_of_an_ordinary_publish` and `a_rollback_through_a_node_of_an_earlier_release_says_so`, in
`crates/cli/tests/all/previous_module.rs`. Only the script runs the old program.

Since 0.2.0 no older node shares a cluster with this one, so the tests of commands through such a node are gone.
