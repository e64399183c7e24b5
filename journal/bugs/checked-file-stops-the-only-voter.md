# A file that passed the check stopped the only voter

**Found by** a model that tested the operator's tools.

**How it showed.** `node --check` accepted three voters for a world of one. The rolling restart then stopped that world.

**Cause.** Only the start compared the numbers.

**Fix.** Both call `Config::check_voter_count`.

**Test.** `it_serves_an_edge_and_survives_a_crash_and_a_restart` in `crates/cli`.
