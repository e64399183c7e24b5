# A run of 128 lost packed frames went unnoticed

Admitted by the model that [gave packed frames a count](a-packed-frames-start.md). No transport is known to lose a frame, so it showed only in a test.

**Cause.** The count had seven bits.

**Fix.** For a client with the feature 512, a varint with the rest of the count follows, so no run of any length passes. One more fixed byte would only have moved the fault to 32,768.
The frames say so by their prefix, since the one that holds the Welcome may be packed itself. Shipped clients keep the short count.

**Cost.** One byte in each packed frame, which is about 3% of the payload. It is two from a connection's 16,384th frame on, and three from its two millionth. It was not timed.

**Tests.** `a_run_of_missing_frames_is_noticed_whatever_its_length`, `only_a_client_that_asks_gets_whole_counts`, and the last two lines of `worldkeep-conformance --packed`, which every SDK must unpack alike.

**Clients of a7d56ffb** would still miss such a run, and `a_run_of_missing_frames_is_noticed_with_short_counts` is expected to fail. It takes a second fault: a WebSocket delivers in order or ends, and
`any_link_delivers_every_message_once_and_in_order` tests the same for datagrams. A node could only help by not packing for those clients, which would cost all of them bandwidth.
