# A service's silent first address lost its requests

Script: `silent-address-loses-requests`. Found by a model that tested outgoing HTTP and sign-in.

**How it showed.** All five attempts timed out on the first of two addresses. The healthy one got nothing.

**Cause.** The connector waited on one address for the whole attempt, and every attempt began with the same.

**Fix.** Addresses race in pairs, 250 ms apart, and each pair gets its part of the request's own timeout. Each retry begins one address further on, which also gets past a machine that accepts connections and never answers.
A fixed timeout on connecting would be too long for some requests and too short for others. Racing all addresses at once would leave the number of sockets to the name's owner.

**Cost.** An attempt may have two connections in the making.

**Tests.** `the_first_attempt_gets_past_silent_addresses` and `a_retry_gets_past_an_address_that_accepts_and_never_answers`.
