# A migration can hold all calls

Admitted in [migrations in steps](../migrations-in-steps.md), as a hold without bound. It has no script, and was not mended. All of this is from reading.

| What holds calls | What ends it |
| --- | --- |
| The `migrate` hook | 60 s of CPU time, and the publish's room for what it writes |
| Timers that change | The room, from which each takes at least 256 bytes |
| A table whose keys change | The room, likewise. Each row's conversion has its own 60 s, so a slow conversion has no useful bound |
| A rule's new index on a rewritten table | The room, since it is [counted as it is built](conversion-hides-a-rules-indexes.md) |

The hold costs time and no right answer: sessions do not run out, and the report says how long it was. A hook cannot run beside calls, since it must see one state and take effect at one offset.

Changing keys in steps needs a map from old keys to new, kept current through calls and undo. That is a new mechanism in the path that rewrites stored rows, and a mistake in it would lose them. A limit on the
whole hold would be simple, but would leave a large table with no way to change its key. Neither seemed better than the wait.
