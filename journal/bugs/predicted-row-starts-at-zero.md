# A row that C# built started at zero

Admitted by the model that [mended the same for parameters](csharp-sends-zero-for-a-default.md).

**How it showed.** A row that a prediction built with `new` showed 0 in a column with `#[default(7)]`, until the real row came.

**Cause.** Only types that a call sends had properties for their defaults. Rust and TypeScript do not compile without the column, and C++ has initializers in all types.

**Fix.** That exception is gone.

**Cost.** A column whose default is not zero takes a flag in each cached row. It can no longer be passed by `ref`, and a serializer of fields passes over it.

**Tests.** `a_row_that_no_call_sends_starts_at_its_defaults` fails without the fix. `ARowThatAPredictionBuildsStartsAtItsDefaults` runs such a property. It passed before too, since a call has the same fields as its row.
