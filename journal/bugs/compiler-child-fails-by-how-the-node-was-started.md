# A voter could not compile, for how it had been started

A model that tested the latest fixes found it. Voters that inherited an ignored SIGCHLD (3 runs of 3), or were started through
`ld.so` (2 of 2), could compile no module, so every call failed. `node --check` passed. It came with the
[compiler's own process](module-that-cannot-be-compiled-kills-voters.md).

With SIGCHLD ignored the kernel reaps a child itself, and `wait` fails. Under the loader, `/proc/self/exe` is the loader.

The program now resets SIGCHLD first of all, which also covers the check before a restart and the commands that run cargo. `Program` finds
a loader and its options in `/proc/self/cmdline`, which still has the words that the loader hides, and runs both the compiler and
the node's successor through it. The compiler gets a descriptor that was opened at the start. The path would have been simpler, but
after an upgrade it names another release, whose machine code this one must not load. `node --check` now runs a voter's compiler once.

Falling back to compiling in the node was not tried: it would bring back the deaths that the child prevents.

The check takes one more short process. `voters_compile_and_restart_however_they_were_started` shows both starts.
