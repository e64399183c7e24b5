# A client that was ahead read a default after two renames

Found by a model that tested the mends of the SDKs.

**How it showed.** `gold` became `coins`, and then `purse`. A page of the third release read a result in the first release's types, and got 0 for 100.

**Cause.** Bindings have one former name for a field. So `purse`, once `coins`, looked new beside `gold`, and took its default.

**A wrong start.** I first meant to follow the names through the world's current version when a saved result is read. The general test then showed the same default for live calls of a client that is two releases ahead, where the world knows only `gold`.
Rows and arguments go by the same matching.

**Fix,** in every SDK. Two structs do not match if the client's has an unmatched field with a former name, and the world's has an unmatched field too.

**Cost.** Such a client gets an error where following the names could sometimes give the value.

**That fix stopped older clients.** I had reasoned that a world which drops a renamed field lists its former name as gone, so that such clients stop anyway. A model that tested the fix founded a world with the `was` already in its source,
dropped the field, and added another in a later release. No plan asked, and the first client stopped. A publish now lists a dropped field that has a `was` as `NAME?`, which exempts it, and which shipped SDKs never match.
A drop under 0.4.0 left no such mark, so old bindings with the new SDK can still be stopped in such a world. The test is `a_client_whose_renamed_field_was_dropped_is_not_taken_for_one_that_is_ahead`.

**Test.** `travels.rs` in `compare-sdk`, whose expected values now come from each field's first name, and no longer from the code under test.

**Looked at again, and left open.** A drop under 0.4.0 leaves a schema that equals one in which the client's field never existed, and the others were only reordered. So a client that is behind sees just what one sees that is two renames ahead, and whatever spares the first gives the second a wrong default.
`a_client_whose_renamed_field_release_0_4_0_dropped_keeps_playing` shows the equality, and is expected to fail. These were judged by reading.

| Option | Trouble |
| --- | --- |
| List the old drops at the next publish | The world kept them only as hashes of the columns' names, and not at all for nested fields. |
| Send clients those hashes | Each SDK would need XXH3, and only columns would gain. |
| Exempt a struct that is marked as reordered, as a drop and an addition leave it | A plain reorder leaves the same mark, and a client that is ahead would read its default again there. |
| Exempt every field that a publish has added | A client that has renamed such a field twice would read its default again. |
| Exempt a field whose type or position differs | A publish may change both along with the name, and it does not help the plainest case, two numbers at the end. |
| Keep the old rule for bindings that 0.4.0 generated | It keeps the wrong default for those, and Rust clients that share the module's types have no generator. |
