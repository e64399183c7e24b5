# A publish beside busy events froze players

**Found by** a model that tested the system under stress at a7d56ffb.

**How it showed.** After a publish that added a column, 1,900 of 3,000 players heard nothing for 40 s.

**Cause.** That of [the wave of logins](login-wave-beside-events-never-clears.md).

**Fix.** The same. All had their snapshots within 3 s.

**Test.** The same.
