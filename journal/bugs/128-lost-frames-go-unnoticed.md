# A run of 128 lost packed frames went unnoticed

Admitted by the model that [gave packed frames a count](a-packed-frames-start.md). No transport is known to lose a frame, so it showed only in a test.

**Cause.** The count had seven bits.

**Fix.** For a client with the feature 512, a varint with the rest of the count follows, so no run of any length passes. One more fixed byte would only have moved the fault to 32,768.
The frames say so by their prefix, since the one that holds the Welcome may be packed itself.

**Cost.** One byte in each packed frame, which is about 3% of the payload. It is two from a connection's 16,384th frame on, and three from its two millionth. It was not timed.

**Tests.** `a_run_of_missing_frames_is_noticed_whatever_its_length`, `only_a_client_with_whole_counts_gets_packed_frames`, and the last two lines of `worldkeep-conformance --packed`, which every SDK must unpack alike.

**Clients of a7d56ffb** at first kept the short count, since a loss takes a second fault in the transport. A wrong cache is worse than more bytes, so nodes now send them plain frames, which are about twice as long.
SDKs still read short counts, because nodes of that release write them.
