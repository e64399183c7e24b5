# A backlog of requests that filled the world never drained

Script: `backlog-of-requests-never-drains`. Found by a model that tested outgoing HTTP and sign-in.

**How it showed.** After an outage, 11,960 requests held the world at 7/8 of its limit. The service came back, got 64 attempts, and then none.

**Cause.** An answer's call got no credit for the request that it removed, since [crediting answers](answers-grow-a-world-past-its-limit.md) had once overfilled a world. So 64 calls waited for memory, and took all of the host's places.

**Fix.** A request keeps its bytes until its call commits. Wherever it is removed, its answer goes first, outside the count of growth, so exactly what was admitted counts as freed. An answer also no longer pays for a further request.
Erasing the request and remembering its size would let other calls take the same room meanwhile.

**Cost.** A request whose call waits or has failed takes its memory for that long.

**Tests.** `a_backlog_that_has_filled_the_world_drains` and `an_answer_pays_for_no_further_request_in_a_full_world`. I expected `an_answer_pays_for_no_rows_in_a_full_world` to pass unchanged,
but its rows of 200 bytes were smaller than their requests and timers. It now writes rows of 1,000 bytes, from answers of the largest size.
