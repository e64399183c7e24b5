# How an archive holds the voters' log

Testers found five ways to a gap that the guide rules out. In [one](bugs/an-archive-that-is-run-once-gets-a-gap.md) no voter ever heard of the hold, in [one](bugs/a-copy-of-an-archive-gives-the-original-a-gap.md) a copy moved it,
and in [two](bugs/an-archive-that-waits-loses-its-hold.md) the command stopped renewing it. In [the last](bugs/a-damaged-archive-skips-commits-that-the-voters-kept.md) it kept the log and no image. Only the chosen options were built.

| Question | Option | Verdict |
| --- | --- | --- |
| Who renews it? | The following edge, with sends that do not block | That thread also waits while it loads the world, writes a first image or ends. Each such place would need its own care. |
| | The same edge, turned by a second thread behind a lock | It would stay a child of its voter while it takes nothing, and a voter puts off checkpoints for such a child. |
| | A second edge that follows nothing | Chosen. Nothing that the store does can reach it. It takes no place among a voter's children. |
| How is it confirmed? | A new message, or a new field | Voters of 0.4.0 would never answer, so the command could not wait for it. |
| | An existing question, sent just behind it on the same connection | Chosen. Its answer proves that the hold came, from any release, and no format changes. |
| Whose is it? | The archive's, by its id and path | A copy on another machine may have the same path. |
| | The run's, which ends its predecessor's | A copy has the same predecessor. |
| | The run's, and it only lapses | Chosen. The voters keep 15 minutes of log after each restart, which the guide already has operators plan for. |

A start whose store is out of reach does not know where the archive ends, and holds the whole log. It does so only once it has had to wait. Otherwise a service that fails at each start, as after a restore, would hold the log for good.
