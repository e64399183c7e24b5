# Measuring derived data in a new instance failed twice

A build in a used instance says little of what the next primary needs, so [its room is misjudged](derived-datas-room-is-misjudged.md). In a new instance
its growth is exact. Two mends restarted the module to measure that. Both passed the three scripts and a random test on the real writer, and both were undone.

## First attempt: each large build runs in a new instance

**Found by** a model that tested the mend. All of these scripts had passed before it.

| Script | How it showed | Cause |
| --- | --- | --- |
| measuring-reorders-builds-and-nobody-logs-in | In an empty world, every login failed. | A second kind was measured in a new instance, and the first then no longer fitted in 256 MiB. |
| top-ten-list-rebuilds-the-map | Each new score held all calls for 300 ms. | Every rebuild of a kind that had taken 8 MiB ran in a new instance, and sorting takes that much. |
| tiny-kinds-rebuild-two-maps-for-ever, tiny-kind-rebuilds-both-its-maps | So did each change of a door. | A tiny kind passed for large by the map that it had built. |
| calls-scratch-memory-becomes-derived-room | A small world could not grow. | All the growth of a call that built on its own time was recorded. |
| shared-map-counts-once-for-each-user | The same, after a hand-over. | A kind that was only ever built within others had no size of its own. |

## Second attempt: the writer measures between calls, near the limit

A rebuild only marked its size as an estimate. Once the world was large, the writer built each such kind alone, with pauses that were meant to double.
That mended the six above. **Another model** then tested it, and wrote these.

| Script | How it showed | Cause |
| --- | --- | --- |
| measuring-throws-away-a-map-that-works | With no fault or publish, nobody could log in. | The instance was dropped to measure a map that did not fit a new one. |
| measuring-holds-a-nearly-full-world-for-ever | The writer did little but measure. | The pause counted from the start of a measure that outlasted it. |
| measuring-never-gets-rarer | Each change of prices restarted the module. | The pause doubled only for measures within 4 s of each other. |
| measuring-builds-the-map-once-for-each-kind | All calls waited for eight builds of one map. | Each kind was measured alone, with what it is built from. |
| upgrade-refuses-a-map-that-worked | Nobody could log in after an upgrade. | A map with no recorded room counted as new, and was refused at 63/64 of the limit. |
| capped-room-is-never-topped-up | Nobody could log in after a table shrank and grew back. | Room that was capped in a nearly full world stayed capped. |

## Why both were undone

The old bugs need a world or a module near its memory limit. The new ones held all calls or shut players out in games that had worked.
The wrong guesses were that large kinds seldom change, and that what fits a used instance fits a new one. The code, its tests and its manual text are gone.

| Not built | Why |
| --- | --- |
| Record the instance's size | It holds calls' scratch memory, and is too low if the next primary builds the kinds in another order. |
| Measure in a second instance | It doubles each build's time and needs room for both. |
| Ask the allocator for its free blocks before every build | It takes hundreds of probes, and misses a block that is taken whole. |
