# The check passed a node that could not start

Found by a model that tested the operator's tools. It is the same kind as [a broken authority](check-passes-broken-authority.md), and release bb8e745 has it too.

**How it showed.** With one port for `clients.listen` and `peers.listen`, `node --check` called the file valid, and a rolling restart ended that voter for good. So did a log file that belonged to root, as one start with `sudo` leaves it.

**Cause.** The check bound each address alone, and excused a port that the running node holds. It asked for rights to the data directory, but not to its files.

**Fix.** The check compares the two addresses, and opens each of the log's files as the start does. Holding both sockets at once was the first idea, and cannot work while the running node has the port.

The first mend took every name that begins like one of those. A model that tested it had a folder `log-…` refuse a node that would start, so the check now reads names with the log's own function.

**Left.** By reading, a wrong `clients.xdp` still passes. Its queues are the running node's, so the check cannot open them.

**Test.** `a_check_finds_one_port_for_two_uses_and_a_file_that_cannot_be_opened`, in `crates/cli/tests/all/proxies.rs`.
