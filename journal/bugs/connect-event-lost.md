# The connect hook's events never reached its player

**Found by** a model that built a game. Its hook emitted a daily reward, and a client that had subscribed before it connected got neither the event nor a mark that any were lacking.

**Cause.** The hook runs in the login's commit, and the first snapshot was made after that. Only a snapshot that replaced a cache brought events.

**Fix.** Every snapshot stands for some transactions. A login's are those from its own commit on, so it also has the events of the time that it waited in line.
Marking the snapshot instead would have told the truth, and left the hook unable to greet anybody.

**Cost.** A login with queries on events binds those once more, at the old offset.

**Test.** `a_login_gets_the_events_of_its_connect_hook_and_all_since`, in the sessions.
