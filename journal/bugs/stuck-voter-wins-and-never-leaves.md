# A voter with a stuck writer won, and could not hand over

Script: `stuck-voter-wins-and-never-leaves`. Found by a model that tested the voters.

**How it showed.** A standby whose writer was held still had the longest log at an election. Nothing committed for 60 s, and its log repeated "found no successor".

**Cause.** A winner leads only once its writer has all earlier terms. Standbys serve only under a primary that leads, and a hand-over took only a standby that serves.

**The fix.** Until a primary has begun to lead, a hand-over takes any standby that answers and whose disk works, and still prefers one that is fit. That holds for the
watchdog, for `hand-over` with and without `--to`, and for SIGTERM, which all give the same command. The successor still needs the whole log and a vote, so safety is as it was.

Keeping such a voter from standing was considered and not tried: it may have the only complete log, and must then win in order to pass it on.

**Cost.** The world waits for the watchdog's 10 s.

**Test.** `a_winner_that_cannot_begin_to_lead_can_hand_over` in `crates/cluster/tests/all/stalls.rs`. Before, the command gave `NoStandby`.
