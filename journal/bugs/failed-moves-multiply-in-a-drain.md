# Failed moves multiplied in a drain

**Seen.** A rolling restart of an overloaded peak disconnected 10,361 healthy clients.

**Cause.** Attempts timed out and were repeated, while the drain went on asking further clients. That multiplied the handshakes, and each client was closed after 5 s.

**Mend.** While a drain has time, repeated attempts count towards its pace. The test is `a_drain_with_time_keeps_its_pace_and_its_clients_while_all_attempts_fail`.
