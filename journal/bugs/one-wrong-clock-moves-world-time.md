# One wrong clock moved world time

**Found by** a model that recorded clients under faults.

**How it showed.** With the primary's clock two hours ahead and short pauses of a standby, world time was up to 249 ms ahead of both right clocks. Calls
then ran up to 193 ms past their expiry.

**Cause.** A peer's clock lies in a range as wide as its answer was slow. A voter took the point of that range that was nearest to its own clock, up to 250 ms in. So a clock
that was far ahead chose the far end.

**Fix.** A voter takes its own clock for a peer's only if it is ahead of the reading by no more than the quickest of the last eight round trips. Otherwise it takes the reading.

**What is left.** A clock that is ahead by less than a round trip to the nearest voter cannot be told from a right one. Always taking the reading would end that too,
but would make every timer late by the voters' distance.

**Test.** `slow_answers_let_no_clock_that_is_ahead_move_the_time`, with random errors and delays.
