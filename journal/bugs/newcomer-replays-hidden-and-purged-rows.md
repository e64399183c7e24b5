# A newcomer replayed hidden and purged rows

**Found by** a model that tested the promise of privacy at a7d56ffb.

**How it showed.** One message was hidden, and another deleted and purged. Eve then signed in for the first time, resumed from an earlier offset, and was sent both.

**Cause.** A resume could name any offset in the node's history, and a purge left that history alone.

**Fix.** A client gets a snapshot if its offset is from before its stream was issued, or before the last purge. A node's history begins when it loads the world, so it can
note new streams as it applies them, and nothing is stored. A purge has a new record, so that edges hear of it too.

**Cost.** That record is part of format 4. A client that is away across a purge loses the events from before it, with a mark.

**What remains.** The purged rows stay in the node's memory until the history moves on.

**Test.** `nobody_resumes_from_before_its_stream_or_a_purge` in `engine/sessions`.
