# What we assume of libraries and the kernel

## The problem

The engine uses several libraries below their usual interfaces: raft-rs without `RawNode`, tungstenite for frame headers
alone, rustls without a stream. Our tests share our assumptions, so they cannot show a wrong one. We read our code beside
each library's source, at the versions in `Cargo.lock`. The RFCs and Linux's behaviour were not to hand; what is said of
them is from memory, or from the libraries' own checks.

## Mismatches

Each has a test that failed first, except the last.

| Where | We assumed | In fact | Now |
| --- | --- | --- | --- |
| Linux, `fdatasync` | After a failed sync, a restart reads what the disk holds | The pages stay cached and count as written. A restarted voter confirmed them, and the next power cut took them and all that followed | Start-up drops the last two segments from the cache. Shown on the disk in memory only, not on a failing device |
| raft-rs, `step` | A refused pre-vote means a shorter log | It also refuses one for a term that has begun. The voter then stood at once, and deposed the primary that it had just elected | It hurries only for a later term, and not after voting |
| tungstenite, `FrameHeader::parse` | The client's frames were checked like the node's | It checks only the opcode. The client's own decoder took a stray continuation, a message inside another, and long or split control frames, and ignored `Upgrade` | One decoder for both ends, in `crates/websocket` |
| rustls, `read_tls` | It returns 0 once the peer has closed | Only if there is more input. The client waited for TCP to close too | It asks `peer_has_closed` |
| jsonwebtoken, `from_jwk` | A published key is a signing key, with a name of its own | It ignores `use`, `key_ops` and `alg`; names may be missing or shared | `KeySet` filters, and tries each key that fits |
| ring, RSA | It takes a modulus as published | It refuses a leading zero | The zero is dropped |
| Linux, `rename` | A node's file is replaced in one step | Not across a power cut, unless it is synced first | File and directory are synced |

Dropping every segment from the cache was only reasoned about: it would slow each restart, and only the one being
written can hold a failed write.

## What held

| Library | Checked |
| --- | --- |
| raft 0.7.0 | `become_leader` asserts that the whole log is persisted, which holds because requests for votes wait for the disk. `persisted` falls on a conflict, as our index does. Commit groups survive `reset`, and give the lower of the primary's index and the quorum's. `hup` reads nothing while `applied` equals `committed`. `Storage` may return fewer entries, or "temporarily unavailable". A pruned index has term 0 and is never sent. The lease needs `leader_id`. `MsgTimeoutNow` skips the pre-vote. Snapshots, changes of members, proposals and reads are unreachable. A wiped standby needs no reset of `matched`, since the restart rule refills it first |
| wasmtime 48.0.12 | The epoch cannot be dodged; a bulk copy is checked only at its start, and is bounded by the 64 MiB. An error from the limiter or the epoch's callback traps, and the store is then dropped. Shared memories would bypass the limiter, but `threads` and `gc` are not built. 512 KiB of stack fits a 2 MiB thread, and imports never call back. NaNs and relaxed SIMD may differ between machines, which is harmless because the log holds rows |
| rustls 0.23.49, tokio-rustls 0.26.6 | The buffer limit that we lift is for sending only, and we drain plaintext after each read, as the other limit demands. AES-GCM keys are renewed after 2^23 or 2^24 records, and the answer leaves with the next write; tests now cover both ends. The client writes after every read. What is buffered at the hand-over to a `Wire` is read without an event |
| tungstenite 0.30.0 | An incomplete header consumes nothing; the length is checked before use; the server's handshake checks method, headers, version and key |
| mio 1.2.6 | It promises a new event only after `WouldBlock`. We rely on epoll, where a short read or write will do too, except at the end of the stream, which both ends remember. An old event for a reused token costs an idle read |
| jsonwebtoken 12.0.0 | `exp` and `aud` of a wrong type count as missing; unknown critical headers and `none` are refused; the key's family is checked by our provider |
| Files | New names, renames and removals sync their directory. Only a write is repeated after a full disk, never the log's sync |

## Known, and left

- raft-rs fixed, after 0.7.0, a late rejection that sets `next_idx` below `matched` (its commit 2fbeee5). It needs messages
  out of order, and [costs only time](what-voters-cannot-tell.md#two-that-were-no-loss).
- A node closes with status 1000 whatever the cause, which travels in the message before. The Rust client resets the
  connection without a close frame, and draws its masks from a fast generator.
- A token may name other audiences beside ours, as an access token does, and `azp` is not checked.
- Compiling a module has no limit of time or memory. Only an administrator can ask for it.
