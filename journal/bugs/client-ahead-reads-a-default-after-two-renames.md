# A client that was ahead read a default after two renames

Found by a model that tested the mends of the SDKs.

**How it showed.** `gold` became `coins`, and then `purse`. A page of the third release read a result in the first release's types, and got 0 for 100.

**Cause.** Bindings have one former name for a field. So `purse`, once `coins`, looked new beside `gold`, and took its default.

**A wrong start.** I first meant to follow the names through the world's current version when a saved result is read. The general test then showed the same default for live calls of a client that is two releases ahead, where the world knows only `gold`.
Rows and arguments go by the same matching.

**Fix,** in every SDK. Two structs do not match if the client's has an unmatched field with a former name, and the world's has an unmatched field too.

**Cost.** Such a client gets an error where following the names could sometimes give the value. An older client is not newly stopped, since a world that has seen the rename lists the former name as gone.
The exception is a world that was founded with the `was` already in its source, and that drops this field and adds another. Its plan now asks for consent.

**Test.** `travels.rs` in `compare-sdk`, whose expected values now come from each field's first name, and no longer from the code under test.
