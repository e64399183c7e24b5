# An old export put gold into a column that now counts copper

A model that mended [the case of a renamed column](import-puts-old-values-in-a-converted-column.md) found what that left open.

**How it showed.** A conversion made `gold: u32` a `u64` and multiplied it by 100. An export from before it was imported with status 0, and 7 gold became 7
copper. So it was with any conversion that a7d56ffb had run.

**Cause.** A file did not say which conversions its values had been through, and the command did not know the table's.

**Fix.** The world keeps a stamp of each table's conversions, and the names that their parameters have. An export of such a table carries the stamp.
A file with another stamp is refused. So is one with none, unless it has a name or a list that no parameter had. `--converted` settles it.

| Option | Result |
| --- | --- |
| Stamp every export | Not built. It would change the files of all games, and old exports would still have no stamp. |
| Marks in the schema | Not built. A world that a7d56ffb converted would lack them until its next publish. The writer has the running module, so the command asks it. |
| The time of the conversion as the stamp | Not built. Two worlds with the same modules would refuse each other's exports. |

a7d56ffb kept only a hash of a conversion that has left the source. Its table is then unknown, so any file that looks like an earlier export is asked about.

**Cost.** One more request for each file. A file that was typed for a table whose conversion kept every name needs `--converted` or an `--origin`.

**Test.** `conversions` in `crates/cli/src/data`, and `file_ages` in `engine/logic/tests/all`.
