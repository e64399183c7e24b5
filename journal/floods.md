# Floods that stay stated limits

Each admitted way in which a flood reaches other players was read again for a wrong result, a loss or a leak under default settings. None was found. This is from the
manual and the earlier entries, and nothing was run for it.

| Flood | What others get | Why it stays |
| --- | --- | --- |
| 48 accounts use up the guests' streams; new guests shut out new guests | `OverLimit`, which the SDKs retry | Guests are off by default. No stream or outcome is forgotten early, which is what makes the refusal necessary. |
| Guests escape the limits for each identity, and hold a node's connections | waits, or a refused connection | Guests are off by default, and a node cannot tell one person's guests from a crowd. |
| Logins take a third of the writer | slower calls | Each must run the connect hook, or a ban would not hold. |
| Timers are billed to nobody | slower calls | The game's own logic schedules them, and has to bound them. |
| Datagrams | their WebSockets, with the same transactions | The flood arrives before any code of the node can judge it. |
| A new abuser's slow call | a wait of about 50 ms | A call is known to be slow only once it has run. |

All of these cost time or end in a typed refusal, which "Only time is lost" allows. The manual has them under [streams](../docs/internals/writer.md#streams) and
[an abusive player](../docs/guide/security.md#an-abusive-player).
