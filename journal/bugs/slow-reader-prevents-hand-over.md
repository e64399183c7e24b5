# One full socket kept a primary from handing over

Script: `slow-reader-prevents-hand-over`, found by a model that tested the cluster under stress.

**How it showed.** With one player who did not read, SIGTERM ended the primary after 20 s, without a hand-over.

**Cause.** A closed socket lingers for 30 s so that its client can read why. It still counted as a client, and the hand-over waited for the last client.

**Fix.** A socket that is full when it is closed no longer counts. It lingers as before. The script's primary hands over and ends in 0.2 s. A stopping node also hands over after 13 s whoever is
left; no test reaches that.

**Cost.** Such a client does not get the reason if the process ends first.

**Test.** `a_drain_does_not_wait_for_a_client_whose_socket_is_full`.
