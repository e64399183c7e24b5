# `dev` built without end

A model that tested the SDKs and tools found this, with `dev-builds-without-end`. It came with [the watching of included files](dev-misses-saves.md).

**How it showed.** A build script that names no input writes `generated.rs`, which the game includes. There were 8 or 9 builds every 30 s, with no save.

**Cause.** Each build gave the file a new time, and a new time meant a save.

| Option | Trouble |
| --- | --- |
| Ignore what changes during a build | It loses a save made then. Not built |
| Compare contents alone | A build may read a save that is undone before it ends. Not built |
| Stop once a build gives the same module again and leaves all contents as they were | Chosen. The script above costs two builds at the start |

Builds [from nothing](publish-keeps-an-old-input.md) run every script, so one that writes the time would never settle. So a build that only follows changes made during the last one is left to Cargo, if they all have new times.
A script that Cargo itself runs every time, and that writes other source every time, still has no last build: its source never stops changing.

**Tests.** `a_build_script_that_writes_source_does_not_cause_builds_without_end` and `an_old_file_that_is_swapped_in_during_a_build_is_published`.
