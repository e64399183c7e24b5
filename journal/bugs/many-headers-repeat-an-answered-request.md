# An answer with many headers made its request repeat

Script: `many-headers-repeat-an-answered-request`. Found by a model that tested outgoing HTTP and sign-in.

**How it showed.** A 200 with 101 headers was taken for a failed connection, and the POST was repeated.

**Cause.** The library reads 100 headers by default, and no folded ones.

**Fix.** It reads 4,096, and folded ones. More are a final error that says so. The limit is not all that 256 KiB could hold, since the library's map of headers panics at its greatest size.

**Cost.** A larger buffer for parsing each response.

**Tests.** `many_headers_are_read_and_a_page_over_the_limit_keeps_its_status`.

## The whole kind

Scripts: `odd-header-loses-an-answered-request` and `retry-after-with-a-point-is-ignored`, found by a model that tested from other projects' bug reports.

**How it showed.** A 200 whose cookie held the byte 0x01 made a POST go out five times, and the game got "error sending request". The same cookie
on an OpenID provider's keys shut out its players. `Retry-After: 5.0` was ignored.

**Cause.** The first fix knew one error of the parser, and all others still counted as a failed connection.

**Fix.** Malformed headers are skipped, also for providers and S3. `outgoing/failures.rs` sorts what is left: a head that cannot be parsed is a
final error, and a body that cannot be is repeated only if its status asks for that. `Retry-After` takes any number.

Over HTTP/2, the library closes the whole connection at such a header, and gives every request on it the same error.

| Option, each only reasoned about but the last | Verdict |
| --- | --- |
| Make that error final | It would end requests that the service had never seen, and no request to that host would ever succeed. |
| Offer only HTTP/1.1 | Some push services speak only HTTP/2. |
| Send again over HTTP/1.1, and stay with it while it works | Chosen. It costs one repeat under the same idempotency key, and the game gets the real answer. |

**What is left.** A body that breaks off is repeated, since the next may be whole. So is one without a length that ends with no TLS closure alert, which
looks the same. A host that speaks only HTTP/2, and whose answers break the connection, is asked until `retry_for` ends.

**Tests.** `server/node/src/outgoing/tests/odd_answers.rs`, and those in the writer's `outgoing/ending.rs`.

## The repeat over HTTP/1.1 was a second retry loop

**How it showed.** A model that read the code saw that the repeat ignored a `retry_for` of zero, for every request on the broken connection. One error over HTTP/1.1 also sent the host back to HTTP/2.

**Fix.** An attempt sends once. A malformed answer fails it like a broken connection, and only switches the host's later attempts to HTTP/1.1. The writer alone decides on a repeat.
The host goes back to HTTP/2 only while it has never answered over HTTP/1.1.

**Cost.** The first such request waits for one retry's delay, and gets an error if its `retry_for` is zero.

**Tests.** `an_attempt_is_sent_once_and_those_after_unreadable_http2_use_http1` and `a_host_that_speaks_only_http2_is_asked_over_it_again`.
