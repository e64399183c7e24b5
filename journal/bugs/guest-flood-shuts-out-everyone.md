# A flood of guests shut everyone out of a small world

Script: `guest-flood-shuts-out-everyone`. Found by a model that tested the system under load.

**How it showed.** On voters of 128 MiB, 82,491 guests made one query each. A player who signed in was then turned away, and calls that add rows were refused, for an hour.

**Cause.** Streams were rationed as parts of 4,000,000, and a world with under about 1 GiB of room ran out of memory before guests ran out of their part. Memory refuses all players alike.

**The fix.** The ration is of the streams that fit: those that there are, and as many more as the room below 7/8 of the limit holds. I considered a fixed share of the limit,
but a world whose tables have left less than that share would be shut by guests as before.

**Cost.** In a small or nearly full world one identity holds fewer streams, about 550 on voters of 64 MiB, and new guests get half of the room that is left.

**Test.** `a_flood_of_guests_leaves_a_small_world_room_for_rows_and_other_players` in `crates/writer/tests/all/memory.rs`.
