# A twin without presence never got in

Found by a model that tested the clients and connectors, with `twin-without-presence-never-connects`.

**How it showed.** A second process loaded a playing client's save, with `presence: false`. It was turned away for all of 40 s, and its call never ended.

**Cause.** It may not take over a stream that keeps its player online, and was told `Unavailable`. Twins part only on `Superseded`. All three SDKs did the same.

**Options.** Only the last was built.

| Option | Trouble |
| --- | --- |
| Let it take over, and keep the session's presence | The game is then the one to leave, and the companion keeps the player online |
| Answer `StreamGone` | That says that the stream's requests can run no more, which is false |
| Have the writer answer `Superseded` | Nodes take that for a late copy, and ask again at once |
| Have the node say `Superseded` while the holder is attached | It is not enough if the save holds calls with numbers, which a twin settles before it leaves |

**Fix.** The node says `Superseded`, so that clients of earlier releases move on too. While the holder only lingers it still says `Unavailable`, since
waiting helps. After 16 evictions without a Welcome an SDK gives the stream up, and reports its saved calls as unknown. With the default delays that
takes about 15 s, which outlasts the lease of a node that has died with the holder.

**Cost.** Those calls ended as unknown though the holder had their outcomes, until they [were looked up](dead-holder-costs-a-saved-purchase-its-outcome.md). An HTTP request on such a stream is still 503, but with the words of `Superseded`.

**Tests.** The scenario `09-twin-without-presence`, and the last test in `crates/sessions/tests/all/logins.rs`.
