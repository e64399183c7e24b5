# A column named `constructor` broke the TypeScript bindings

Script: `constructor-column`, from a model that wrote cases for users' reports.

**How it showed.** The bindings did not compile: "Type 'number' is not assignable to type 'Function'".

**Cause.** Each table's generated copier assigns `this.constructor = row.constructor`, and the SDK typed `this` as a record of unknown values. TypeScript
looks at the members of `Object` before an index signature, so `constructor`, `toString` and five more kept their usual types.

**Fix.** The SDK's type for `this` lists those names too, so bindings that exist already compile. Leaving the copier out for such tables, as for
`__proto__`, was considered and not built: it needs a list of names in the generator, and copies rows more slowly. There is no cost at run time.

**Test.** The awkward schema has such a table, and its bindings are compiled in all three languages. Only TypeScript's failed without the fix.
