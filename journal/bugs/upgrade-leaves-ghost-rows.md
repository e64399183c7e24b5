# A rolling upgrade left rows in a cache for good

Found by a model that tested the promises across an upgrade.

**How it showed.** On a column of lists, bb8e745 answered `items IN (:xs)` with an empty `xs` by the rows whose list is empty. A later build matched none.
After `rolling-restart`, a client resumed on the new build. It kept its two rows, and never heard of their change or deletion.

**Cause.** A resume sends only differences, and so assumes that this node would have given the same rows as the last one. Nothing checked that.
Any mend to a query's or a rule's answer breaks it.

**Fix.** A node hashes its own program's file when it starts, and the Welcome has that hash as `build`. The next Hello brings it back. On a node of
another build, the client gets a snapshot with the events that it missed, as after a migration.

These options were only reasoned about.

| Option | Trouble |
| --- | --- |
| A number that is raised when a meaning changes | Somebody must see that it does, and here nobody did |
| The version and commit | They miss a patch and a newer SQL parser, and a build without Git has no commit |
| A hash of the query crates' sources | Somebody must keep the list of crates, and their libraries are left out |
| Mixing the build into the schema's hash, so that no SDK changes | The client keeps that hash even if it is cut off before the snapshot, and would then resume its old rows |
| A checksum of the cache | The node must read the whole result, which a resume is there to avoid |
| A hash of the program | Chosen. Each upgrade costs a client at least one snapshot, and so does each move between nodes that were compiled apart and came out different |

The fourth row's trouble also holds for the Welcome. So a client that is welcomed by a new build names no offset until it has applied a snapshot.

**Tests.** `crates/cli/tests/all/upgrades.rs`; `a_cache_from_another_build_is_replaced_without_losing_events` in the sessions; and in each SDK, "another build's Welcome ends resuming
until a snapshot has come".
