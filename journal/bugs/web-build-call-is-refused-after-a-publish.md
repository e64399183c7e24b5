# A web build's call was refused just after its module was published

Found by a model that tested the SDKs' mends.

**How it showed.** A newer C# client on a polled socket was not polled while 300 rows changed and its module was published. Its next call needed a widened parameter, and was refused as `UnknownCall`.

**Cause.** Since [the decoder keeps to the budget](web-build-poll-ignores-budget.md), the new schema waited undecoded behind the rows, and the call went by the old one.
TypeScript with `frameBudgetMs` had the same fault. So had Rust's `flush`, `poll` and `poll_within`, and with them C and Bevy.

**Fix.** A world keeps former signatures, so only a call that does not fit the known schema can gain from a newer one. For such a call, C# decodes all that has come. TypeScript holds it until the frames
that had come are applied. Rust holds it until a poll has read its socket to the end, or has tried for a second. Doing that for every call was not built: a game that moves in every frame would lose its budget or its pace.

**Cost.** A call that is refused anyway, and those behind it, wait that long. Rust looks each call up in the schema once more. That was not timed.

**Tests.** `APolledLinkDecodesPastItsBudgetOnlyForACallThatItsSchemaLacks`, `a_call_that_the_schema_lacks_is_not_sent_ahead_of_the_frames_that_have_come`, and its like in TypeScript.
