# A few large ticks in a row closed their readers

**Found by** a model that tested [large ticks](../large-ticks.md#clients).

**How it showed.** Three ticks of 8 MB, a tenth of a second apart, closed watchers whose links had 20 and 100 Mbit/s. They would have read all within ten seconds.

**Cause.** A client may be 16 MiB behind in a burst. That number dates from when a transaction had 256 KiB at most, and it served both to tell a lagging client and to bound its memory.

**Fix.** Toward those 16 MiB a large tick counts as an ordinary transaction, as it already did toward the 1 MiB at which a burst begins. All bytes count toward half of the group's room, which is 64 MiB at most, and is never less than 16.

Raising the one number would have been simpler. But a slow reader of small commits could then hold four times as much, and an existing test rightly forbids that.

**Cost.** A slow reader of large ticks holds more memory before it is closed. The group's own bound is as it was. On a small node nothing changes.

**Tests.** `a_few_large_ticks_in_a_row_close_no_reader` and `a_burst_keeps_to_half_of_its_groups_room` in `engine/sessions`.
