# An answered request was sent again

**Found by** a model that tested the operator's tools.

**How it showed.** A service answered over TLS without a length, and closed without a closure alert, as Python's own server does. The POST was repeated until `retry_for` ended.

**Cause.** The missing alert counted as a broken connection.

**Fix.** Such a response counts as unreadable, so it is repeated only if its status asks for that. The game gets an error with the status and no body. The body may have been cut, and half a secret would not be found.
A response with a length or in chunks that breaks off is still repeated.

**Test.** `an_answer_without_a_closure_alert_is_repeated_only_if_its_framing_shows_a_cut`.
