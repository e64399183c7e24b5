# Records of clients under faults, before the release of 0.5.0

A model that wrote none of the product recorded what clients sent and got while nodes failed, and checked each record against the promises. It used commit 94d63680, on one machine that other work kept at a load of 70 to 135.

| Records | Size | Result |
| --- | --- | --- |
| Nine with Rust, TypeScript and C# clients | 1.08 million commits, 73 faults, and 9.3 million transactions at clients | No lost or repeated call, wrong cache or wrong answer |
| Four with HTTP callers only | 184 faults and 50,000 confirmed calls | The same, but one archive took a needless gap beside a silent voter, which has been mended since |

They were the first to cover logic in TypeScript, TLS, an archive in MinIO behind failing requests, and nodes of the real 0.4.0 beside new ones, going back and forth.

**Six of the nine printed a failure.** Three had errors of the rig. The others showed a backup's gap after a promotion, an archive that stored nothing when it was stopped during its start, calls that waited up to 24 s, and one that expired 246 ms early.
The last two could not be told apart from the machine's load. Three further runs could not be judged. The lighter checker was never tried on a spoiled record.

**Checksums.** One [large run](large-runs.md) of 0.4.0 had shown three checksums at one offset. Here the primary lost its power five times under a full writer. All seven nodes then agreed at rest, and with replays of both the backup and the archive.
That supports the harmless explanation, but does not settle the case of 60 nodes.

**Not checked:** speed, the timing of hidden rows, browsers, C, Bevy, and an archive's retention. Another model compared about 80 random worlds of four SDKs across 1,000 publishes and rollbacks, and found no wrong argument, result, row or cache.
