# A cut backup is restored and opened

**Found by** a model that tested the operator's tools.

**How it showed.** The copy of a `--keep-history` backup broke off. `restore` printed one warning, exited with 0, and let players into a world that had 102 of 200 accounts.

**Cause.** A missing end mark was refused only in a pipe. A file without one was taken for that of a killed recorder, but a cut copy looks the same.

**Fix.** `restore` refuses both, and names the `--offset` that gives up the later commits. A file that is still being written is restored as before.

**Cost.** Restoring the file of a killed `backup --follow` takes a second command.

**Tests.** `a_backup_that_cannot_show_that_it_is_whole_fails_and_so_does_its_check`.
