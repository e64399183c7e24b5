# `logs --follow` skipped lines in silence

Script: `logs-skips-lines-in-silence`, from a model that tested the data commands.

**How it showed.** Of a burst of 4,000 lines, 2,000 were left out with no warning, if the node had logged nothing before. A new primary is such a node.

**Cause.** The first reading must not warn, since it asks only for the latest lines. "No line yet" stood in for "first reading".

**Fix.** The command remembers whether it has asked that node before. It costs nothing.

**Test.** `following_the_log_reports_a_gap_before_a_nodes_first_line`.
