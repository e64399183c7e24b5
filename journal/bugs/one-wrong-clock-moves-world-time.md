# One wrong clock moves world time

**Found by** a model that recorded clients under faults.

**How it showed.** With the primary's clock two hours ahead and short pauses of a standby, world time was up to 249 ms ahead of both right clocks. Calls
then ran up to 193 ms past their expiry.

**Cause,** by reading. A voter's reading may count as up to 250 ms old (`TRAVEL_MAX`), and the wrong clock picks the far end of that range.

**Not mended,** for want of time. Its script in `tests/known-issues/checks` is expected to fail.
