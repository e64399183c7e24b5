# A long call on a narrow uplink cost disconnections

**Partly open.** The 16 s below [logged players out](long-call-to-a-paused-node-logs-out.md), and are now 4.5 s. So at 32 kbit/s behind 20 packets or more the bug is back.

Script: `long-call-on-a-narrow-uplink-disconnects`. A model that tested the mends of the clients gave it as a lead.

**How it showed.** At 32 or 64 kbit/s, behind a queue of 10 packets or more, one call of 60 KB cost each SDK several disconnections. It was first thought to cost only time,
but at 32 kbit/s with 10 packets the Rust client had not finished after 70 s.

**Cause.** The client's TCP acknowledgements wait in the queue behind its upload. `ss` on the node's socket showed its timeout of 212 ms run out within a second of the call. Its window
then fell to one packet, and for 3.3 s no acknowledgement came, while the heartbeats piled up unsent. So the client really heard nothing, and gave up
after 1.5 s. Its next attempts timed out or fell silent behind the same queue, and it sent the whole call again.

**Options.** Only the last was built.

| Option | Trouble |
| --- | --- |
| Pace the upload by the node's word of what has come | A new message, in three SDKs |
| Count the socket's progress | A browser cannot, and the kernel takes 60 KB at once |
| Guess the uplink's rate from the handshake | A shaper lets the first packets through at once |
| More patience while any long request is unanswered | A game that goes on calling a dead node would wait longer and longer |
| The same, for the requests that left before the node was last heard | Chosen. The way down is free, so the node's first write after an upload has begun still arrives |

**Fix.** Each SDK adds the time that those requests need at 32 kbit/s, less the second that the usual patience covers, and at most 16 s. Once answers have shown a higher rate on the
connection, it uses that. Each measurement counts a second too many, so that a shaper's burst does not pass for a wide link.

**Result**, with the kernel's shaping. Each cell has the disconnections and the seconds, before and after, from one run each. C# ran on Mono.

| Uplink and queue | Calls | Rust | TypeScript | C# |
| --- | --- | --- | --- | --- |
| 64 kbit/s, 20 packets | 60 KB | 4, 14.7; 0, 8.2 | 7, 22.4; 0, 7.7 | 5, 17.0; 0, 8.0 |
| 32 kbit/s, 10 packets | 60 KB | 49, over 70; 0, 15.8 | 4, 24.5; 0, 15.3 | 4, 25.2; 0, 16.0 |
| 32 kbit/s, 60 packets | 60 KB | 7, 35.1; 0, 18.9 | 6, 16.3; 0, 15.7 | 8, 18.8; 0, 18.1 |
| 64 kbit/s, 20 packets | 40 of 3 KB | 4, 24.2; 0, 16.3 | 4, 23.7; 0, 15.6 | 4, 24.9; 0, 16.0 |

Nor did any SDK disconnect with 3 calls of 60 KB at 32 kbit/s, 4 at 128 kbit/s behind 100 packets, or 250 of 200 bytes at 64 kbit/s.

**Cost.** A node that falls silent while more than 4 KB of calls are on their way is given up as much as 16 s later, until the connection has had as many bytes answered quickly.
One that was silent before they left is given up as before. Each request in flight takes a small entry in a queue.

**Not covered.** Long queries are not counted, nor is other traffic on the same uplink. A link below 32 kbit/s can still cost disconnections.

**Tests.** `uploads.rs` in the Rust client's tests, "a silence is borne for ..." in `narrow.test.ts`, and `ASilenceIsBorneForAsLongAsARequestMayFillTheUplink` in C#.
