# `dev` did not publish every save

Both causes were found by a model that read the operator's tools. They have no script.

**A path dependency or a build script's input.** `dev` watched only the game's `src`, `Cargo.toml` and `build.rs`. Now each build that succeeds adds those of its path dependencies, and the files that Cargo lists.
It does not watch the whole package of a script that names no input: `dev > log` there would then build without end.
Test: `a_save_in_a_path_dependency_or_in_a_build_scripts_input_is_published`.

**The first voter is down.** `dev` starts a killed node again only between builds, and published only through the first voter. If that was killed during a build, the save was not published.
Now it takes the first voter that answers as its own. On the real program, with each voter killed in turn during a build, 3 of 3 saves were published.
Test: `a_build_is_published_though_the_first_voter_was_killed_during_it`.

## Still open

The watcher has been patched four times, and [each patch brought a bug](dev-builds-without-end.md). So these three are left, each with a test that is expected to fail. Models that tested the SDKs and tools found the first two.

- **`cargo update` during a build** is not built until the next save (`dev-misses-a-lock-file-saved-during-a-build`). `Cargo.lock` always counts as read, since Cargo writes it too.
  Tried: without that rule the test passes, but another build follows whenever Cargo writes the file, as at a game's first start, and repeats any errors. An existing test then counted 5 builds for 4. Not landed.
  Test: `a_lock_file_that_is_saved_during_a_build_is_published`.
- **A script writes the time to a file that only an earlier build included**, and builds do not end until a restart (`dev-builds-for-a-file-no-longer-included`). `inputs` only grows.
  Keeping only the last good build's inputs was tried before, and missed saves. Test: `a_build_script_may_write_a_file_that_is_no_longer_included`.
- **A script that names no input writes other source at every run**, and builds do not end. Cargo runs it again for the file that it wrote, and `dev` cannot tell that write from a save. No mend was tried.
  Test: `a_build_script_that_names_no_input_and_writes_the_time_has_a_last_build`.

The last two tests count builds within a number of polls, not a time. Both counts are within their limits if the file is never included.
