# An updated client read no gems from an old save

Found by a model that tested the C, C++ and C# clients.

**How it showed.** A purchase was saved and not sent, a release added `gems` to its result, and the player updated. The purchase ran in the new module and gave 50 gems. Its result said 0.

**Cause.** The save pinned the call to the old version, so the world cut the field off. The SDK filled in the default, which is right only if the call ran in the old module.

**Fix,** in every SDK. Such a result is `Undecodable`, with its offset, unless the call is known to have run in its own version. A publish now notes on the version that it retires up to which offset that was the current one.
The same holds for a float that was rounded on the way. [The design](../reading-results-across-releases.md) has the other options.

**Cost.** A rejection has no offset, and a publish by 0.4.0 noted none. A result in either case is `Undecodable` for bindings with a newer field, even if the default would have been right.
So is one that committed in the old module while the publish was migrating.

**Test.** `travels.rs` in `compare-sdk`.
