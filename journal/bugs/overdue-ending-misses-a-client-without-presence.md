# An overdue ending missed a client without presence

Found by a model that tested the mends of reads and endings.

**How it showed.** A tool without presence was cut off, and full disks held back a timer that was to end its sessions. Once there was room the ending committed, yet the tool came back and went on.

**Cause.** Its session had timed out ahead of the timer. Only sessions with presence waited for overdue timers.

**Fix.** All sessions wait.

**Test.** `an_overdue_ending_reaches_clients_without_presence_too` failed before the fix.
