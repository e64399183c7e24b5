# `accept-loss` failed in a world with a spare

Found by a model that followed the recovery guide on real voters.

**How it showed.** With the spare last among the nodes, the voters went on, but the command exited with 3 and "this node is the spare; ask a voter". With the spare first, as after voter 1 has been
replaced, it told nobody, and the world stayed down.

**Cause.** The command took every node with a number for a voter. The simulators give their commands to the voters directly, and no test ran this one beside a spare.

**Fix.** It goes by the node's role, as the other commands do.

**Left.** The spare may have the only copy of what two voters have lost. Its word makes the voters wait, but they cannot copy its log, and a voter refuses its files.

**Test.** `a_loss_is_accepted_though_the_spare_is_among_the_nodes`.
