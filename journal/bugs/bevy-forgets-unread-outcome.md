# The Bevy plugin took outcomes that no system had read

Found by a model that tested the clients for game engines.

**How it showed.** Two purchases finished in one frame. A system recorded the first, saved and died. The second was never reported.

**Cause.** The client counts an outcome as had when it calls a handler, and the plugin's handler only queues a message. A NULL handler in C took outcomes too.

**Fix.** `CallFinished` holds a `QueuedOutcome`, which counts as taken when it is read. A flag for each would not do: a system that only shows outcomes may read
all before the one that records them starts. So reading an earlier outcome puts the later ones back. Handing them over at the end of the frame was rejected,
since the save that follows each purchase would report it again. A labelled outcome that nobody reads stays in saves, in C too.

**Cost.** One allocation for each outcome in Bevy. Code that moved the `Finished` out of the message must clone it. A save between two readers still counts the
first as having taken them.

**Test.** `a_queued_outcome_stays_in_saves_until_the_latest_reader_has_come_to_it`.
