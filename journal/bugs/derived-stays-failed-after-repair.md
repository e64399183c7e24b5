# Derived data stayed failed after its bad row was deleted

Found by a model that tested transactions, timers and migrations.

**How it showed.** `Routes` was built from `Map`, which a bad row made fail. Once the row was gone, calls that needed `Routes` still failed.

**Cause.** A build that met another's remembered failure was remembered with none of that one's tables.

**Fix.** It takes over those tables. A review found the same mistake for builds that lacked memory or time, for which tables alone are not to blame. Those are now tried again after a minute.

**Test.** `a_failure_through_other_data_ends_when_that_datas_tables_change` and `a_build_that_ran_out_of_memory_is_tried_again_after_a_while`.
