# Counting an event without fields ended the node

Script: `counting-an-empty-event-kills-nodes`. Found by a model that tested the tools for a live game's data.

**How it showed.** With `#[event(public)] pub struct Dawn {}`, any player's `SELECT COUNT(*) FROM dawn` over HTTP ended the node
with status 101. Two requests stopped the world.

**Cause.** A summary gave `COUNT(*)` column 0 as its input, and asked for that column's type. An event may have no column. And
the node's hook ended the process on every panic, also on one in a function that holds no state.

**Fix.** `COUNT(*)` has no input column. Planning a query or a rule, parsing and folding a summary, working out an edit, and writing
an answer as JSON now run in `contain_panic`, which turns a panic into a refusal that names the line. The node logs it.

A panic is only stopped if the process's hook claims it. Catching every one would have made the oracle and the simulator take a
planner's panic for an ordinary "unsupported", and skip the query.

Two other ways were not built. Refusing empty events would make logs that have one unreadable, since replay validates schemas.
Catching around binding and reading would leave topics half changed, and so caches wrong; a panic there still ends the node.

While reading the fold I also mended a lead of the model that tested queries: a `SUM` of finite floats gave infinity, where the
manual promises a refusal. A model that tested the core showed the same, as `float-sum-overflows-to-infinity`.

**Tests.** `odd_schemas.rs` makes schemas with 0 to 128 columns of units, empty enums, nested options and lists, with random rules,
and runs random queries, subscriptions, summaries, edits and `EXPLAIN`s on them, one text in eight with a word spoiled. On the old code it
met this panic at seed 14. After the fix, 15,000 seeds (2.25 million texts) found no other. CI runs 400, in about 6 s.
`panics.rs` tests the containment.

**Cost.** None that can be seen: one thread-local flag for each plan.
