# A parameter of bytes was refused after a widening

Found by a model that tested the SDKs as a game uses them, with `bytes-parameter-refused-after-a-widening`.

**How it showed.** After `Vec<u8>` became `Vec<u16>`, an old client's `WHERE items = :x` was refused as of the wrong type. So was a new client's on the old world.

**Cause.** Bytes agree with a list of unsigned integers, but a node did not convert parameters between the two.

**Fix.** It does, where it resolves a parameter's names, so also inside structs and variants that are given by name. A number above 255 for bytes is still refused.

**Test.** `bytes_and_a_list_of_unsigned_integers_stand_for_each_other`.
