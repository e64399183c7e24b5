# An ending missed an early reader

**Found by** a model that read [the mend that lets players read on full disks](full-disks-end-reads.md), as a lead. Another showed it on real nodes.

**How it showed.** A player logged in on full disks. Once there was room, `end_sessions` committed for her, yet her client came back by itself and played on.
Either she had been cut off while the ending's timer was overdue, or the ending came just as she was sent off to run her hook. An overdue timer did reach a reader who stayed connected.

**Cause.** `end_sessions` passes over sessions that have ended. The sweep ends an early reader's on purpose. It also let sessions time out ahead of overdue timers, unless they needed a hook.

**Fix.** The world notes that such a session ended for its hook, and an ending still leaves its reason there. On full disks no session with presence times out while a timer is overdue.

**Tests.** `an_ending_reaches_an_early_reader_that_was_sent_away_for_its_hook`, `an_overdue_ending_reaches_clients_that_went_away_on_full_disks`.
