# An event without fields reached nobody

Scripts: `event-without-fields-is-never-delivered` and `event-without-fields-never-arrives`. Found by a model that tested the writer, and by one that tested the engines' SDKs.

**How it showed.** A game emitted `RoundEnded {}`. The call committed and its other events arrived, but this one never did, and `lacks_events` stayed false.

**Cause.** `Applied` keeps a change's two rows as ranges of bytes, and took an empty range for no row. That holds for tables, whose rows have a key.
Events came to share the representation, so this one had neither an old row nor a new one.

**Fix.** An event always has a new row. The history for resumes already tells empty from absent, and a transaction's size already counts an overhead for each event.

**Cost.** No format changes. The speed was not measured.

**Test.** `an_event_without_fields_is_an_insert_of_no_bytes`.
The scenario `01-events-without-fields` holds every SDK to it. Adding that showed a warning from `#[event]`, and TypeScript bindings that a strict compiler refused. Both are mended.
