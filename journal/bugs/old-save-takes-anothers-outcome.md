# A save of 0.1.0 took its twin's outcome

Scripts: `old-save-takes-anothers-outcome`, from a model that tested the clients, and `old-tab-takes-its-twins-outcome`, from a model that wrote
scripts for the known bugs.

**How it showed.** A tab of 0.1.0 was duplicated, and saved a purchase that it could not send. The copy made another call under that number. After a
reload, the first tab was told that its purchase had committed, with the copy's result. That happened with today's SDK and with the old one.

**Cause.** A save of 0.1.0 has no marks. Today's SDKs gave its calls the mark 0, which matched any outcome. The node trusted an old client that had
only just loaded a save, since it shows no epoch.

**Fix.** No exact one exists: a twin looks just like a plain reload. So such a call finishes as unknown if its number has run, and the node withholds
such outcomes from an old client that shows no epoch.

One case is certain, and keeps its outcome. A later connection numbers its calls above all that had run by its Welcome, and shuts the earlier ones out.
So if the stream's first connection ran a number, every save that has that number has the same call. That is so if the outcome has the mark 1, or if
this is only the stream's second connection. The second test is for outcomes that nodes of 0.1.0 wrote, which have no mark. Making every such call
unknown would have been one line shorter, and was not built.

**Cost.** A lone client of 0.1.0 that had reconnected before it made a call, and is then reloaded, is told "unknown" where it had its outcome before.
A test that promised the outcome there now promises it only for the first connection.

**Tests.** `a_save_of_the_first_release_still_settles_its_call` and its like in TypeScript, and `a_reloaded_tab_is_not_given_the_outcome_of_its_twins_call`.
C# has the same rule for saves that another SDK has converted, and no test of it.
