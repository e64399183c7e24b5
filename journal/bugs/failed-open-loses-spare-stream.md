# A reader who was turned away lost its spare stream

No script. A model that tested the new bounds on memory found it by reading.

**Cause.** The HTTP pool took a spare stream to open a session, and only a session put it back. After a refusal, such as a rate limit or a ban, the next read made a new stream, and the old one stayed for an hour.

**The fix.** A failed open puts an unused stream back, unless the world says that it is gone. No other option was tried.

**Test.** `a_reader_who_is_turned_away_comes_back_to_the_same_stream` in `crates/cli/tests/all/bans.rs`.
