# A player who had come back was logged out

Script: `player-who-came-back-is-logged-out`. Found by a model that tested the core.

**How it showed.** Players were back 5 s after a drop, while the disks hung. When the writer went on, the disconnect hook ran for 12 of 12.

**Cause.** The sweep judged a dropped session by the present time, while the player's return was still among the unread inputs.

| Option | Result |
| --- | --- |
| A new grace period after each long wait | Only reasoned about. On disks that are always slow, no session would ever end. |
| Sweep only when no input is unread | Only reasoned about. The same under load. |
| Judge by the latest time up to which all inputs have been read | Chosen. After a standstill it also waits one sweep for what is still on its way. |

**Cost.** On a busy writer a dropped session ends about half a second later.

**Test.** `a_player_who_came_back_while_the_writer_waited_for_the_log_stays_online` in `crates/writer/tests/all/outages.rs`.
