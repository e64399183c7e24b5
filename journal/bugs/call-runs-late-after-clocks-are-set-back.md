# A call runs late after clocks are set back

**Found by** a model that recorded clients under faults.

**How it showed.** After the voters' clocks were set back by 2 s, steps committed 800 to 900 ms after their expiry.

**Cause,** by reading. World time then runs an eighth slower until it is right. The SDKs allow it a drift of 1/5000, and ask for it every 10 s.

**Not mended,** for want of time. Its script in `tests/known-issues/checks` is expected to fail.
