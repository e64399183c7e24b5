# Full disks ended reads

Found by a model that tested the project's checks against the manual.

**How it showed.** With 100 MiB free, a game with a connect hook and a repeating timer let no new client in. With no byte free, under 70,000 refusals
filled the log's last file, and then even an administrator's query failed.

**Cause.** A login [waited for overdue timers](hook-overtakes-timer-on-full-disk.md), which waited for room. And a refusal is a record, as a login and a fresh read are.

**Fix.** Such a login gets a session without presence, which the connect hook only checks. When there is room, that session takes no request and is ended, so the client
comes back and its hook runs after the timers. Running the hook in place was only reasoned about: a new primary has no claims to give it.

When the log can get no further file, players' calls wait after 1,024 more refusals. Having clients refuse them was only reasoned about: they would say `Overloaded`,
and each would still cost a record every second or two.

At first the refusals that a node makes for a call, as `Overloaded` for one that it has held, were not counted, and still filled the file. A model that read the mend found that.
Now only cancelled requests are left out, since fresh reads depend on them.

**Cost.** Those calls get no answer until there is room. An early reader reconnects once, and until then sees nothing that its hook would write.

**Still open.** With no byte free, logins and fresh reads themselves fill the last file in the end: after about 14,000 HTTP queries in a new world, whose files are the smallest.
And calls that wait break the promise that they are refused as `DiskFull`, which `once_the_log_cannot_grow_every_call_is_still_refused` is expected to show.
Refusing them all is what ended the reads. A refusal without a record is not final, since the next primary could run a copy of the same request. So both need
answers that bypass the log, and that change of the protocol was not tried.

**Tests.** `on_full_disks_a_player_gets_in_to_read_and_its_hook_runs_before_its_first_call`, `once_the_log_cannot_grow_calls_leave_its_room_to_logins_and_run_later`,
`once_the_log_cannot_grow_the_nodes_own_refusals_leave_its_room_to_reads`.
