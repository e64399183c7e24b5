# An older device won after a fast clock and a restore

**Found by** a model that tested recovery.

**How it showed.** A phone signed in while the voters' clocks were two minutes fast. The world went back to a point before that, the player signed in on a PC, and the phone woke and threw it out.

**Cause.** Sign-ins are ordered by world time, and the phone's was from a history whose time was ahead.

| Option | Result |
| --- | --- |
| Distrust a time that lies in the future | Only reasoned about. It fails once the lead has run out. |
| Name the term in the low bits of the time | Only reasoned about. Enough bits would blur the order of sign-ins, and an erased term does not show where the histories parted. |
| Let an erased sign-in always give way | Only reasoned about. It would lose to one from before the fork, even with right clocks. |
| The client says how long ago it signed in | Chosen. The node goes by that only if the world does not remember the sign-in, and its time is over a second too late. |

**Cost.** A Hello that continues has a few more bytes. Shipped SDKs do not send them, and keep the bug.

**Test.** `a_device_whose_sign_in_was_erased_spares_a_newer_one` in the simulator, with a lead that has run out and one that has not.
