# Migrations

**Problem.** A shipped MMO's module has 24 tables with version suffixes, because its database could not rename, retype
or backfill. Changes must be whole or nothing, on every replica, and replay must not need the module.

**Chosen.** The primary converts the rows at one offset, holding calls, and logs the result. What the module must say is
attached to the new schema (`was`, `default`, and conversions from an old row type). Each of these applies only while
the world still has the old shape, so publishing twice is harmless and no version numbers are kept.

Two other designs were only reasoned about. Numbered scripts need a history in the world and fail on a world that
skipped one. Converting rows lazily, as they are read, would not hold calls, but every reader, index and client would
face two layouts, and a value that does not fit would be found after the publish had committed.

What holding costs, on one table of 2.5 million rows (`cargo bench -p worldkeep-logic -- migrate`, a shared 32-core VM
at load average 25; the primary's own work, before the result is logged and replayed):

| Change | Time |
| --- | --- |
| Rename a column and widen it from `u32` to `u64` | 0.14 ms: varints keep their bytes |
| Add a hash index | 140 ms |
| Add a column | 1,355 ms |

Ids of calls come from a counter in the world. Taking the highest in use plus one looked enough, but it gives a dropped
call's id to the next new one, and then a request in flight would run the wrong call.

Numbers convert only when exact, and fail the publish otherwise. So narrowing needs no consent: it cannot lose anything.
