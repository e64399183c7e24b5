# A search by subject misses the player

**Found by** a model that tested the archive.

**How it showed.** `--caller SUBJECT` found nothing, with status 0, for a player of an OpenID Connect provider, and for a subject of 32 hexadecimal digits.

**Cause.** The text had one reading: an identity if it looked like one, and else a subject of the world's own issuer.

**Fix.** All readings are sought. On a running world they include the providers of the node's file. An archive or a backup does not know those, so there a
subject that has no commit at any time fails the search, which says how to get the identity.

**Cost.** An empty answer for a subject takes a second look at the index, or a replay to the end. A player who has never committed gives status 1, unless named by identity.

**Left.** In an archive or a backup, a provider's subject still finds nothing if it has 32 hexadecimal digits, or under `--follow`. Neither can be told from a player who has yet to act.

**Test.** `a_subject_is_read_in_every_way_or_the_search_says_that_it_knows_no_such_player`.

## Two cases that stayed silent

**Found by** a model that tested that fix.

**How it showed.** In an archive or a backup, a provider's subject found nothing, with status 0, if it had 32 hexadecimal digits or `--follow` was given.

**Cause.** Both were exempt from the check, since the first may be an identity, and the second may wait for a first commit. No history has the providers' names, so the player cannot be found.

**Fix.** Any caller that the history has never seen now fails the search. A follower fails when it first has to wait. For 32 hexadecimal digits it only warns then, because waiting for an identity has no other spelling.

**Cost.** A search for an identity without a commit exits with 1.

**Test.** `a_subject_is_read_in_every_way_or_the_search_says_that_it_knows_no_such_player`.

## The last case

A follower that was given 32 hexadecimal digits only warned, and then showed nothing for good if those were a provider's subject. It now fails as for any other subject.
Waiting for an identity has a spelling of its own, `id:IDENTITY`, which the error gives. The same test covers it.

## Guests

A model that tested the tools found that a guest's subject gave nothing on a running world, with status 0. Guests have an issuer of their own, which was not among the readings. The test is `a_guest_is_found_by_its_tokens_subject`.
