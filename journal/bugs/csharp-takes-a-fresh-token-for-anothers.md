# A fresh token was taken for another player's

Found by a model that tested the mends of the SDKs.

**How it showed.** A token whose subject had its `+` escaped cancelled a C# game's call.

**Cause.** C# compared the claims as they were spelled. Rust gave up on a token if any claim was no `Value`, and TypeScript if any was no UTF-8. None knew Google's two names.

**The fix.** Each SDK reads only the issuer and the subject, and reads them as a node does.

**Tests.** `only_the_meaning_of_the_issuer_and_the_subject_counts` in the Rust client, and its twins in TypeScript and C#.
