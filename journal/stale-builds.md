# Stale builds

**Problem.** Cargo compares file times. Source that was unpacked from an archive to roll back counted as built, so
`worldkeep publish DIR` sent the release that it was meant to undo. The same can happen to a path dependency, and to two
crates of one name that share a target directory.

**Chosen.** Each build first cleans the local packages that `cargo tree` lists. Packages from a registry or git stay built. A lock covers the build and the reading of its result.
[The cost](bugs/publish-keeps-an-old-input.md) is about 2 to 6 seconds where the SDK is a path dependency.

Two earlier designs kept records, to spare that. The first had a hash for each file, and [guessed which changes Cargo had seen](bugs/map-that-is-put-back-is-not-published.md).
The second had one hash for each package. Both took the inputs from Cargo's list, [which does not tell enough](bugs/publish-keeps-an-old-input.md).

These were only reasoned about:

- Cargo's `checksum-freshness` does what the records did, but is unstable.
- Touching the files changes the user's tree, and fails on one that is read-only.
