# The C# client freezes, spins or drops its connection

**Open.** Scripts: `poll-waits-for-stalled-uplink`, `closed-udp-port-burns-a-core` and `busy-thread-pool-cuts-tls`, from a model that tested the C# SDK.

| How it shows | Cause, in `Net/SocketLink.cs` |
| --- | --- |
| On Mono, one `Poll` takes up to 3.1 s while the uplink stalls | Mono's `Socket.Send` loops on `WouldBlock`, and it is called on the game's thread |
| An idle client uses 12 s of CPU in 26 s if its UDP port is closed | With an error pending, the socket's `Poll` returns at once, and the read that would clear it is skipped |
| On Mono with TLS, the game's own tasks disconnect it | Mono's `SslStream` reads and writes on the shared pool of threads |

**Tried.** Nothing yet.
