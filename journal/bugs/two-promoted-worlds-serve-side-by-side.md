# Two promoted worlds served side by side

**Found by** a model that tested promotion and growth on the real programs.

**How it showed.** One copy was promoted while another was down. The first machine failed, and the second copy was promoted too. When the first came back, both confirmed calls, and each logged only that it refused a message.

**Cause.** A node knew only its own world's predecessors. Two worlds with the same predecessor passed for strangers.

**Fix.** `Kinship` compares two worlds. Siblings halt, record that, and wait until `accept-loss` has chosen one. [The design](../sibling-worlds.md) has the options.

**Cost.** A working world now halts when a forgotten sibling appears. A disk that knows of a sibling has metadata of format 4, which needs format level 6.

**Tests.** `engine/cluster/tests/all/siblings.rs`, the model in `tests/members/src/promotion.rs`, and `two_copies_that_were_promoted_apart_halt_until_an_operator_keeps_one` on real processes.
