# A player's own connections counted as a crowd

**Found by** a model that tested reads.

**How it showed.** A player came back on 16 connections after 400 commits. She was marked as lacking events if each had 2,000 whispers for somebody else, and not if each had one.

**Cause.** A resume gives way to a snapshot when its work, times the connections that resume, is too much. That work includes hidden events, and her own connections counted.

**Fix.** Her own no longer count. They share her turns, so they hold up nobody else. An administrator's still count, since those have no limit of 16.

**What remains.** Many identities that come back together still learn roughly how much was hidden. Leaving hidden events out of the work would [bring crowds back slowly](crowd-with-ruled-events-comes-back-slowly.md).
`a_crowd_of_players_does_not_show_how_many_events_were_hidden` is expected to fail.

**Test.** `a_players_own_connections_do_not_show_how_many_events_were_hidden` in `engine/views`.
