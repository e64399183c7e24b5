# A lone answer was refused as one of too many

**Found by** a model that tested the memory budget before its release.

**How it showed.** An idle voter of 256 MiB refused an administrator's query for 316,000 rows with "too many large answers are under way" and `retry: true`, every time. 0.4.0 served it.

**Cause.** The longest answer had to fit the share for HTTP, which was 38 MB there. Every lack of room had the same reason.

**Fix.** An administrator's answer may take twice the share while it is the only one. An answer that would not fit even alone is refused as `query_too_large`, with `retry: false`.
A third on top was tried first. It still refused this query, though the node had taken only 193 MiB. Players get nothing on top, since they could then keep administrators' answers out.

**Cost.** Such an answer takes some of the memory that is left for the module and the allocator. The share follows the load, so a busy node may refuse for good what it would serve when idle.

**Test.** `an_answer_is_told_to_retry_only_if_it_would_fit_alone`, in `server/node/src/http/large_answers.rs`.
