# With TLS, the C# client never got its rows on a thin link

Script: `tls-on-a-thin-link-never-loads`. Found by a model that tested the C# SDK.

**How it showed.** At 64 kbit/s a subscription of 60 KB had no rows after 40 s, and 24 disconnections, though bytes came every 175 ms.

**Cause.** The SDK heard from a node only when `SslStream` returned, which takes a whole record of up to 16 KiB.

**It was hidden for a while.** The script began to pass with no change to the SDK. The node's new way of writing [shared frames](one-commit-kills-all-voters.md)
encrypts 8 KiB at a time, which takes 1 s on that link. Any other long frame, or a proxy's TLS, would still have made whole records.

**Fix.** `SocketStream` lies below TLS, and reports every read. The script now passes on nodes of bb8e745 too, in 8 s on .NET and on Mono. The node
also [keeps its records short](narrow-link-reconnects-forever.md), for browsers and for the SDK's earlier release.

**Cost.** One more lock for each read.

**Test.** `CheckThatPartOfATlsRecordIsASignOfLife`, before the load over TLS. As a unit test it hung where Mono runs without its JIT, since Mono's own TLS
cannot start there.
