# A restore built the publish that it was to undo

A model that tested the operator's tools found it with `restore-builds-the-publish-that-it-undoes`. A restore to just before a large publish took 170 MiB, where the
same world without that publish took 44. The [earlier mend](held-restore-kills-a-voter.md) had promised one copy of the world.

**Cause.** To decide whether to hold the world, `restore` reads on to the next commit, and applies the records on the way. A publish fills its drafts, builds its indexes and
logs its migration in records that take no offset.

**Fix.** It stops at the first such record too, and holds the world. The script now shows 44 MiB against 43.

I did not try skipping the records. They carry no length, so only applying one finds the next.

**Cost.** A restore to the very last commit is also held if a migration began after it and never committed. `worldkeep open` ends that.

**Test.** `a_point_is_before_the_end_if_a_publish_is_being_prepared_after_it`, which failed before. It checks where the reading stops, and not the memory.
