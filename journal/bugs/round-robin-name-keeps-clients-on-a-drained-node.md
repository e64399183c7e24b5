# A round-robin name kept clients on a drained node

Found by a model that tested the clients, with `round-robin-name-keeps-clients-on-a-drained-node`.

**How it showed.** A name had two addresses, and its server turned the list at each query. All 15 to 17 attempts of the C# and Node clients went to the drained node.

**Cause.** Each attempt looked the name up and started one position further on, so the two turns cancelled out.

**Options.** Sorting the addresses would send every client to the lowest first, and undo the spreading that such a name is for.

**Fix.** C# keeps the order of the first answer. Node starts at the address that has not been first for longest.

**In Rust**, which keeps its own list, the same model saw by reading that a client which is turned away never leaves its address's family. That was to keep
`localhost` from hiding the node's reason behind a refused connection to `::1`. It now passes over an address of the other family only once that has failed,
until the next look-up. So about one attempt in 30 s may end with that address's error.

**Tests.** `AttemptsGoRoundANamesAddressesThoughItsServerTurnsThem`, the second test in `dialer.test.ts`, whose answers now change their order, and
`a_client_that_is_turned_away_goes_round_the_addresses_but_for_a_dead_one_of_the_other_family`. A scenario cannot give a name several addresses.

The first C# version used LINQ, and with its tests it used up the 512 interface trampolines that Mono has without its JIT. It is now plain loops, and the unit tests pass with 490.
