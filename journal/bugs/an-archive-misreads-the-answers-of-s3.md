# An archive misreads the answers of S3

**Found by** a model that read other projects' bug reports, and tried them on a stand-in for S3.

**How it showed.** A gateway's 404, a deleted manifest, one 409 at the start or a slow listing each ended the command, mostly with the claim that a rival had taken over. An unanswered write stalled it in silence for five minutes. On a store that refuses quoted entity tags it never started. With 404 for its deletions, `--erase-past` succeeded and left the data.

**Cause.** The S3 library's errors became `io::ErrorKind`s, from which three places guessed what had happened. The start had no retries, and tried only once to take over.

**Fix.** A store says absent, damaged or conflict only on proof, and one loop repeats all else, from the start on. The start tests conditional writes, and an erasure ends with a listing. A request waits 20 s and the time of its upload for an answer. [The design](../archive-store.md) has the options.

**Cost.** Seven more requests at each start. A mistyped endpoint now gives warnings, and ends `--once` only after a minute.

**Tests.** `crates/backup/src/archive/tests/faults.rs`, and `crates/cli/tests/all/archives_in_s3.rs`.
