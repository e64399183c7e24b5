# A client read another field, depending on the order of the world's

Seeds 1316 and 1671 of `random_names` found it, in a longer run by the model that mended publishes.

**How it showed.** `a` became `b`, and then `c`, and a new field took the name `a`. A client with `#[was("a")] b` read whichever of `a` and `c` came first.
A publish that only reordered them gave it the other's value, and asked nothing.

**Cause.** Its own `was` ties the field to `a`, and the world's to `c`. Each SDK took the first match.

**Fix.** Two matches are a mismatch in all SDKs, since a newer client in an older world looks the same. The plan goes by the same rule, so it asks first.

**Test.** Those seeds, and `worldkeep-conformance --recodes` for TypeScript and C#.
