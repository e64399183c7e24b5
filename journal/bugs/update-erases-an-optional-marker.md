# An update in TypeScript erased an optional marker

Found by a model that built games as a new studio would. A call that only added gold to a row turned `Some(Vip)` into `None`, where `Vip` has no fields.

**Cause.** The engine read such a value as `undefined`, and wrote `undefined` as none.

**Fix.** A marker is `{}`, and none is `null`. `undefined` is refused. To read it as present, as the client does, would have made a marker out of `get(id)?.vip` for a missing row.

**Cost.** A rebuilt game that writes `undefined` to such a column, or leaves it out, now fails there. Markers that were erased do not come back.

**Tests.** `test/rows.test.ts`, which also showed that the test kit turned an argument of -0 into 0.
