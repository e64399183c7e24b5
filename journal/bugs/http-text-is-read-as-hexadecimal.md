# An HTTP caller's text was read as hexadecimal

A model that mended names across releases noted it while reading.

**How it showed.** A publish turned `pin: String` into `pin: Vec<u8>`, and said that older clients can still make the call. An HTTP caller's "1234"
was then stored as two bytes, while the migrated rows had four.

**Cause.** The plan tried only the SDKs' rules. They send a text's own bytes, and JSON has bytes in hexadecimal.

**Fix.** The plan asks for `clients:` consent, in both directions, for readable tables and for players' and administrators' calls. A node cannot
refuse the call instead, since a newer caller sends the very same request.

**Cost.** Such a publish needs consent even if the game has no HTTP callers. As for every change, the plan does not ask about a private table's readers.

**Test.** `a_text_that_http_callers_would_take_for_bytes_needs_consent` in `engine/logic/tests/all/older_clients.rs`.
