# The check passed a node that could not start

Found by a model that tested the operator's tools. It is the same kind as [a broken authority](check-passes-broken-authority.md), and release bb8e745 has it too.

**How it showed.** With one port for `clients.listen` and `peers.listen`, `node --check` called the file valid, and a rolling restart ended that voter for good. So did a log file that belonged to root, as one start with `sudo` leaves it.

**Cause.** The check bound each address alone, and excused a port that the running node holds. It asked for rights to the data directory, but not to its files.

**Fix.** The check compares the two addresses, and opens each of the log's files as the start does. Holding both sockets at once was the first idea, and cannot work while the running node has the port.

The first mend took every name that begins like one of those. A model that tested it had a folder `log-…` refuse a node that would start, so the check now reads names with the log's own function.

Models that tested later found three more files that passed.

| Fault | Mend |
| --- | --- |
| A wrong `clients.xdp` | It had been left, on the wrong guess that the running node's queues could not be tried. The kernel judges the privilege, the device and the queue's number before it answers "busy", so the check opens each queue and excuses that answer. It must excuse a want of locked memory too, which the running node may hold. |
| A log file that is a link to nothing | "Not found" was excused, since a running node prunes its files. A link that is still there is not. |
| An expired certificate, which a rolling restart then gave to a working node | rustls judges each certificate's dates against an empty set of roots, which spares a second parser. The start only logs the error: refusing there would keep a crashed voter from coming back. |

**Tests.** Those named `a_check_...` in `crates/cli/tests/all/proxies.rs` and `server/net/src/xdp.rs`.
