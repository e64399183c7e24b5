# `publish DIR` sent old source

A model that tested the SDKs and tools found this, with `dep-info-basedir-publishes-old-source`. Two more ways were known from reading.

**How it showed.** With Cargo's `build.dep-info-basedir`, a source file with an old time was left out, and `publish` exited 0. So was one that was swapped in during a build, or included from another package's directory.

**Cause.** [Our records](../stale-builds.md) hashed the files that Cargo lists, after the build. The list may have relative paths, does not say which package read a file, and cannot say what the file held then.

**Mend.** The records are gone. Every local package is compiled from nothing in each build. Mending them a fourth time was not tried.

| Seconds to build and describe, with the SDK as a path dependency | Records | From nothing |
| --- | --- | --- |
| The starter game, after an edit | 2.0 to 2.3 | 4.1 to 4.5 |
| The starter game, unchanged | 0.6 | 4.7 |
| Emberfall, after an edit | 3.6 to 3.7 | 6.3 to 6.6 |
| Emberfall, unchanged | 0.5 | 6.3 |

That is `worldkeep generate rust DIR`, with a load of 64 on 32 cores, in one or two runs each. A save under `dev` pays the same. An SDK from a registry or git is not compiled again.

**Tests.** `an_old_file_is_built_wherever_it_lies_and_however_cargo_lists_it` and `an_old_file_that_is_swapped_in_during_a_build_is_in_the_next`, in `crates/devtools/tests/all/build.rs`.
