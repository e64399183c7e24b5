# A copy of an archive gives the original a gap

**Found by** a model that tested the archive.

**How it showed.** An archive was copied, and both were kept up. When one was stopped for 15 s, it got a gap.

**Cause.** Voters kept holds by the manifest's id, which a copy shares. The running command moved the absent one's hold.

**Fix.** A hold belongs to one run, and only lapses.

**Cost.** After each restart of the command, the voters keep 15 minutes of log, although the new run may not need it.

**Tests.** `a_short_run_holds_the_log_whatever_a_copy_of_its_archive_does`.
