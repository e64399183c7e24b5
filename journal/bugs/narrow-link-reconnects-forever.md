# A client on a thin link never got its rows

Scripts: `narrow-link-reconnects-forever`, from a model that tested the clients, and `long-snapshot-never-loads` and `busy-websocket-taken-for-dead`,
from one that tested the C# SDK.

**How it showed.** At 64 kbit/s, TypeScript had none of 300 rows after 90 s and 34 reconnects. A first snapshot that took over 90 s was closed as
`Silent`. C# gave up a WebSocket that was busy with a long message.

**Cause.** Slowness was taken for silence, wherever an end counted whole messages and not bytes.

| Where | Mend |
| --- | --- |
| A browser's WebSocket shows only whole messages: 32 KiB of a snapshot, or a transaction of any size | TypeScript asks for **slices** in the URL's query, and the node cuts every message to 4 KiB |
| TLS shows only whole records, of 16 KiB | The node's records for clients have 4 KiB. C# [listens below TLS](tls-on-a-thin-link-never-loads.md), as Rust did |
| A proxy may join records again, and an older node sends no slices | In TypeScript, patience with a live node doubles from the second silence in a row, and returns after 10 s of prompt frames |
| Clients of earlier releases ask for no slices | Snapshots, answers and replays come in frames of 8 KiB |
| No SDK sent anything before it was live | All send a heartbeat from the Welcome on. It acknowledges 0, since the node has not yet repeated the outcomes |
| The node counted only whole messages from a client | Part of one counts. So does each frame that it asked for and its socket takes, for the SDKs of earlier releases |
| The check for a dead WebSocket beside datagrams counted whole messages, in C# and TypeScript | Any byte counts in C#, and any slice in TypeScript |

**Options.**

- *Growing patience alone* needs no change to the node, and it is what is left against a node of bb8e745: 60 KB took 14.1 s and three reconnects, against
  7.5 s and none. It cannot help the check for a dead WebSocket. Keeping the longer patience for good would delay every later failover.
- *Smaller frames alone* cannot cut a transaction, which never spans frames.
- *Announcing a long frame's size*, so that the client waits longer, was not built: a link that died just then would be noticed late.
- *8 KiB for live frames too* was my first try. Two tests of the bounds on outboxes failed, since those bounds allow for one more full frame, and it
  would have added writes to the busiest path. It was not needed: a client that gives up in a backlog gets the rest as a replay. One test still failed
  after that, because smaller pieces of its rows were alike and were held once. The node now shares buffers of 32 KiB as before, and cuts the frames from them.

**Result**, through a proxy of 64 kbit/s with TLS. None of these had a reconnect:

| Client | 60 KB of a subscription | The same as a one-off answer | A transaction of 60 KB, then a call of 60 KB |
| --- | --- | --- | --- |
| TypeScript in Node | 7.5 s | 7.9 s | 14.1 s |
| Chromium, with datagrams | 7.4 s | 7.8 s | 14.1 s |
| TypeScript of bb8e745 | 7.5 s | 7.9 s | not run |
| TypeScript of 0.1.0 | 7.5 s | never, since it takes no parts | not run |

The SDK of bb8e745 on its own node had no rows after 45 s. A first snapshot of 980 KB now takes 122 s.

With the kernel's shaping in place of the proxy, and a queue of 20 packets each way, Chromium and Mono had no reconnect. Node had two in the last case, and
finished in 15.7 s. I did not trace those; a full queue there holds a packet for 3.7 s. I feared that TCP's repeats behind such a queue would
trap Rust and C#, whose patience does not grow. But Mono read 300 KB in 41 s without a reconnect, with queues of 5, 20 and 60 packets, so they were left alone.

**Not mended.** A TypeScript client of an earlier release still cannot take one transaction that needs longer than its patience.

**Cost.** A snapshot takes four times as many writes, and TLS adds 22 bytes to each 4 KiB, over HTTP too. TypeScript copies a long message once more. None
of that was timed. After two silences in a row, TypeScript notices a third later.

**Tests.** `narrow_links.rs` in the sessions' and the program's tests, `narrow.test.ts`, `SocketTests.cs`, and a test of heartbeats in each SDK.
