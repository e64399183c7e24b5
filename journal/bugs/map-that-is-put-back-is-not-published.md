# `publish` sent a map that had been taken back

A model that tested the operator's tools found this, with `failed-build-leaves-its-map-in-the-module` and `odd-file-name-stops-every-build`.

**How it showed.** A build script reads a map. A new map is tried, the old one is put back with `mv`, and the source is edited, or the build between has failed. Every later `publish` exited 0
with the new map (2 of 2 runs each). And one file whose name is not UTF-8 failed every `publish` of a package whose script names no input.

**Cause.** The [records](../stale-builds.md) were kept for each artifact, with none for a script's run, and they excused a changed file that Cargo seemed to have seen. They held paths as JSON.

| Option | Trouble |
| --- | --- |
| Another record, for each run of a script | It keeps the guess about what Cargo has seen, which was mended twice before. Not built |
| Delete the records before a build, and write them after it | Each typo rebuilds every path dependency. Not built |
| One hash for a package, of its inputs' contents and its outputs' times | Chosen. A failed build, or another game's, changes a time |

Cargo does not say which package uses a listed file, and a dependency's script may read a file in the game's directory. So every listed file counts for every package, but for other packages' `.rs` files.

**Cost.** A package with a build script is built twice after an edit of its source. An edit of a listed file that is no Rust source rebuilds all path dependencies, the SDK too if it is one.
The first build after an upgrade rebuilds them once.

**Not covered.** A file that is replaced by one with an old time *during* a build, and a `.rs` file with an old time that one package includes from another's directory. Both are by reading, and were so before. The records were later [removed](publish-keeps-an-old-input.md), which closed both.

**Tests.** `a_map_that_is_put_back_is_built_whether_or_not_the_build_between_failed` and `a_file_whose_name_is_not_unicode_stops_no_build`, in `crates/devtools/tests/all/build.rs`.
