# An array that became a tuple swapped an older caller's values

Script: `array-that-becomes-a-tuple-swaps-an-older-callers-values`. A model that tested publishes found it.

**How it showed.** After `Stack` was reordered, `[null, [7, 500]]` was rightly refused for `[Option<Stack>; 2]`. Once that became a tuple, it stored 7 of item 500.

**Cause.** The ledger has one history for an array's elements, which is the first one's. The tuple's later fields began with none.

**Fix.** A tuple of one type that has been an array or a list keeps that one history for all its fields. Two more ways round it were closed. A later element
of `[String; 2]` could become a named field of bytes, which JSON spells alike. And a tuple of structs could become named fields, change apart, and then become an array.

**Cost.** That last change is refused, as its opposite already was. If 0.4.0 published such a tuple, its marks come with the next publish.

**Test.** The last two in `rollbacks`, and the way "JSON arrays and objects" of `random_names`, in `engine/logic/tests/all`.
