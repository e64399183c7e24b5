# A saved call was refused after its module was published

Found by a model that tested a studio's releases.

**How it showed.** A client of release 2 was offline during the publish, bought five of an item with a new parameter, and saved. It came back, read the new schema, and was told `UnknownCall`.

**Cause.** The save had fixed the call to the former version, which cannot take that argument.

**Fix.** In every SDK, such a call goes to a later version whose results have the same bytes, or else [to one with its own types](updated-client-reads-a-bonus-of-zero.md).

**Tests.** `a_call_that_was_saved_before_the_schema_came_has_its_whole_result_in_any_process`, and its likes in TypeScript and C#.

**Still open.** A restored call with both a new argument and a new field in its result is still refused, as a model that tested the fix found.
Moving such calls was built and undone, since it let a shipped twin buy twice. `tests/known-issues/studio/restored-purchase-is-refused-after-its-publish` is expected to fail.
