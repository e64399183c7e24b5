# `--as` took an identity for a subject

**How it showed.** A model that built a game copied a caller from `changes` into `call --as`. The call committed, as a player who did not exist.

**Cause.** `--as` signed a token whose subject was the text, and an identity is a hash of the subject.

**Fix.** Text that has an identity's form is now that identity. The command signs a token of the issuer `worldkeep:stand-in` with the administrators' key, and a node takes
its subject for the identity. The players' key would not do, since a game's login service holds it and could then pass for a player of another provider. A node of an earlier release refuses the unknown issuer.
Refusing such text was simpler, but players who sign in through a provider or as guests have no subject that `--as` could sign.

**Cost.** A subject of 32 hexadecimal digits now needs `--as-subject`.

**Test.** `a_call_is_made_as_the_identity_that_the_history_prints`.
