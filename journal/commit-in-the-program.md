# The commit in the program

Two releases both called themselves 0.1.0, so `status` could not show how far an upgrade had got.

The build script belongs to the `worldkeep` crate, which hands the commit to the node. In `worldkeep-node` it would rebuild that crate too
at every commit. It asks git for the files to watch, since a worktree's `.git` is no directory, and names only those that exist, since
cargo reruns a script for a missing one every time. It does not mark uncommitted changes, which would mean watching every source file.
A package has its commit in `.cargo_vcs_info.json`, and `git archive` writes it into the script. Any other copy says `unknown`.
