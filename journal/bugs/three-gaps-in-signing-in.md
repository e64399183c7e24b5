# Three gaps in signing in

A model that tested the clients saw the first two against a mock provider, and the third by reading. None has a script.

**An empty list of keys.** A provider that answered `{"keys": []}` wiped the node's keys, and tokens over two minutes old got a final 401. That answer is now a failed
fetch, so the last keys stay. A list that has only keys of other algorithms is still believed: that provider has really moved on.
The cost is that a provider cannot withdraw its last key without listing another.

**A logout token signed in.** A provider signs its logout notices with the same key, audience and subject. They are now refused by their type, `logout+jwt` or
`secevent+jwt`, and since the type is optional, also by an `events` claim with a URI among its members. Demanding the type `JWT` was not built: it would refuse access tokens (`at+jwt`) that work today.

**A banned guest could renew its token.** That request opened no session, so it ran no connect hook. It now takes one like any other, which costs it a commit.

**Not changed: another `azp`.** A token is still accepted whose `azp` is not the game, if its audiences are the game alone or are all trusted. OpenID Connect Core
describes that very form: one audience, which differs from the authorized party. Google issues it to a game's Android client. The provider has said that the token is for the game.

**Tests.** `a_providers_tokens_are_checked_and_its_keys_rotate`, `a_notice_of_an_event_is_no_token_for_signing_in` and `a_banned_guest_gets_no_fresh_token`.
