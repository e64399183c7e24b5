# A rollback was refused whatever consent was given

A model that tested the latest mends found it.

**How it showed.** A release renamed `buy` to `buy_old`, and `buy_new` to `buy`. Its rollback was refused for lack of a `was`. So was a release
that added `pay` after a rename of `buy` to `pay` had been rolled back.

**Cause.** The mend of `reused-call-name-without-a-was` refused any two calls of which one had ever been renamed to the other.

**Fix.** The plan asks for `clients:` consent instead.

**Cost.** After that consent, an older client may again reach the new call. The plan may also ask where no client would.

**Test.** `a_reused_name_refuses_no_rollback_and_no_release_after_one` in `engine/logic/tests/all/older_clients.rs`. The expected failure
after it shows the cost.

**Later.** [The ledger of names](../reserved-names.md) refuses such publishes, and has replaced the consents and tests that are named here.
