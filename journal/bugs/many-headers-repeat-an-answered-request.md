# An answer with many headers made its request repeat

Script: `many-headers-repeat-an-answered-request`. Found by a model that tested outgoing HTTP and sign-in.

**How it showed.** A 200 with 101 headers was taken for a failed connection, and the POST was repeated.

**Cause.** The library reads 100 headers by default, and no folded ones.

**Fix.** It reads 4,096, and folded ones. More are a final error that says so. The limit is not all that 256 KiB could hold, since the library's map of headers panics at its greatest size.

**Cost.** A larger buffer for parsing each response.

**Tests.** `many_headers_are_read_and_a_page_over_the_limit_keeps_its_status`.
