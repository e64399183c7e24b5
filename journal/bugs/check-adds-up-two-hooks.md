# The connect check added up two hooks' writes

Script: `check-adds-up-two-hooks`. Found by a model that tested the writer and game logic.

**How it showed.** Each hook wrote 150 kB. While the player was online, an HTTP call was denied for good.

**Cause.** The check runs `disconnect` and `connect` in one transaction, which has one limit of 256 KiB.

**Mend.** The limits on writes and on ended sessions begin anew between the two. The transaction is never committed, so no record grows. Doubling
the limit would not do, since a higher limit is how a transaction knows that it is a migration.

**Test.** `each_hook_of_a_check_may_write_as_much_as_it_may_alone` in `crates/writer/tests/all/sessions.rs`.
