# A publish took the running module's memory

A lead of a model that tested the bound on a module's memory.

**How it showed.** A migration beside 250 MiB of derived data took a voter of 512 MiB to 492 MiB. No voter was seen to die.

**Cause.** A publish's room was what the world left of its limit, without the module that still runs.

**Fix.** The room for a migration, an upload, a schema and an import all leave out what the module holds beyond its share.

**Test.** `a_publish_has_none_of_the_running_modules_room`.
