# A call ran with another variant than it named

Script: `variant-misread-across-publish`. A model that tested the clients found it in TypeScript. All three SDKs had it.

**How it showed.** A release added the variant `Crown`, and was rolled back. One of its clients asked for `Crown` while the next release, which put
`Curse` in that place, was being published. The world stored `Curse`, and the client was told `Crown`.

**Cause.** A client whose enum had more variants than the world's sent its bytes as they were, and left it to the world to refuse them. But a call
keeps its id when an enum grows, so the world that read them could be another than the one they were checked against. Results had the same flaw.

**Fix.** Such a type no longer fits as it is. The call takes the world's types, by the conversion that wider integers already used. An argument that
the world lacks is then refused as `UnknownCall`, and a result that it lacked is undecodable. Giving a call a new id whenever an enum grows was
considered and not built: every call on its way at such a publish would be refused.

**Cost.** A client that is ahead of the world converts each such call. A call that is on its way while the world catches up with the client may have
an undecodable result. A call that was saved under its number with more variants than the world has now is refused.

**Tests.** `a_variant_that_the_world_lacks_is_neither_sent_nor_read` and its namesakes in TypeScript and C#. There is no scenario, since the suite's
bindings are never ahead of its world.
