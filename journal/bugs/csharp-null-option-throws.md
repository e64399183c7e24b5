# C# took null for an option that has a value

Found by a model that tested the product from outside.

**How it showed.** `Motto = null` compiled for an `Option<string>`, and the call threw.

**Cause.** The implicit conversion from `T` always made an option with a value.

**Fix.** An option that is made from null has none.

**Test.** `NullIsAnOptionWithoutAValue`.
