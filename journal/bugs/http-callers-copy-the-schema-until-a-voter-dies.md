# Each HTTP caller kept a copy of the schema

Script: `http-callers-copy-the-schema-until-a-voter-dies`. A model that patched a shipped game, as a studio would, found it.

**How it showed.** A voter of 2 GiB with no rows grew by 5 MiB for each player who made one HTTP call, and died at about the 350th.

**Cause.** Each HTTP session decoded its own schema, and the pool keeps 4,096 idle ones.

**Fix.** Sessions share one decoded schema for each hash. A new one names the latest in its Hello, so it is mostly not sent one at all.

**Cost.** Opening a session takes a lock.

**Test.** `shared_schemas` in `server/node/src/http`.
