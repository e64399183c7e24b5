# `replace` took a world past its memory limit

Found by a model that tested what the project admitted.

**How it showed.** One replacement took a world from 128 to 237 MiB under a limit of 150. The voter then refused its own backup.

**Cause and fix.** As for [a large tick](large-tick-passes-memory-limit.md).

**Test.** The load `Replacements` in `engine/writer/tests/held_memory` held 126 MiB under a limit of 24 before.
