# An updated client read a bonus of zero

Found by a model that tested a studio's releases.

**How it showed.** Release 2 added `gems` to a call's result, and its client was playing when the module was published. The next call gave 50 gems, and its result said 0.

**Cause.** The call went under its former id, so the world cut the field off, and the SDK filled in the default. Either the new schema had come and was unread, or a save had fixed the id.
[An earlier fix](web-build-call-is-refused-after-a-publish.md) wrongly held that only a call whose arguments do not fit can gain from a newer schema.

**First fix,** in every SDK. A call whose version lacks a field of the result now also waits for the frames that have come. A call that is fixed to such a version goes to a later one, if that answers in the call's own types.
Its save cannot be rewritten, so the request has one bit of its mark flipped. The world keeps the mark with the outcome, and so any process knows which types to read. Trying both types on the bytes was rejected, since both may fit.

A model that tested the first version of this found three faults. It moved restored calls too, so a twin of a7d56ffb took a committed call for one that had not run. It moved calls to a version with a grown enum, which
their own types could not read. And it tried only the current version.

**Cost.** While a client is ahead of the world in a call's result, `flush` leaves that call for the next poll, and with `frameBudgetMs` it waits for the backlog.

**What that left.** A call that was sent before the new schema arrived, and ran after the publish, still got the default. So did one that was saved by then, and was sent after a restart. If its arguments needed the new version too, it was refused as unknown.

**Second fix.** [Such a call now floats, and the node names the version that answered](../call-versions-and-clock-readings.md). No SDK flips a mark any more.

**Tests.** `later_versions.rs`, `a_call_whose_result_lacks_a_field_is_not_sent_ahead_of_the_frames_that_have_come`, `later-versions.test.ts` and `LaterVersionTests.cs`.
