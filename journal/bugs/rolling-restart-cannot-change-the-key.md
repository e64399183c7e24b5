# A rolling restart could not change `admin.key`

A model that tested the operator's tools saw it once, and left it as a lead. With the old key the command stopped after one node, and then neither key worked for it.

**Cause.** It signs with one key, and needs the status of all nodes at each turn, while each node changes its key as it restarts.

**Fix.** `--old-keys DIR` gives it the old key. It uses that for each node that refuses the new one, until that node's restart, so it also finishes a change that
stopped halfway. A node that still refuses the new key afterwards ends the command with 3. Any refused token brings a line that says what to do.

I did not try having nodes accept both keys for a while. That needs a rule for when the old one ends, and a key is usually changed because it has leaked.

**Test.** `a_rolling_restart_changes_the_administrators_key_even_after_a_false_start`, which failed before.
