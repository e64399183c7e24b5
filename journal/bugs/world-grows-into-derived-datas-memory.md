# A world grows into its derived data's memory

Found by a model that tested [the bound on a module's memory](failover-leaves-no-room-for-derived-data.md). **It is still open.**

**How it shows.** After a hand-over, and before anyone needs a map of 120 MiB, a table grows until it is refused. No voter of 512 MiB then has room to build the map,
so logins that need it are refused.

**Cause.** The world leaves room only for the present instance, and a new one is empty. Before the bound such a login passed, and could [kill the primary](login-that-builds-derived-data-kills-the-primary.md).

**Fixes considered, none built.** The world could record the module's size, which needs a logged value and a rule for lowering it. Or each new instance could build all its data at once,
which would lengthen every failover.

**Test.** `tests/known-issues/writer-mends/world-grows-into-derived-datas-memory`.
