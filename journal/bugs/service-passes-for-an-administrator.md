# The writer took a service for an administrator

Found by a model that tested services' tokens on real nodes.

**How it showed.** Beside a service with 100 connections that made calls of a few milliseconds, an administrator's empty call took 0.4 s, since each stream had an equal account.
By reading, a service also got into a world that a restore had left held, and could settle payments there before anyone had mended it.

**Cause.** Beyond its node, nothing told a service from an administrator.

**The fix.** A service's identity has a mark, as a guest's has. The writer gives services a share of their own, with one account for each, and keeps them out of a held world.
The administrator's call then took 0.09 s at worst, in a release build where the first run had a debug one. A flag in the stored session would have done too, but changes the log's format.

A token also stopped naming a call once that was renamed with `was`, although the publish promises that older clients go on. A grant now knows a call by both names.

**Tests.** `a_service_with_many_streams_holds_up_no_administrator` and `a_held_world_serves_administrators_alone_and_runs_no_logic_of_its_own` in the writer, and
`a_token_still_names_a_call_that_has_been_renamed_and_no_other` in the test kit.
