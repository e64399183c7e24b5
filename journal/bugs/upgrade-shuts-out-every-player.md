# An upgrade left a world past its limit, and nobody could log in

Script: `upgrade-shuts-out-every-player`. Found by a model that tested the new bounds on memory.

**How it showed.** A world with a rule whose subquery has no index took 184 of 512 MiB under bb8e745, and 520 after the upgrade. Each new login got `over_limit`.

**Cause.** The rule's index now counts, and rightly, since it takes that memory. But a world at its limit gave no new stream, however little its streams took.

**The fix.** Streams that are not large may have their sixteenth of the limit, whatever the tables take. The ration of streams already said so. That also serves a world whose limit was lowered.
Leaving the index out of the count was not tried, since that is how voters died in `rule-index-kills-all-voters`.

**Cost.** A world whose tables are past the limit can grow by up to 1/16 more. It still refuses growth, a connect hook's too, until it has room. To avoid that, declare the index before
the upgrade: bb8e745 then counts it, or refuses the publish and gives the figures.

**Tests.** `a_world_whose_tables_are_past_its_limit_still_gives_streams_until_they_are_large` in `crates/writer/tests/all/memory.rs`. In `past_the_limit_nothing_grows_but_logouts_and_administrators_pass`
a new login is now refused for its hook's row, and no longer for its stream.
