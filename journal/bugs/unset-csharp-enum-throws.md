# An unset C# enum that has no 0 threw

Found by a model that tested [enums' own numbers](../schema-attributes.md). No release had it.

**How it showed.** For `enum Tier { Wood = 1, Iron }`, `new Forge { }` had sent `Wood`. With new bindings the same source compiled, and `Call` threw.

**Cause.** C# fills an unset field with 0, which had been the first variant's number, and was now no variant's.

**Fix.** Where no variant has 0, the bindings write 0 as the first variant. Any other number that is no variant still throws. The other choice was to keep
throwing, which catches a forgotten field, but only at run time, and in games that worked.

**Test.** `AnEnumHasTheGamesNumbersAndIsSentByPosition`.
