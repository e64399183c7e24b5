# A `catch` hid a change to a constant

Found by the model that mended the constants, as it read a tester's script. With `try { kills++ } catch { ... }` the call took a path that Node does not take, and committed.

**Cause.** The refusal was an ordinary `TypeError`, since lodash provokes one on purpose.

**Fix.** The error can be caught only until it leaves one of the game's own functions. To decide that where it is thrown would have missed a library's change inside the game's `try`.
Writes to a constant's bytes now raise the same error, in place of QuickJS's own with advice added.

**Cost.** One comparison for each function that an exception leaves. A rebuilt game that caught this error now fails there.

**Test.** "the game cannot catch the error of a change, and a library can catch its own".
