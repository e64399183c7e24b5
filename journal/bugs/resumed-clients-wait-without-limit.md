# A pool's clients wait without limit to read again

**Mended.** A model that tested `Pool::set_reading` found it by reading.

**How it shows.** Clients that resumed reading together did so one in each poll, or one in 20 ms if the pool was busy. So the last of 1,000 would wait 17 s at 60 polls a second, while its node's outbox grew.
Asking again put a client at the back, and each call searched all who waited.

**Mend.** They still take turns, but each goes after a second at the latest, and keeps its place.

**Test.** `no_client_waits_over_a_second_to_read_again`.
