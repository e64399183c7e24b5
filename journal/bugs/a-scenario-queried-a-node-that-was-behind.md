# A scenario queried a node that was behind

**How it showed.** The conformance scenario `12-new-release` failed once on a busy machine. One client's calls had been confirmed, and another client's one-off query then found no row.

**Cause.** By our reading the scenario was wrong. A query through an SDK is exact at the offset that its answer names, which may be behind another node's. Nothing in the scenario proved that the second client's node had applied those calls. The failure was not reproduced.

**Fix.** That client now makes a call of its own first, as the scenario's other clients do. The expected row is unchanged.
