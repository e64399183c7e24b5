# An ID that "will not run" ran

Scripts: `cancelled-over-http-still-runs` and `import-runs-on-ended-stream`, found by a model that tested the clients, and `edge-hands-out-erased-id`, by one
that tested the operator's tools. A later model that tested the clients and connectors found `import-is-told-to-reuse-an-erased-id` in the last release: there the
handler of imports named the erased ID.

**How it showed.** After a hand-over, cancelling the second of a game's two saved calls gave `gone`. The game then ran it, and its first call, which nobody
had cancelled, ended as cancelled. An import ran under such an ID too. And an edge that had been cut off during a rollback told a worker to use an erased ID again.

**Cause.** A skipped ID "ended" its stream, by a cancellation of the next ID with a special mark. Only the handler of HTTP calls knew that mark. Whether to end
a stream was guessed from the terms that the node had followed, and a node that lagged had not seen all of them.

| Option, the first two only reasoned about | Verdict |
| --- | --- |
| Teach the writer the mark | It still cancels an innocent call, and an acknowledgement erases the mark. |
| Cancel every ID up to the one named | It cancels calls that nobody gave up, and any number of them. |
| Delete the mechanism | Chosen. It existed only because `out_of_order` named the next ID. |

A skipped ID then always got `out_of_order`, which has no outcome and named no other ID. So nothing was claimed that the writer did not enforce. Calls,
cancellations, edits and batches pass through one function for this, in `http/requests.rs`.

**Cost.** `out_of_order` lost `next_request_id`. A worker that was ahead of a restored world got it in place of `stream_gone`. A stream that the last release
had ended took requests again, if it outlived the upgrade.

That last script passes only on the code `stream_gone`, so it still failed, and its control too. A copy also accepted an `out_of_order` that named no erased ID and ran
nothing. It passed, and failed against the last release. Answering `stream_gone` without ending the stream was considered, but that code has meant "will not run".

Those costs proved too high, and the end of a stream [came back](ended-stream-runs-after-upgrade.md), enforced by the writer.

**Tests.** `cancelling_a_skipped_id_says_nothing_final_and_cancels_no_other`, which fails against the last release.
