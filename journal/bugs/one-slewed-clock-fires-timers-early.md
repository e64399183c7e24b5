# One clock that was being corrected fired timers early

**Found by** a model that tested the core.

**How it showed.** A standby's clock was an hour behind, and was corrected by slewing at a twelfth, which is chrony's top rate by default. Its own world time gained 1.6%
on two right clocks. When it took over, world time leapt ahead and an auction closed early.

**Cause.** Linux slews the monotonic clock along with the wall clock. World time that is ahead of two clocks ran only a sixteenth slow, on that same monotonic clock, which
does not make up for a twelfth.

| Option | Outcome |
| --- | --- |
| Use the raw monotonic clock | Reasoned only. It does not count a suspend, which a node must. |
| Set a standby's time back at once, since nobody sees it | Reasoned only. A primary with such a clock would still gain. |
| Run an eighth slow | Chosen. It outweighs the tenth by which the kernel lets a daemon change its tick. |

**Cost.** After two clocks have been set back, game logic sees time pass 12.5% slow in place of 6.25%, for half as long.

**Test.** `it_stays_with_two_clocks_while_its_own_is_slewed_as_fast_as_linux_can`, in the engine's `world_clock.rs`. One expected time in
`it_neither_goes_back_nor_stops_when_two_clocks_jump_back` follows the new rate.
