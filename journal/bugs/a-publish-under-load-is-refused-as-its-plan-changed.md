# A publish under load was refused, since "its plan changed"

**Found by** a model that tested the upgrade from 0.4.0. No release had this bug.

**How it showed.** In a world with traffic, every publish that changed a call's signature and also prepared a table was refused.

**Cause.** [A former signature now notes the offset](../reading-results-across-releases.md) at which its publish was planned. A publish is planned again once its tables are prepared, and the two schemas had to be equal, though commits had come between them.

**Fix.** Only the tables are compared, since nothing else is prepared. The later plan's offset stands.

**Test.** `a_publish_that_changes_a_call_outlasts_the_commits_while_its_table_is_prepared` in `engine/writer`.
