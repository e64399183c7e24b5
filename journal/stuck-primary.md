# A primary that lives but runs nothing

**Problem.** Heartbeats come from the replica's thread, so that load causes no election. The price showed when a test
stopped one thread of a real primary with `ptrace`, first the writer and then committed state. `/ready` failed, but after
60 s there was still no other primary. A primary that could not compile its module was worse, by reading: every call
failed, and `/ready` would have answered 200, since its probe runs no logic.

| Option | Result |
| --- | --- |
| Leave it to `/health` and a service manager | What we had. systemd does not ask `/health`, and one that did would also kill a long migration. |
| End the process after a silence | Only reasoned about. A false alarm restarts a voter, which then needs both of the others. |
| Let the writer's progress gate heartbeats | Only reasoned about. A migration would cause an election, and then run again on the next primary. |
| Hand over after 10 s of silence, unless a module is staged | Chosen. Both tests pass, and the woken thread does no harm. A false alarm loses nothing. |

The 10 s is a guess, far above any turn but a migration's. A writer that hangs inside a publish is still not noticed.
