# A field added to a struct stopped old clients

Script: `old-client-nested-field`. It had been reported earlier, and was still open.

**How it showed.** migrations.md lets a struct gain an `Option` field with no code, and says that clients built before an addition keep playing. A client
with the old bindings stopped as incompatible at the publish.

**Cause.** Columns were matched by name, but a struct inside one had to have the same fields.

**Fix.** In all three SDKs a column is readable if its type agrees with the client's once the fields that the client lacks are trimmed away, at any depth.
The conversion passes over those fields. A splice edits the world's encoding, which such a row can no longer give back, so the client keeps the node's bytes:
Rust and C# where they already did for a game's own codecs, and TypeScript in a `WeakMap` for each such column. That map needs no care when a step is
undone, since rows are never changed in place. It does when a snapshot keeps an unchanged row's object, which must take over the new bytes.

Key columns are left out, since two keys could differ only in the trimmed field. So are calls, whose arguments would need a value for the new field.

**Cost.** An old client holds such a column twice, and in Rust the whole row. A change to the new field alone is reported as an update with the same values.

**Tests.** "a struct that lacks a field is read, and spliced in the world's bytes", in each SDK's own tests. They write the splices by hand. The conformance
suite has no scenario for it: its one publish would have to change a struct that both of its modules share.
