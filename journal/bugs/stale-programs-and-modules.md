# Stale programs and modules passed for new

Both were admitted in the project's own documents, and neither has a script.

**`publish DIR` missed a file that a build script reads without naming it.** Cargo takes a script that names no input to depend on its whole package, by the time of the newest file. It leaves those files
out of its list, so [our record of contents](../stale-builds.md) lacked them, and a map that was unpacked with an old time counted as built. The record now has all files of such a package, but for hidden
ones, build directories and other packages. The cost is that they are read at each build. A script that names some inputs and reads others misleads `cargo build` too, and is left.
Test: `a_file_that_a_build_script_reads_without_naming_it_counts_as_source`, in `crates/devtools/tests/all/build.rs`.

A model that tested that mend found two gaps: `deleted-map-stays-in-the-published-module` and `edited-map-is-not-published`. Only the files that were present had been compared. And a changed file
that was newer than the build was left to Cargo, which for such a script sees only the newest file that git does not ignore. Now a recorded file that is gone makes its package stale, and so does any
change to one that Cargo does not list. That costs a second build of the package after such a change. Test: `a_build_scripts_input_that_is_edited_or_deleted_is_seen_beside_a_newer_file`.

**`rolling-restart` starts the old program if a wrapper script chose it.** A node runs the path that it was started by. A wrapper that ends in `exec /opt/v1/worldkeep` leaves nothing of itself in
the process, so the node cannot tell this from being started by that path, nor learn that the wrapper now names another. These were only reasoned about:

- Exiting, for a service manager to start it again, stops the world where there is none.
- Failing if the program is unchanged refuses the ordinary restart for a new file or certificate.
- Failing if the program differs from the command's refuses an operator whose machine has another build.

The mend joins the last two: the command fails only if a node has kept its version *and* that is not the command's own. So an upgrade from an older command passes, and so does
a change of settings from the same version. `--any-version` is for a change of settings from another. It compares versions and commits, not files, since the command may run on another system.
If the command is the old program too, nothing shows that an upgrade was meant, so it prints which version each node "still runs". Its result also says in so many words that this was no upgrade, since those lines are only progress, and a script does not keep them.
Test: `a_rolling_restart_fails_if_a_node_keeps_another_version_than_the_commands`. It replaces one that expected the wrapper to be run again, which no node can do.

A wrapper that runs a symbolic link works, since the link is followed afresh.
