# Hooks ran before timers that were waiting

Scripts: `hook-overtakes-timer-on-full-disk`, `hook-overtakes-waiting-timer`, `open-runs-hooks-before-timers`. Found by three models, which
tested the writer, a record of clients under faults, and the operator's tools.

**How it showed.** On nearly full disks a connect or disconnect hook banked gold that an overdue raid should have taken. When a held world was
opened, up to 421 players who were knocking did the same.

**Cause.** The backlog was looked at only at the start of a poll, on the belief that nothing runs while timers cannot. Hooks did. And opening
a world lifted the hold in the middle of a poll.

| Option | Result |
| --- | --- |
| Put off every hook on full disks | Only reasoned about. It shuts players out of a game that has no timer due. |
| Put off a hook while a timer is due and the backlog is not cleared | Chosen. `change_session` asks, for all hooks. It uses the way that a module which cannot be compiled already had: a login is refused and tried again, and a logout lingers. |
| Let that rule cover the opening too | Only reasoned about. An administrator's call in the same poll would still overtake. |
| Open the world at the start of the next poll | Chosen. Then nothing that stops timers can end in mid-poll. |

Checks that undo their writes, bans, and administrators are exempt, or a full disk would end reading and its own repair too.

That exemption went too far at first. A model that tested the mend had a timer lift a ban, and the check told the player "you are banned", for good
(`expired-ban-denies-on-full-disk`). A check's denial is now temporary while timers wait.

**Cost.** On full disks a game with a connect hook takes no logins once a timer is due, and those who leave show as online until there is room.

**Tests.** The first two of `crates/writer/tests/all/outages.rs`, and the simulator's rule that no hook commits ahead of an overdue timer.
