# Calls stalled on the spare after a lost receipt

Found by seed 8000001420 of the simulator, in the first 1,500 with a spare.

**How it showed.** A player on the spare never got an outcome, though all nodes served.

**Cause.** A node sends the primary only a window of calls past the last receipt. A standby's regular pings make up for a receipt that is lost. The spare reused
the window, but sent no such pings, so one loss closed it until the next election.

**The mend.** The spare answers each of the primary's heartbeats with a ping. `calls_go_on_through_the_spare_after_a_window_of_them_was_lost` holds that.
