# An older world dropped a newer client's argument

Found by a model that tested clients of other releases.

**The problem.** A client passed over each parameter or field that the world lacked. After a rollback, `buy(item, quantity: 5)` would buy one and report a commit. HTTP refused the same call.

**What was done.** Sending may drop only a default. Any other value gets the call refused as `UnknownCall`, as a variant that the world lacks does. A request that a publish overtakes fails instead, and the
message names the field. A client can still ship before its module, and loses only the calls that use the new feature. The plan names a dropped parameter. Asking for consent was weighed, but would slow every such rollback.

**Tests.** `taking_an_addition_back_stops_no_client`, the scenario `12-new-release`, and the comparison of three SDKs on random types.
