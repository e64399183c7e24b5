# Kept failures stopped all requests to their host

Script: `kept-failures-stop-all-requests`. Found by a model that tested outgoing HTTP and sign-in.

**How it showed.** 64 answers had once panicked. When another table later brought the world to 7/8, nothing more was sent to that host.

**Cause.** Near the limit each stored answer took one of the host's 64 places, and those of kept failures never leave.

**Fix.** Answers take places by their size, one for each 256 KiB, so the bound in bytes is as before. Only what has come since the world became short counts, until it is quite full.
Leaving failures out of the count would let large answers whose calls panic pile up without end.

**Cost.** Near the limit, the primary passes over a host's stored answers once a second. After 16 MiB of answers that cannot commit, a host still waits for room.

**Tests.** `failures_from_before_the_world_was_nearly_full_hold_up_no_request`.
