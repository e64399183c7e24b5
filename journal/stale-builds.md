# Stale builds

**Problem.** Cargo compares file times. Source that was unpacked from an archive to roll back counted as built, so
`worldkeep publish DIR` sent the release that it was meant to undo. The same can happen to a path dependency, and to two
crates of one name that share a target directory.

**Chosen.** Each local package has a record: one hash of its inputs' contents and of its outputs' times. After a build that succeeds, a package is trusted
if its record matches, or if all of it was just built. Any other is cleaned and built again. A lock covers the build and the reading of its result.
The first design kept a hash for each file and guessed which changes Cargo had seen, and it [kept having gaps](bugs/map-that-is-put-back-is-not-published.md).

These were only reasoned about:

- Cargo's `checksum-freshness` does exactly this, but is unstable.
- Cleaning the local packages before every build rebuilds the SDK at each save, when that is a path dependency.
- Touching the files changes the user's tree, and fails on one that is read-only.
- One record for the whole module misses a dependency that another game has rebuilt in between.

The list of files is Cargo's own, and [all of a package](bugs/stale-programs-and-modules.md) whose build script names no input.
