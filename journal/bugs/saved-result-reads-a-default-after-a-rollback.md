# A saved result read a default after a rollback

Found by a model that tested this release.

**How it showed.** A saved call of the first release ran in the second, which gave 5 gems, and the client died. After a rollback, or a release without the call, the updated client read 0 gems.

**Cause.** The reader was in doubt only if the schema listed a later version with more than the result's. A publish drops the versions that no longer fit, and all of a dropped call's.

**Fix,** in every SDK. A result is in doubt unless its version is still the current one, or is known to have run it. The search through later versions is gone.

**Cost.** A client that is ahead of its module now gets `Undecodable` in place of a right default, if a publish changed the call in another way and may have run it.

**Tests.** In `travels.rs`, every fifth game drops its call in the last release. `a_saved_result_is_not_widened_once_the_version_that_may_have_run_it_is_gone` has the rollback.
