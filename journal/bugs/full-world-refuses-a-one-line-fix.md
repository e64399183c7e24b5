# A full world refused a fix of one line

**Found by** a model that tested the limits of memory.

**How it showed.** A module with a map of 7 MB ran on a voter of 512 MiB, and the world grew to `MemoryFull`. A module that differed in one number was then refused.

**Cause.** Each upload had to find 32 times its size, which is what many in a row can take. Nothing kept that room while the world grew.

| Option | Result |
| --- | --- |
| Keep the 32 copies free at all times | Only reasoned about. That world would lose a third of its rows, and one with a module of 24 MiB on voters of 1 GiB could have none. An upgrade would make such worlds full. |
| **Ask a patch for 16 copies, and allow two such uploads in 10 s** | Chosen. Modules that come with pauses were measured at up to 15. A publish that needs consent is sent twice. |

Four pairs of such patches took that voter from 271 MiB to at most 316.

**What is left.** A world at its very limit still refuses a patch of over 8 MiB on voters of 512 MiB, and of over 16 MiB on those of 1 to 4 GiB.

Keeping 16 copies free as the world grows would not help one whose limit was lowered afterwards. The mend is to make fewer copies, which has not been tried.

**Test.** `a_full_world_takes_a_patch_of_its_module_but_not_many_in_a_row`. The one after it shows what is left, and is expected to fail.
