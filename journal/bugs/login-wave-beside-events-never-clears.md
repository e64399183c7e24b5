# A wave of logins beside busy events never cleared

**Found by** a model that tested the system under stress at a7d56ffb.

**How it showed.** A tick emitted 2,000 events 50 times a second. Of 3,000 players who each watched one zone, under half were in after 45 s.

**Cause.** Before its snapshot, each client followed every tick since its login, whole and alone. So each cost more than the last. The deadline of 5 s passed them over.

**Fix.** The search for a client's commits already went through chains by key, which all clients share. It now keeps the positions of the changes that it finds, and the live code is shown only those.
If a view moves, the new topics' changes are added. A commit that changes what a rule shows is still followed whole, since a written row that is hidden on both sides could be taken for an unwritten one.
A query without an equality must still pass every event. So those who are past their deadline share one second of work, and their snapshots are marked if that is too little.

One replay for all who wait would need them at one offset, which logins are not. The script's players are now in after 1.9 s, on a debug build.

**Test.** `the_events_of_ticks_cost_what_the_client_gets_of_them` and the test after it, in `engine/views`.
