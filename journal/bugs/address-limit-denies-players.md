# A failure of the host was told as the game's refusal

Scripts: `address-limit-denies-players`, found by a model that tested the manual's figures, and `old-modules-use-up-addresses`, found by a model that tested the writer.

**How it showed.** Under a limit on addresses of 8 GiB, or of 16 GiB after three releases, players got a final 403: "the game refused the connection: mmap failed".

**Cause.** Each instance of a module reserved over 4 GiB of addresses, and each of the last four modules kept its instances. And whatever ended an entry was blamed on the module.
Memory that the machine would not grow had the same fault: the module saw a failed allocation, and aborted.

**The fix.**
- A failed system call is a failure of its own kind. The call is refused as `Overloaded`, the login is closed as `Unavailable`, and timers and logouts wait. The primary hands over.
- Under a limit on addresses an instance reserves 64 MiB, and the code checks its bounds. A migrate hook that grew to 300 MiB under such a limit gave the right sum.
- A module that is not in use keeps no instance, and nor does one that has only described itself.

Keeping back room for five instances was not tried: it would refuse every limit under 21 GiB. Nor was stopping the node, which one large call could do to each voter in turn.

**Cost.** Only under a limit on addresses. In one run each on a busy machine, an empty call took 253 ns against 203, and `pay` 2,564 against 2,419.
A publish that meets such a failure is still refused as `bad_module`, with words that name the node.

**Tests.** In `crates/cli/tests/all/host_limits.rs`, and failing on bb8e745's program: `players_get_in_after_many_releases_under_a_limit_on_addresses`,
`a_voter_that_is_denied_memory_for_the_module_gives_no_verdict_and_hands_over` and `a_call_whose_memory_the_machine_will_not_grow_is_refused_for_now`.
`what_the_machine_denies_memory_is_refused_for_now_or_runs_later`, in the writer's tests, covers timers and hooks.
