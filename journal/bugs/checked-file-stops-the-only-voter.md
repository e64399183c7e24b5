# A file that passed the check stopped the only voter

**Found by** a model that tested the operator's tools.

**How it showed.** `node --check` accepted three voters for a world of one. The rolling restart then stopped that world.

**Cause.** Only the start compared the numbers.

**Fix.** Both call `Config::check_voter_count`.

**Test.** `it_serves_an_edge_and_survives_a_crash_and_a_restart` in `crates/cli`.

**It came back.** The check read the first metadata of whichever segment the directory listed first. A later mend made a sole voter store its founding image
before the world's roster, so a young log began with metadata that named no voters, and the check had nothing to compare. The test above missed that, since it
checks after restarts. The check now takes the last metadata at the head of the newest segment. Test: `three_voters_fail_the_check_while_the_log_still_begins_before_the_founding`.
