# A result of one row without bytes was taken for a broken protocol

Script: `rust-query-of-a-unit-key-reconnects-forever`. Found by a model that tested the clients and connectors.

**How it showed.** `SELECT id FROM settings`, where the key is `()`, had the Rust client reconnect about once a second, and no later query was answered.

**Cause.** To guard against a false count, the client held that each row takes a byte. It asked again on every connection.

**Fix.** A result always has its key, and keys are distinct, so one row at most can be empty. The guard allows that one. Dropping the guard was
not tried, since a false count of empty rows would fill the memory. TypeScript and C# have no such guard.

**Test.** `a_result_may_be_one_row_of_no_bytes`.
