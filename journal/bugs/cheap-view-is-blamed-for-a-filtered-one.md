# A cheap view is suspended in place of a costly one

**Open.** Script: `cheap-view-is-blamed-for-a-filtered-one`, from a model that tested the mend of `idle-query-is-suspended-with-the-costly-one`.

**How it shows.** Two views follow one avatar: the few bosses among a zone's 10,000 monsters, and its 30 shops. The shops are suspended, and the bosses stay.

**Cause.** The bill for a move is divided by the rows that each view returns, and not by those that it reads.

**Tried.** Nothing yet.
