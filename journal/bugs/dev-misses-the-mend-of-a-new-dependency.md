# `dev` missed the mend of a new dependency

A model that tested the SDKs and tools found this, with `dev-misses-the-mend-of-a-new-dependency`, and gave the other two as leads.

**A path dependency that had never built.** It was added with a typo, and the mend of the typo built nothing. `dev` learnt of dependencies only from a build that succeeded.
`cargo tree` and `cargo metadata` would fail too if the typo is in a manifest, so `dev` now follows the paths in the manifests itself.

**The workspace's `Cargo.toml` and `Cargo.lock`** were not watched. Now those of every directory above a package are.
The test of both is `the_mend_of_a_dependency_that_never_built_and_a_save_of_the_workspace_are_published`.

**A publish whose outcome is unknown** was reported as "Not published". If it had taken effect, a save that undid it got "The module has not changed", and the world kept the undone code.
Now `dev` says that it does not know, and publishes the next build whatever it is. Test: `a_save_that_undoes_a_publish_of_unknown_outcome_is_published`.
