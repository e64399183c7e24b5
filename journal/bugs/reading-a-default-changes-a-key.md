# Reading a default in C# changed a key

A lead from a model that tested the clients.

**How it showed.** A generated struct was put in a `HashSet`, and a member with a `#[default]` was then read. The set no longer held it. A member that was never set also differed from one that was set to its default.

**Cause.** [Such a member](csharp-sends-zero-for-a-default.md) was a property over an `Option`, which its getter filled. C# compares structs by their fields.

**Fix.** The field is a `Defaulted`, which knows its default by a type argument, and compares by the value that it stands for. Generating `Equals` would have clashed with a game's own in a partial struct.
By its source, older .NET hashes a nested struct's first field and ignores its `GetHashCode`, so that field never changes. Only .NET 10 and Mono were run.

**Cost.** One more flag in each such member, and decoding its default for each hash. Before .NET 9, keys that have only such members all hash alike.

**The other SDKs** have plain fields.

**Tests.** `ReadingADefaultLeavesAKeyAsItWas` and `AMemberThatIsNotSetEqualsItsDefault` failed before the fix. `AKeyOfDefaultsAloneIsFoundUntilItIsChanged` covers arrays.
