# A hand-over went to a voter that still compiled the module

**Found by** a model that tested the operator's commands.

**How it showed.** No call committed for 4 to 5 s after a hand-over, though the other standby was ready.

**Cause.** The primary chose by the log alone.

**Fix.** A voter reports whether it still compiles, and the primary prefers one that does not. It is kept out of `fit`, which also decides whose seat the spare takes, and whether a sick primary has any successor. An election does not go by it.

**Cost.** One byte in each report.

**Test.** `a_hand_over_prefers_a_standby_that_has_compiled_the_module_and_needs_none`.
