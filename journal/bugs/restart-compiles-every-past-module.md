# A voter that started compiled every module in its log

Found by a model that tested the operator's tools. Release bb8e745 has it too, and it multiplied [the stop in a rolling restart](rolling-restart-outruns-the-compiler.md).

**How it showed.** After 30 publishes of 517 KiB since the last checkpoint, a restart of the voters stopped all commits for 19.8 s. One compilation takes 0.7 s, and 29 ran. After a `purge` it was 0.6 s.

**Cause.** The writer asked for each module that its replay passed. The compiler takes them in order, and nothing withdrew one, so the module in force came last.

**Fix.** The compiler is given one module at a time. The others wait in the writer, which drops those that the world has left behind. So at most one compilation is in vain once the replay ends.
Asking for nothing until the replay has ended was only reasoned about: a standby has no such moment, and must compile a staged module while it follows the log.

**Cost.** None.

**Test.** `a_replay_compiles_the_module_in_force_without_those_that_it_has_passed`, in `crates/writer/tests/all/publishing.rs`, failed before.
