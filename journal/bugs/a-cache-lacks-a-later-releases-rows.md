# A cache lacked the rows of a later release

Found by a model that tested clients of other releases, by reading.

**The problem.** A Rust client without an `#[unknown]` variant left a row with a new variant out of its cache and of one-off queries. All SDKs left out rows whose keys they could not hold. The game saw a delete or
nothing, and the plan asked for no consent. Release 0.1 had stopped such a client.

A variant that became `#[unknown]` also counted as converting back exactly if it had no payload. A splice of its column then panicked if the world's enum had no such variant, and two of them in keys looked
like a node's repeated insert, which a reconnect does not cure.

| Option | Trouble |
| --- | --- |
| `#[data]` or the generator always adds the variant | Every exhaustive `match` in existing games stops compiling |
| Leave the row out, and set a flag on the update | An existing game does not read the flag, so its cache is still short in silence |
| **Stop as `Incompatible` at the first such row, and ask for consent** | Chosen. It deletes the leaving out from three SDKs. The world does not know its clients' languages, so a game without Rust clients is asked too, until it marks a variant |

The plan also compared only with the running module, so removing a `was` or a parameter's `default` stopped earlier clients without a word. It now says so. It does not ask, since nothing shows that they still play.

**Tests.** The client's `other_releases`, the test kit's `older_clients`, and the end of the conformance scenario `12-new-release`.
