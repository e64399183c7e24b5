# A drain fed its own overload

**How it showed.** An overloaded rolling restart at the peak disconnected 10,400 clients.

**Cause.** Only a client's first attempt kept to the drain's pace. Failed ones were repeated every 250 to 500 ms, each with a handshake, and the client was closed after 5 s.

**Fix.** For a drain's first minute, every attempt counts towards the pace, and the clients take turns. A stop still hurries.

**Cost.** A crowd that cannot move now holds a drain up for that minute. One overloaded restart of 10,000 players took 50 s before the fix, and was not repeated after it.

**Test.** `a_drain_with_time_keeps_its_pace_and_its_clients_while_all_attempts_fail`.
