# An ended stream took requests again

Scripts: `ended-stream-runs-after-upgrade`, found by a model that tested the latest mends, and `import-is-told-to-reuse-an-erased-id`, by one that tested the
clients. The first model also read the tests that [the earlier mend](cancelled-over-http-still-runs.md) had changed, and found two of them weaker, and a copy of the second script too.

**How it showed.** The last release answered a cancellation with `gone`, "will not run now". After the upgrade a call under that ID committed.

**Cause.** The earlier mend deleted the end of a stream, since only one handler had honoured it. That lost three things. Ends that were already stored meant nothing.
A worker that was ahead of a restored world got `out_of_order` and no outcome, where its manual had promised `stream_gone`, and its erased IDs stayed open to other requests. And
`out_of_order` lost `next_request_id` even where that was safe.

**Fix.** The writer gives no session to a stream whose last outcome has the end's mark. That is one check for calls, edits, batches and SDKs. It also answers the earlier
objection that an acknowledgement erases the mark: without a session nobody can send one. HTTP finds the earlier outcomes by a look-up.

The other half is when to end a stream. All but the last were only reasoned about.

| Option | Verdict |
| --- | --- |
| Honour stored ends, and make no new ones | It passes the first script. Workers of the last release still get an answer that they do not know. |
| End at every skip | A worker's slip in a healthy world costs its stream, and a back end's cancellation costs a game its calls. |
| By the terms that the node has followed, as the last release did | An edge that was cut off follows straight into the new history. That was `edge-hands-out-erased-id`. |
| By the world's own terms | Chosen. All nodes agree, and it needs no new state. |

A term that may follow an erased history skips a number of stream IDs that its own number fixes, and a hand-over skips none. So a smaller gap between two terms proves that nothing was
erased there. If all gaps since the stream are such, the next ID is named.

A failover looks like a rollback, though, and a test of the last release skips an ID after one and expects `out_of_order`. A stream that has committed since the break is
therefore not ended. Its next ID is not named either, since the worker may have repeated only some of its erased calls. A game's stream is spared in the same way: an end would make
its kept outcomes unknown, and an SDK notices an erased history by itself. Marks tell whose a stream is. One with no outcomes could be either's, so there a call ends it and a cancellation does not.

**Cost.** In those two cases `out_of_order` has no `next_request_id`, which the last release always gave. A skip that is a stream's first request after a failover now ends it on every
node. Opening a session reads the stream's last outcome, and `stream_gone` costs a look-up. No format or message changed. Under a primary of the last release, an SDK can still resume an ended stream.

**Tests.** `a_stream_that_went_back_gives_no_erased_id_to_another_call` and `a_worker_that_is_ahead_of_a_restored_world_loses_its_stream` are again as the last release had them.
New are `a_stream_that_was_ended_gets_no_session_from_any_primary`, `any_request_ends_a_stream_that_may_have_gone_back_and_none_runs_on_it` and
`a_skipped_id_ends_no_games_stream_and_names_no_id_that_may_be_erased`. The last holds what the earlier mend had gained, so it passes without this one.

**Looked at again for 0.5.0.** A worker that skips an ID just after a failover still loses its stream, and the reference now names failovers. Sparing it needs proof that the new term erased nothing.
A new primary cannot give that after a cold start, since the disks may be old, and trusting it could run an erased ID again. An election among voters that have all run since the last term could prove it,
but the votes would have to say so, and a mistake there would run a purchase twice. The bug takes a worker's own mistake, and costs it a new stream, so that was not built.
