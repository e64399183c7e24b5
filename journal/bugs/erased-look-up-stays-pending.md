# A look-up of an erased request stayed pending

Admitted by the models that built rollbacks, and listed by a model that read the journal for open bugs.

**How it showed.** After all disks went back, a look-up of a request of the erased history could say `pending` for good.

**Cause.** An erased term may have skipped more stream IDs than the one that took its place. A node took every ID above its own for one that it had yet to hear of.

**Fix.** The first such look-up still says `pending`, and makes the node send `Input::Barrier`. Once its receipt has committed and the stream is still missing, the answer is `gone`.
The receipt is a refused `Open`, so the log has no new kind of record. Holding the first answer until then was not built, since a look-up would hang while there is no primary.

**Cost.** One small record for such a look-up. A node has one on its way at a time.

**Left as it is.** A save on a stream of 0.1.0 [can still meet an erased mark](saved-call-takes-anothers-outcome-after-a-rollback.md), and an empty world can issue an ID that an earlier release gave out.

**Test.** `a_look_up_finds_that_an_erased_historys_stream_is_gone`, which was expected to fail.
