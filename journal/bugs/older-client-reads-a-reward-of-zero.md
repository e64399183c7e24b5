# An older client read a reward of zero

Script: `older-client-reads-a-reward-of-zero`. A model that patched a shipped game, as a studio would, found it.

**How it showed.** `Loot(Reward)` became `Loot(Reward, #[default] bool)`. The plan said that older clients could go on, and they read 500
gold as 0.

**Cause.** A variant with one field is described as that field. So `gold` was sought among `0` and `1`, and got its default.

**Fix.** When a whole struct moves into a field of another, its names become `gone`. So the plan asks, and shipped clients get an error too.
The SDKs also refuse a tuple against named fields of which none matches. That rule alone, the first idea, misses `Loot { reward }` and
shipped clients. The plan also asks when an `Option` becomes a type without data.

**Cost.** The change stops older clients, as it always did for `Loot(u32)`. A variant with named fields can grow freely.

**Test.** `older_clients` in `engine/logic/tests/all`. Also `crates/schema/tests/versions.rs`.
