# The C# client froze, spun or dropped its connection

Scripts: `poll-waits-for-stalled-uplink`, `closed-udp-port-burns-a-core` and `busy-thread-pool-cuts-tls`, from a model that tested the C# SDK.
Each came from a call that does not do what its name suggests on one of the runtimes.

| How it showed | Cause | Fix | Now |
| --- | --- | --- | --- |
| On Mono, one `Poll` took up to 3.1 s while the uplink stalled | Mono's `Socket.Send` loops on `WouldBlock`, and the game's thread called it | A datagram is dropped unless the socket says that it has room | 15 ms at most |
| On .NET, an idle client used 12 s of CPU in 26 s if its UDP port was closed | With an error pending, the socket's `Poll` returns false at once, and the read that would clear it was skipped | The read is always made | 0.4 s |
| On Mono with TLS, the game's own tasks disconnected it | Mono's `SslStream` runs blocking calls on the shared pool of threads | The link makes asynchronous calls, and the stream below finishes them on the link's own thread | No disconnection |

The timer that repeats datagrams and closes the sockets was on that pool too, in both runtimes. It is now a fourth thread.

**Options.** A thread that sends the datagrams would also have freed the game, but it adds a wake-up to each call, and a queue of stale datagrams. The
thread that reads them could have kept the time, but it waits in the socket's `Poll`, and the game's thread cannot wake it for an earlier time. Neither was built.

**The other SDKs**, by reading. Rust's UDP socket never blocks and is not connected, and its TLS runs on the caller's thread. A browser queues datagrams
without waiting, and drops them after 200 ms.

**Cost.** One more system call for each datagram, and one more thread for each connection.

**Tests.** `SocketTests.cs`. Without the fixes, the one for a full socket fails only on Mono, and the one for a closed port only on .NET. The load over TLS
first connects with the pool full.

A model that tested these mends found the test for a full socket weaker than the script, since it fills a TCP socket and never calls `Poll`. So
`poll_does_not_wait_for_a_stalled_uplink` now plays the script's game, with its stall and its limit of 500 ms, in a network of its own. The longest `Poll` takes 5 ms on Mono
and 7 ms on .NET, and 1,965 ms on Mono without the fix. It times only the frames from the stall on, so that a slow start on a busy machine does not count. [It has since stopped timing them](sdk-tests-depend-on-the-clock.md).
