# A suspended query got a service denied

**Found by** a model that tested the core's reads at a7d56ffb.

**How it showed.** A publish renamed a column that one subscription of a service named. At its next reconnect the service was closed as `Denied`, for good.

**Cause.** Any error in planning counted as a lack of rights.

**Fix.** A subscription passes if every name that stands where a table does is granted. The planner's first error would not do, since a later publish could cure that and leave a forbidden table. One-off queries must still plan.

**Test.** `an_invalid_subscription_is_denied_only_if_it_may_name_another_table` in `engine/sessions`.
