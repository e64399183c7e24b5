# `dev` built without end

A model that tested the SDKs and tools found this, with `dev-builds-without-end`. It came with [the watching of included files](dev-misses-saves.md).

**How it showed.** A build script that names no input writes `generated.rs`, which the game includes. There were 8 or 9 builds every 30 s, with no save.

**Cause.** Each build gave the file a new time, and a new time meant a save.

| Option | Trouble |
| --- | --- |
| Ignore what changes during a build | It loses a save made then. Not built |
| Compare contents alone | A build may read a save that is undone before it ends. Not built |
| Stop once a build gives the same module again and leaves all contents as they were | Landed first, and wrong: see below |
| Stop once two builds in a row begin with the same contents and give the same module | Landed second, and since replaced. The script above costs three builds at the start, and two for a save |

Builds [from nothing](publish-keeps-an-old-input.md) run every script, so one that writes the time would never settle. So a build that only follows changes made during the last one is left to Cargo, if they all have new times.
A script that Cargo itself runs every time, and that writes other source every time, still has no last build: its source never stops changing.

**What the first mend broke.** Another model tested it, with `dev-keeps-an-undone-save` and `dev-forgets-an-included-file`.
A save that was undone while the compiler read it, and made again before the build ended, gave the old module again, and `dev` stopped there.
The same twice, in two builds in a row, still looks just like a script's rewrite; any later save mends it.
And `dev` watched only what the *last* good build had included, so it missed the mend of a file that was included again. It keeps them all once more.

## The watcher that replaced these

All of those judged by contents, which cannot tell a save from a script's write. *When* a file changed nearly can: a script writes only while it runs, and
Cargo reports its end. So there is one rule now. Any change during a build causes another, unless that file has changed before the scripts ended in three builds in a row.
Files are compared by `ctime`, which no archive sets back. The hashes, and builds that trusted Cargo's file times, are gone.

A game without a build script cannot miss a save of a watched file. With one, three saves of one file in three builds in a row, each before the scripts ended,
passed for its output, and an editor that saves by itself does just that. But every build runs every script. So a file that the same scripts' code
has left alone in one good build is not theirs, and new content in it causes another build.

What remains is a file that is saved during each of the first three builds of a script. Nothing tells that from a script that writes the time,
so `dev` says that it counts the file as output.

That rule made `dev` build for ever if only an input set a script writing the time. So a file that was left alone counts as output too, after ten builds in a row.
Counting only changes since the script's program was linked would tell saves apart better. It was not built: it compares times across file systems,
and a coarse clock would bring the endless builds back.

A script that writes source costs three builds at the start, as before or one more, and then one for each save in place of two.

Building from a private copy of the source would leave no doubt at all. It was only reasoned about: it breaks paths that lead out of the package, scripts that ask git,
and the file names in the compiler's messages.

**Tests.** `a_build_script_that_an_input_sets_writing_the_time_has_a_last_build`, `a_build_script_that_names_no_input_and_writes_the_time_has_a_last_build`, `a_save_that_is_undone_and_made_again_during_two_builds_in_a_row_is_published`,
 `a_save_that_is_undone_and_made_again_during_its_build_is_published`, `a_file_that_an_earlier_build_included_stays_watched`,
`a_build_script_that_writes_source_does_not_cause_builds_without_end` and `an_old_file_that_is_swapped_in_during_a_build_is_published`.
