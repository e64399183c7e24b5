# A request's parameter was lost behind a fragment

**Seen.** A model that tested outgoing HTTP called `query` on a URL with a `#`. The host got no parameter, and the game no error.

**Cause.** The parameter was added at the URL's end, and so became part of the fragment, which is never sent.

**Mend.** `query` drops the fragment first. The test is `a_parameter_is_not_lost_behind_a_fragment`.
