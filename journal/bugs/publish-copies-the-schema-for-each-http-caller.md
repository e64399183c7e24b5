# A publish copied the schema for each HTTP caller

Script: `publish-copies-the-schema-for-each-http-caller`. A model that tried to break the mends of publishing found it.

**How it showed.** With a schema of 4 MB and 1,000 idle HTTP sessions, a publish killed a voter of 2 GiB.

**Cause.** Sockets share a long frame, but each session inside the node was sent its own copy, which it kept unread.

**Fix.** Those sessions share it too. An idle one that finds such a frame ends without decoding it.

**Cost.** After a publish with a schema of over 64 KiB, an HTTP caller's next request opens a session.

**Test.** `a_session_in_the_process_gets_no_copy_of_a_shared_frame` in `server/node`.
