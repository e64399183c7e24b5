# A conversion stopped clients that it need not have

Found by models that tested publishes, and listed as known issues.

**How it showed.** A conversion dropped the variant `Axe` and the field `pet.name`. A query that named `Axe` was refused, and a client with a column `name` stopped. Without a conversion, `item = :wanted` was refused if the wanted struct had an `Axe` in it.

**Cause.** The plan assumed that a conversion may have moved anything anywhere, so it forgot all dropped variants and gave no dropped field a place. Queries looked for a dropped variant only at the top of a value.

**Fix.** A client matches by path whatever a conversion did, so the field keeps its place. A variant counts as dropped unless the same conversion adds one, which may be its heir: an empty shop would then hide axes that still exist.
A compared value is searched at every depth. It gets the key that it would have if its enum had one more variant, since a fixed key could equal a struct's.

**What is left.** Release 0.2.0 kept no record of a dropped variant, or of a dropped field's place. Taking every unknown variant for a dropped one would let misspelt queries return nothing in silence, and guessing a place would bring back defaults in place of dropped values.

**Tests.** `dropped_by_conversions.rs` in `engine/logic`, and `a_whole_struct_with_a_dropped_variant_equals_no_rows`.
