# A number had other digits in another base

Found by a model that compared the engine with Node. `toString(36)` of a number above 2^53 differed, and the guide listed that only for fractions.

**Cause.** The standard leaves these digits to the engine. QuickJS writes the shortest that give the number back, and Node divides in floating point.

**Fix.** The engine follows Node's rules, for fractions too, since games make codes from such texts.

**Cost.** A rebuilt game makes other codes from the same numbers.

**Tests.** "numbers are as in Node", and the patch's own.
