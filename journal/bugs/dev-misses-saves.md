# `dev` did not publish every save

Both causes were found by a model that read the operator's tools. They have no script.

**A path dependency or a build script's input.** `dev` watched only the game's `src`, `Cargo.toml` and `build.rs`. Now each build that succeeds adds those of its path dependencies, and the files that Cargo lists.
It does not watch the whole package of a script that names no input: `dev > log` there would then build without end.
Test: `a_save_in_a_path_dependency_or_in_a_build_scripts_input_is_published`.

**The first voter is down.** `dev` starts a killed node again only between builds, and published only through the first voter. If that was killed during a build, the save was not published.
Now it takes the first voter that answers as its own. On the real program, with each voter killed in turn during a build, 3 of 3 saves were published.
Test: `a_build_is_published_though_the_first_voter_was_killed_during_it`.

**`cargo update` during a build** was not built until the next save. `Cargo.lock` always counted as read, since Cargo writes it too. Simply dropping that rule
cost another build at a game's first start, and repeated its errors. But Cargo writes the file in the `cargo tree` that comes before the build, so `dev` now
looks at it between the two. Test: `a_lock_file_that_is_saved_during_a_build_is_published`.

The last three faults of this kind went with [a simpler watcher](dev-builds-without-end.md#the-watcher-that-replaced-these).

**An included file outside `src`** was not watched until a build had succeeded with it, so mending its typo built nothing. The compiler's own list of inputs was tried first: it is written after a wrong name,
but not after a syntax error or for a missing file. So `dev` now watches the files that the compiler's messages name.
Test: `an_included_file_is_watched_though_no_build_has_succeeded_with_it`.

**The input of a build script that had never succeeded** was not watched, nor that of one whose generated code had never compiled. After a failed build, `dev` now watches every local package
that has a script, and the files that scripts have named. Cargo keeps no output of a failed script, so that is run once more with standard error captured.
Adding these files to the usual ones was only reasoned about: `dev > log` would build without end, and a world's data in the crate would leave no quiet period. So they are kept apart, and one
that has changed during three builds in a row causes no more. A file outside the package that a script does not name is unknown to Cargo too.
Tests: `the_input_of_a_build_script_that_has_never_succeeded_is_watched` and the two after it.

**A file that a script reads without naming it** was watched only after a failed build. The package is now watched after every build, in the same way. The list of known issues also blamed `publish DIR`, but that compiles every local package from nothing.
The cost is a needless build when another file of such a package is saved. Test: `a_file_that_a_build_script_reads_is_published_whatever_else_the_script_names`.
