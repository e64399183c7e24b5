# One player's unread outcomes shut out every login

Script: `one-player-shuts-out-all-logins`. Found by a model that tested the system under stress.

**How it showed.** One player made 256 rejected calls on each of 2,500 connections, read no answer and left. None of 100 other players could then log in.

**Cause.** An identity's ration counted streams, and a stream with outcomes takes a hundred times what a bare one does. Nothing stopped outcomes before
the world was nearly full, which is also where new streams were refused.

**The fix.** The world counts what each identity keeps. One with over 16 streams gets no long reply once that is 1/16 of the limit. Refusals are outcomes too, so from 1/8
its requests wait until it acknowledges. No outcome is dropped. Outcomes also no longer count against new streams, until the world is at its very limit.

Counting exactly would look up the identity on every call. So each stream counts in whole units of 256 bytes, and the look-up happens only when that number changes.
Guessing from one stream's size times the number of streams would miss a player who leaves one long reply on each.

**Cost.** Two shifts and a comparison for each outcome, and a look-up for long ones; not timed. An identity past 1/8 that calls over HTTP times out on its fuller streams,
since letting those go of their outcomes earlier than before could lose one. No format changes.

**Left.** Seven or more identities with hundreds of streams each can still take the world to where large tables stop growing.

**Tests.** `no_crowd_that_leaves_its_outcomes_unread_keeps_out_rows_or_players` in `engine/writer/tests/all/memory.rs`. Beside it,
`a_player_with_many_streams_cannot_fill_the_world_with_outcomes` required the hoarder to reach 7/8 of the limit, which is this bug. It now requires less than a quarter, and
fills the world with rows for its other checks.
