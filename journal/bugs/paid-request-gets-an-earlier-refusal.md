# A paid request got an earlier refusal

**Found by** a model that tested the clients and connectors.

**How it showed.** A store answered 429 until the last attempt, and charged for that one. The primary died meanwhile, and the game got the 429.

**Cause.** The mend that ends retries at their deadline gave the stored response. A new primary does not know which attempts were under way.

**Fix.** An overdue retry that was due before this primary first looked gets an error, which tells the game that the service may have acted.

**Test.** `a_last_attempt_that_is_lost_with_its_primary_gives_no_earlier_response` in `engine/writer`.
