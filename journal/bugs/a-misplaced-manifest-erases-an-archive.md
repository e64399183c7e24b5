# A misplaced manifest erases an archive

**Found by** a model that tested the archive.

**How it showed.** With another archive's `manifest`, the command overwrote the sound copy and deleted every data file. With its own older one, it deleted all files since. It also deleted an operator's `2027-01-05.log`.

**Cause.** A sound manifest was believed without a look at the copy. Every file that it did not name, and whose name had three hexadecimal numbers, passed for a killed run's remains.

**Fix.** Both are read, and the files that are there decide. A file is deleted only if its name has exactly the writer's form, and a kill explains it. [The design](../archive-store.md) has the options.

**Cost.** Readers make one more request. A killed run's last file stays until the next run has caught up.

**Tests.** `crates/backup/src/archive/tests/misplaced.rs`. The test of damaged and foreign files no longer exempts a manifest.
