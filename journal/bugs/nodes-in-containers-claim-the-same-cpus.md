# Nodes in containers claim the same CPUs

Nodes [no longer place their threads](../runner-layout.md#placement-is-removed).

A model that tested [thread placement](../runner-layout.md) found this by reading. A claim is an abstract socket's name, and those belong to a network namespace.
So nodes in containers on one machine see none of each other's claims. Each put its busy session threads on the first CPUs. They all waited, left, and five seconds
later went to the next CPUs together.

To show it, each of three nodes was given names of its own, with 40,000 players on an idle 32-core EPYC. These are single runs of 10 s.

| p99 (ms) | Overall | The two worst seconds |
| --- | --- | --- |
| Nodes that see each other's claims | 31.4 | 41, 33 |
| Nodes that do not | 58.6 | 118, 113 |
| Mended, and they do not | 33.3 | 42, 42 |
| Mended, and they do | 31.6 | 144, 36 |

The second of 144 ms was not traced. Two runs of `peak.toml` with the mend had 30.1 ms in their steady phase.

A thread now claims the CPU on which the kernel has put it, since the kernel sees every busy thread. It tries another only if that one cannot be claimed, and never
again once it has had to share a CPU. The test is `a_session_thread_is_not_moved_onto_one_whose_claim_it_cannot_see`.
