# A voter's first run after an upgrade passed for a newcomer's

Found by reading, by the model that [made the status offer `remove-voter`](no-status-offers-the-way-out-of-a-replacement.md). It has no script.

**How it showed.** In a test, the voters stop with metadata of 0.1.0. One disk is lost, and the voter that shares its last commit stays down. The third then
advised removing that voter, which held the only copy.

**Cause.** An empty disk is harmless if its voter has never run, and that was read from the record of runs. Release 0.1.0 kept none.

**Options.** A survivor could trust only a newcomer whose arrival it has seen itself, but after its own restart it would offer no way out. A mark for
"upgraded" would need a new format, and would have to reach the other voters.

**Fix.** A disk that holds a log past the founding, and no record of any run, notes one unknown run for each voter in its roster. That sorts before every real
claim, and spreads as claims do. It also covers a disk whose metadata was lost, and a voter that joins later is still a newcomer.

**Cost.** One more write at that start. No format changes.

**Test.** `the_first_run_after_an_upgrade_from_format_1_does_not_pass_for_a_newcomers`, which failed before.
On real processes, with a world founded by 0.1.0, the status advised the removal before this change and not after it, and the world went on once all had started.
