# With TLS, the C# client never got its rows on a thin link

Script: `tls-on-a-thin-link-never-loads`. Found by a model that tested the C# SDK.

**How it showed.** At 64 kbit/s a subscription of 60 KB had no rows after 40 s, and 24 disconnections, though bytes came every 175 ms.

**Cause.** The SDK hears from a node only when `SslStream` returns, which takes a whole record of up to 16 KiB.

**Not mended, though the script passes.** With the same SDK it fails on bb8e745's nodes, and has passed 4 of 4 times on today's. Nobody changed that code.
My guess, not checked, is that the node's new way of writing [shared frames](one-commit-kills-all-voters.md) makes smaller records. A larger record or a
thinner link should bring it back. The mend is still to count any byte below TLS as life, and belongs with the other thin links in the README's known issues.
