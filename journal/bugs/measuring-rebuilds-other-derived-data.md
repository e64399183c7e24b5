# Measuring one kind of derived data harmed the others

**Found by** a model that tested [the mend of derived data's room](derived-datas-room-is-misjudged.md). That mend caused all but the last.

| Script | How it showed | Cause |
| --- | --- | --- |
| measuring-reorders-builds-and-nobody-logs-in | In an empty world, every login failed. | A second kind was measured in a new instance, and the first then no longer fitted in 256 MiB. |
| top-ten-list-rebuilds-the-map | Each new score held all calls for 300 ms. | Every rebuild of a kind that had taken 8 MiB ran in a new instance, and sorting takes that much. |
| tiny-kinds-rebuild-two-maps-for-ever, tiny-kind-rebuilds-both-its-maps | So did each change of a door. | A tiny kind passed for large by the map that it had built. |
| calls-scratch-memory-becomes-derived-room | A small world could not grow. | All the growth of a call that built on its own time was recorded. |
| shared-map-counts-once-for-each-user | The same, after a hand-over. | A kind that was only ever built within others had no size of its own. |
| inner-map-loses-its-room-at-a-publish | Nobody could log in. | Its room went with the outer kind, for the same reason. |

**Fix.** No call starts an instance anew in order to measure. A build in a used instance only marks its size as an estimate, in the world, so that the next primary knows too.
The writer measures those kinds, and their inner ones, each alone, once the world could be in the module's way. It then leaves an empty instance, so calls build in their own order.

The wrong guess was that large kinds seldom change. A first try kept the restarts, and made them rare by comparing each rebuild with earlier ones. It would still have reordered the builds.

**Tests,** in `engine/logic/tests/all/derived_room.rs`: `in_a_roomy_world_no_build_costs_the_instance`, `data_that_is_built_within_other_data_counts_once`,
`the_scratch_memory_of_a_call_that_builds_keeps_no_room`, `kinds_that_fit_the_module_in_only_one_order_are_built_in_that_order`. Only the finder's script drops an outer kind.
