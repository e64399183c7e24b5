# A removal silenced the alert

A model that tested the operator's tools found it with `removal-silences-the-alert`. The manual has `worldkeep_voters_out` at 1 where the loss of another voter stops the
world. After `remove-voter` that still holds, but the figure fell to 0, and `status` said only "serving".

**Cause.** Both counted the listed voters that are out, and a removed one is not listed.

**Fix.** An empty seat counts too, and `status` names it. A second metric would have reached nobody who has set up the documented alert.

**Test.** `two_voters_go_on_only_once_told_to` now checks both, and failed before.
