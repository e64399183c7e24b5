# A sole voter served an old disk beside an edge that knew better

A world's only voter that started from an old copy of its disk led at once. Its edge, which had the last copy of the later commits, told it so
moments later and then stopped. The promise is that a loss which a node can know of waits for consent.

**Cause.** One old disk was treated like three old disks, which take an operator's intent. One takes only a wrong mount.

| Option | Verdict |
| --- | --- |
| Heed an edge that happens to dial before the voter leads | A race that the edge nearly always loses. |
| Listen only if the disk has recorded an edge | The copy may be from before the first edge or backup. |
| Listen at every start for as long as an edge can take to dial, as two voters do without the third | Chosen. It removes a special case, and a restart now takes at least 2.2 s. |

An edge that speaks later still only stops, and the voter reports the erased range.

A model that tested this also started two empty voters beside a sole one. They got no seat, but one of them answered `go-on-without 1` with success.
Every voter that knows a roster of one now refuses such commands.

**Tests.** `an_old_disk_waits_for_an_operator_beside_an_edge_that_saw_more`, `it_gets_no_further_voter`, and the outside check's chapter `one-voter`.
