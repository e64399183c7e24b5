# A listener dropped a burst of purchases

Found by a model that tested the mends of the SDKs.

**How it showed.** A game with a logging listener made 300 labelled purchases, acknowledged between two blocking requests, and crashed. Only 45 were reported.

**Cause.** [An earlier fix](listener-takes-a-purchase-out-of-saves.md) kept an exception. When a stream was full, the last acknowledgement also counted for outcomes that only a listener had heard.

**Fix.** The exception no longer covers a call that any save has held. I first deleted it, and a model that tested the mends showed a service that never saves stall at its 257th call.

**Cost.** A program may poll once, record in its listener, save and acknowledge elsewhere, and never poll again. Its calls now wait after 256 saved ones, until it polls or its listener acknowledges.
No rule serves both it and a game whose listener only logs. Up to the 257th call they may ask exactly the same of the SDK. The world then has to let an outcome go or hold the call, and only the game polls and crashes afterwards.
So the program has to say which it is. A listener that records outcomes now calls `take_outcome`, as `a_program_whose_listener_takes_outcomes_need_not_poll_again` shows.
Requiring that of every listener would delete the guess about polls. It was not done, because programs that follow the manual of 0.3.0 would compile and then stall.

**A false lead.** The finder saw the script run for over 40 s without its listener, and suspected that a blocking `subscribe` hangs behind 300 calls. That variant passes in 25 s, its builds included.

**The other SDKs**, by reading. TypeScript and C# release a labelled outcome only in `acknowledge`, once it is taken. C has no listener.

**Test.** `each_purchase_of_a_burst_is_recorded_or_can_be_asked_for_after_a_crash_at_any_step` failed before the fix.
